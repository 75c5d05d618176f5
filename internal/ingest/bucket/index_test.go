package bucket

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/minio/minio-go/v7"
	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/ingest/loader"
)

// These scenarios change the loads of a key between two listings of one poller.

func enableRereading(config *loader.Config) { config.RereadsRetracted = true }

func (f *fixture) deleteVersion(version minio.UploadInfo) {
	require.NoError(f, f.s3Client.RemoveObject(f.Context(), f.bucket, version.Key, minio.RemoveObjectOptions{VersionID: version.VersionID}))
}

// Another loader stores or refuses a version that is then deleted.
func checkVersionDeletedBetweenListings(f *fixture) {
	f.createVersionedBucket("deleted-version")
	f.putObject("a", formatRecords(1, 3))
	poller := f.newPoller(enableReplace)
	require.NoError(f, poller.LoadOnce(f.Context()))
	for _, test := range []struct{ isRetracted, isReplaced bool }{{}, {isReplaced: true}, {isRetracted: true}} {
		if test.isRetracted {
			f.retractLoad(f.listLoads()[0])
			require.NoError(f, poller.LoadOnce(f.Context()))
		}
		second := f.putObject("a", formatRecords(1, 5))
		if test.isRetracted || test.isReplaced {
			f.loadObjects(enableReplace)
			f.checkIDs(f, 1, 5)
		} else {
			f.checkLoadFails("was overwritten")
		}
		f.deleteVersion(second)
		require.NoError(f, poller.LoadOnce(f.Context()))
		f.checkIDs(f, 1, 3)
		f.checkUnfinishedStates()
	}
	for _, poller := range []*Poller{poller, f.newPoller()} {
		poller.OnLoad = func(url string, _ loader.Summary) {
			f.Errorf("object %s was opened again, although it is unchanged", url)
		}
		require.NoError(f, poller.LoadOnce(f.Context()))
	}
}

func checkRetractionBetweenListings(f *fixture) {
	f.putObject("a", formatRecords(1, 3))
	rereading, skipping := f.newPoller(enableRereading), f.newPoller()
	require.NoError(f, rereading.LoadOnce(f.Context()))
	for range 2 {
		require.NoError(f, skipping.LoadOnce(f.Context()))
		f.retractLoad(f.listLoads()[0])
		require.NoError(f, skipping.LoadOnce(f.Context()))
		require.Empty(f, f.listLoads())
		require.NoError(f, rereading.LoadOnce(f.Context()))
		f.checkIDs(f, 1, 3)
	}
}

// changeRandomly changes the key "a" or its loads, and returns the versions that the bucket then has.
func (f *fixture) changeRandomly(random *rand.Rand, versions []minio.UploadInfo, options [][]func(*loader.Config)) []minio.UploadInfo {
	loads := slices.DeleteFunc(f.listLoads(), loader.IsCleared)
	switch choice := random.IntN(8); {
	case choice < 2 && len(versions) > 1:
		f.deleteVersion(versions[len(versions)-1])
		return versions[:len(versions)-1]
	case choice < 3:
		// The listing cannot distinguish two versions with equal content within one second, so each has its own.
		id := random.IntN(1 << 30)
		contents := []string{formatRecords(id, id), formatRecords(id, id), fmt.Sprintln(formatRecords(id, id), "bad")}
		return append(versions, f.putObject("a", contents[random.IntN(len(contents))]))
	case choice == 3 && len(loads) > 0:
		f.retractLoad(loads[random.IntN(len(loads))])
	case choice == 4 && len(loads) > 0:
		require.NoError(f, loader.AcceptLoad(f.Context(), f.api, f.table, loads[random.IntN(len(loads))]))
	default:
		f.pollOnce(f.newPoller(options[random.IntN(len(options))]...))
	}
	return versions
}

// pollOnce tolerates objects that are not loaded.
func (f *fixture) pollOnce(poller *Poller) { require.NoError(f, poller.pollObjects(f.Context(), true)) }

// After a poll that uses the index, a loader that opens the object in any case must have nothing to do.
func checkIndexEqualsNaiveLoader(f *fixture) {
	f.createVersionedBucket("random-changes")
	options := [][]func(*loader.Config){nil, {enableReplace}, {enableRereading}, {enableReplace, enableRereading}}
	var pollers []*Poller
	for _, changes := range options {
		pollers = append(pollers, f.newPoller(changes...))
	}
	random, versions := rand.New(rand.NewPCG(1, 1)), []minio.UploadInfo{f.putObject("a", formatRecords(1, 1))}
	for step := range 60 {
		for range 1 + random.IntN(4) {
			versions = f.changeRandomly(random, versions, options)
		}
		poller := pollers[random.IntN(len(pollers))]
		f.pollOnce(poller)
		expected := f.describeLoads()
		naive := NewPoller(poller.Config)
		naive.index = newIndex(new(client.Table))
		require.NoError(f, naive.loadListedObjects(f.Context()))
		require.Equal(f, expected, f.describeLoads(), "step %d", step)
	}
}

func (f *fixture) describeLoads() (descriptions []string) {
	for _, load := range f.listLoads() {
		descriptions = append(descriptions, fmt.Sprint(load.ID, load.Offset, load.LoadAttributes))
	}
	return descriptions
}

func TestIndexTrustsOnlyTheSingleCompleteLoadOfAKey(t *testing.T) {
	keyID, version := loader.FormatKeyID("bucket", "a"), loader.ObjectVersion{ETag: "e", ModifiedTime: 1}
	complete := client.LoadChange{LoadID: keyID + "0", Options: `"e" "" 1`}
	incomplete, removed := client.LoadChange{LoadID: complete.LoadID}, client.LoadChange{LoadID: complete.LoadID, IsRemoved: true}
	other, otherRemoved := client.LoadChange{LoadID: keyID + "1"}, client.LoadChange{LoadID: keyID + "1", IsRemoved: true}
	for name, test := range map[string]struct {
		pages      [][]client.LoadChange
		hasVersion bool
	}{
		"completed":                       {[][]client.LoadChange{{incomplete}, {complete}}, true},
		"replacement":                     {[][]client.LoadChange{{other}, {complete, otherRemoved}}, true},
		"gap":                             {[][]client.LoadChange{{complete}, {incomplete}}, false},
		"retracted":                       {[][]client.LoadChange{{complete}, {removed}}, false},
		"after an uncleared attempt":      {[][]client.LoadChange{{other, complete}}, false},
		"changed beside another load":     {[][]client.LoadChange{{other, incomplete}, {complete}}, false},
		"before the removal of another":   {[][]client.LoadChange{{complete}, {otherRemoved}}, false},
		"after the removal of one of two": {[][]client.LoadChange{{other, incomplete}, {removed}, {complete}}, false},
	} {
		tested := newIndex(new(client.Table))
		for _, page := range test.pages {
			tested.applyChanges(page)
		}
		require.Equal(t, test.hasVersion, tested.checkVersion(hashKeyID(keyID), version), name)
	}
}
