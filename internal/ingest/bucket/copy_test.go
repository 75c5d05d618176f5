package bucket

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/ingest/loader"
	"github.com/shardstat/shardstat/internal/model/loadtag"
	"github.com/shardstat/shardstat/internal/storage/objectstore"
)

func (f *fixture) loadFile(content string) error {
	path := filepath.Join(f.TempDir(), "records.json")
	require.NoError(f, os.WriteFile(path, []byte(content), 0o600))
	_, err := f.newPoller().Loader.LoadFile(f.Context(), path)
	return err
}

// Each loader is paused between its comparison and its first commit, while the other one stores the content.
func checkConcurrentFileAndObject(f *fixture) {
	f.putObject("a", formatRecords(1, 300))
	f.runBeforeBatch(1, func() { f.loadObjects() })
	require.True(f, loader.IsRefusal(f.loadFile(formatRecords(1, 300))))
	f.checkIDs(f, 1, 300)

	f.putObject("b", formatRecords(301, 600))
	f.runBeforeBatch(1, func() { require.NoError(f, f.loadFile(formatRecords(301, 600))) })
	f.checkLoadFails(copyNotice)
	f.checkIDs(f, 1, 600)
}

// The load of release 0.4.0 has only the digest of the text up to the end of the last record.
func checkCopyWithTrailerOfEarlierRelease(f *fixture) {
	array := "[" + strings.ReplaceAll(strings.TrimSpace(formatRecords(1, 300)), "\n", ",\n") + "]\n"
	f.loadObjectWithoutContentTag("a.json", array)
	f.putObject("b.json", array)
	f.checkLoadFails(copyNotice)
	f.checkLoadFails(copyNotice, enableQuarantine)
	f.checkIDs(f, 1, 300)
}

func checkEmptyArchive(f *fixture) {
	f.putObject("a.gz", "")
	f.checkLoadFails("has 0 bytes")
	f.checkUnfinishedStates(client.LoadIncomplete)
	f.putObject("a.gz", formatRecords(1, 3))
	f.loadObjects()
	f.checkIDs(f, 1, 3)
	f.checkUnfinishedStates()
}

// The retraction also removes the gap, which is all that lists the refused version.
func checkRetractionDuringRetryDelay(f *fixture) {
	f.putObject("a", formatRecords(1, 3))
	poller := f.newPoller()
	poller.pollInterval = time.Hour
	f.pollOnce(poller)
	f.putObject("a", formatRecords(1, 5))
	f.pollOnce(poller)
	f.pollOnce(poller)
	f.retractLoad(f.checkUnfinishedStates(client.LoadGap)[0])
	f.pollOnce(poller)
	f.checkIDs(f, 1, 5)
}

func checkCopyOfReplacedObject(f *fixture) {
	f.putObject("a", formatRecords(1, 10))
	poller := f.newPoller(enableReplace)
	f.pollOnce(poller)
	f.putObject("b", formatRecords(1, 10))
	f.pollOnce(poller)
	require.NoError(f, loader.AcceptLoad(f.Context(), f.api, f.table, f.checkUnfinishedStates(client.LoadIncomplete)[0]))
	f.pollOnce(poller)
	f.putObject("a", formatRecords(11, 20))
	f.pollOnce(poller)
	f.checkIDs(f, 11, 20)
	require.ErrorContains(f, loader.AcceptLoad(f.Context(), f.api, f.table, f.checkUnfinishedStates(client.LoadIncomplete)[0]), "has been replaced")
	f.pollOnce(poller)
	f.checkIDs(f, 1, 20)
	f.checkUnfinishedStates()
}

const correctionNotice = "If that load is its correction"

func (f *fixture) acceptIncompleteLoad() {
	f.Helper()
	require.NoError(f, loader.AcceptLoad(f.Context(), f.api, f.table, f.checkUnfinishedStates(client.LoadIncomplete)[0]))
}

// replaceObject loads only the given key, so that no other object of the listing is compared concurrently.
func (f *fixture) replaceObject(name, content string) {
	f.putObject(name, content)
	poller := f.newPoller(enableReplace)
	var err error
	poller.Prefix, err = objectstore.OpenPrefix("s3://" + f.bucket + "/" + f.table + "/" + name)
	require.NoError(f, err)
	require.NoError(f, poller.LoadOnce(f.Context()))
}

func checkCopyOfCorrectedObject(f *fixture) {
	f.putObject("a", formatRecords(1, 10))
	f.loadObjects()
	f.putObject("b", formatRecords(1, 10))
	f.checkLoadFails(copyNotice)
	f.acceptIncompleteLoad()
	for firstID := 2; firstID <= 3; firstID++ {
		f.replaceObject("a", formatRecords(firstID, 11))
		for range 2 {
			f.checkLoadFails(correctionNotice)
		}
		f.acceptIncompleteLoad()
		f.loadObjects()
		f.checkIDs(f, firstID, 11)
	}
	f.replaceObject("a", formatRecords(11, 20))
	f.loadObjects()
	f.checkIDs(f, 1, 20)
	f.checkUnfinishedStates()
}

func checkCopyOfObjectWithEveryRowCorrected(f *fixture) {
	f.runQuery("ALTER TABLE %s ADD COLUMN ts timestamptz")
	addTime := strings.NewReplacer("{", `{"ts":"2024-01-31T00:00:00Z",`).Replace
	f.putObject("a", addTime(formatRecords(1, 10)))
	f.loadObjects()
	f.putObject("b", addTime(formatRecords(1, 10)))
	f.checkLoadFails(copyNotice)
	f.replaceObject("a", addTime(formatRecords(11, 20)))
	f.checkLoadFails(correctionNotice)
	f.checkIDs(f, 11, 20)
	f.loadObjects(func(config *loader.Config) { config.Source = "other" })
	f.checkIDs(f, 1, 20)
}

func checkFinalSlashOfDefaultSource(f *fixture) {
	setDefaultSource := func(url string) func(*loader.Config) {
		return func(config *loader.Config) { config.Source, config.IsSourceDefault = url, true }
	}
	withSlash, withoutSlash := setDefaultSource("s3://bucket/logs/"), setDefaultSource("s3://bucket/logs")
	f.putObject("a", formatRecords(1, 10))
	f.loadObjects(withSlash)
	earlierLoad := f.listLoads()[0] // Release 0.4.0 stored no tag of the content.
	earlierLoad.Tags = slices.DeleteFunc(earlierLoad.Tags, loadtag.IsObjectContentTag)
	require.NoError(f, loader.SetAttributes(f.Context(), f.api, f.table, earlierLoad, earlierLoad.LoadAttributes))
	f.putObject("b", formatRecords(11, 20))
	f.loadObjects(withoutSlash)
	f.putObject("renamed-a", formatRecords(1, 10))
	f.checkLoadFails(copyNotice, withoutSlash)
	f.acceptIncompleteLoad()
	f.putObject("renamed-b", formatRecords(11, 20))
	f.checkLoadFails(copyNotice, withSlash)
	f.checkIDs(f, 1, 20)
}

func checkCopyOfRetractedObject(f *fixture) {
	f.putObject("a", formatRecords(1, 10))
	f.loadObjects()
	original := f.listLoads()[0]
	f.putObject("b", formatRecords(1, 10))
	f.putObject("c", formatRecords(11, 20))
	f.checkLoadFails(copyNotice)
	require.NoError(f, loader.AcceptLoad(f.Context(), f.api, f.table, f.checkUnfinishedStates(client.LoadIncomplete)[0]))
	f.retractLoad(original)
	f.loadObjects()
	f.checkIDs(f, 11, 20)
}

func TestCopiesDoNotCountTowardTheLimitOfFailures(t *testing.T) {
	poller := NewPoller(Config{Notify: func(string) {}})
	recordFailure := func(index int, err error) error {
		return poller.recordFailure(hashKeyID(strconv.Itoa(index)), loader.ObjectVersion{}, err)
	}
	for index := range 2 * maxFailedObjects {
		require.NoError(t, recordFailure(index, loader.ErrCopiedObject))
	}
	for range 2 {
		for index := range maxFailedObjects {
			require.NoError(t, recordFailure(index, io.ErrUnexpectedEOF))
		}
	}
	require.ErrorIs(t, recordFailure(maxFailedObjects, io.ErrUnexpectedEOF), errTooManyFailures)
}

func checkObjectOfAnotherLengthThanAFile(f *fixture) {
	require.NoError(f, f.loadFile(formatRecords(1, 300)))
	f.putObject("a", formatRecords(1, 400))
	f.checkLoadFails("has further records")
	require.NoError(f, f.loadFile(formatRecords(1, 400)))
	f.checkLoadFails(copyNotice)
	f.putObject("b", formatRecords(1, 157))
	f.checkLoadFails("b: the object " + copyNotice)
	f.checkIDs(f, 1, 400)
}

func checkObjectsAfterDeleteMarkers(f *fixture) {
	f.createVersionedBucket("delete-markers")
	loadObjects := func() {
		poller := f.newPoller()
		poller.Prefix.PageSize = 4
		require.NoError(f, poller.LoadOnce(f.Context()))
	}
	// Each directory has two pages of markers before its object. The last listing begins with markers, the others with an object.
	for id, directory := range []string{"b", "c", "a"} {
		for index := range 8 {
			deleted := f.putObject(fmt.Sprint(directory, "/", index), "deleted")
			require.NoError(f, f.s3Client.RemoveObject(f.Context(), f.bucket, deleted.Key, minio.RemoveObjectOptions{}))
		}
		f.putObject(directory+"/last", formatRecords(2*id+1, 2*id+1))
		f.putObject("b/"+strings.Repeat("-", id+1), formatRecords(2*id+2, 2*id+2))
		loadObjects()
		f.checkIDs(f, 1, 2*id+2)
	}
	f.checkUnfinishedStates()
}
