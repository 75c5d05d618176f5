package bucket

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"net/url"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/ingest/loader"
	"github.com/shardstat/shardstat/internal/ingest/logformat"
	"github.com/shardstat/shardstat/internal/model/loadtag"
)

const copyNotice = "has the content of load"

func checkCopies(f *fixture) {
	var compressed bytes.Buffer
	writer := gzip.NewWriter(&compressed)
	fmt.Fprint(writer, formatRecords(1, 300))
	require.NoError(f, writer.Close())
	f.putObject("a", formatRecords(1, 300))
	f.loadObjects()
	f.putObject("b.gz", compressed.String())
	f.putObject("c", formatRecords(301, 310))
	f.checkLoadFails(copyNotice)
	f.checkIDs(f, 1, 310)
	require.NoError(f, loader.AcceptLoad(f.Context(), f.api, f.table, f.checkUnfinishedStates(client.LoadIncomplete)[0]))
	f.loadObjects()
	f.checkIDs(f, 1, 310)

	// The copy of an object that is replaced afterwards is the only one with its records.
	f.putObject("d", formatRecords(301, 310))
	f.checkLoadFails(copyNotice)
	f.putObject("c", formatRecords(311, 320))
	f.pollOnce(f.newPoller(enableReplace))
	f.loadObjects()
	f.checkIDs(f, 1, 320)

	f.putObject("e", formatRecords(311, 320))
	f.checkLoadFails(copyNotice)
	f.loadObjects(func(config *loader.Config) { config.OnConflict = loader.LoadAsNew })
	require.Equal(f, []string{"330"}, f.runQuery("SELECT count(*) FROM %s"))
	f.checkUnfinishedStates()
}

func checkConcurrentCopy(f *fixture) {
	f.putObject("b", formatRecords(1, 300))
	f.runBeforeBatch(1, func() {
		f.putObject("a", formatRecords(1, 300))
		poller := f.newPoller()
		poller.Parallelism = 1
		f.pollOnce(poller)
	})
	f.checkLoadFails(copyNotice)
	f.checkIDs(f, 1, 300)
	f.checkUnfinishedStates(client.LoadIncomplete)
}

// Release 0.4.0 stored no tag of the content.
func checkCopyOfEarlierRelease(f *fixture) {
	f.runQuery("ALTER TABLE %s ADD COLUMN pop text")
	f.putObject("pop=fra/a", formatRecords(1, 300))
	f.loadObjects()
	load := f.listLoads()[0]
	load.Tags = slices.DeleteFunc(load.Tags, loadtag.IsObjectContentTag)
	require.NoError(f, loader.SetAttributes(f.Context(), f.api, f.table, load, load.LoadAttributes))
	f.putObject("pop=fra/b", formatRecords(1, 300))
	f.putObject("pop=ams/a", formatRecords(1, 300))
	f.checkLoadFails(copyNotice)
	require.Equal(f, []string{"ams 300", "fra 300"}, f.runQuery("SELECT pop, count(*) FROM %s GROUP BY pop ORDER BY pop"))
}

func checkCopyOfFile(f *fixture) {
	require.NoError(f, f.loadFile(formatRecords(1, 300)))
	f.putObject("a", formatRecords(1, 300))
	f.putObject("b", formatRecords(301, 310))
	f.checkLoadFails(copyNotice)
	require.True(f, loader.IsRefusal(f.loadFile(formatRecords(301, 310))))
	f.checkIDs(f, 1, 310)
}

func checkStagingKeys(f *fixture) {
	f.putObject("_temporary/0/part-0", formatRecords(11, 20))
	f.putObject("day=1/.part-0.crc", "crc")
	f.putObject("day=1/part_0", formatRecords(1, 10))
	poller := f.newPoller()
	for range 2 {
		require.NoError(f, poller.LoadOnce(f.Context()), "%q", f.notices)
	}
	f.checkIDs(f, 1, 10)
	require.Len(f, f.notices, 1)
	require.Contains(f, f.notices[0], "skipped 2 objects, such as staging/_temporary/0/part-0")
}

func TestOnlySegmentsBelowThePrefixHideAKey(t *testing.T) {
	for _, test := range []struct {
		keyPrefix, rest string
		isHidden        bool
	}{
		{"", "_SUCCESS", true}, {"export/", ".staging/a", true}, {"export", "/_temporary/a", true}, {"export/", "a/_b", true},
		{"", "a_b/c.d", false}, {"_raw/", "a", false}, {"logs/.edge/", "a", false}, {"daily/part", "_0.csv", false}, {"export/_", "raw/a", false},
		{"", "_batch=17/a", false}, {"", "_temporary/day=1/a", true}, {"", "_batch=17/_SUCCESS", true}, {"", ".day=1/a", true},
	} {
		require.Equal(t, test.isHidden, isHiddenKey(test.keyPrefix+test.rest, test.keyPrefix), "%+v", test)
	}
}

// Two loaders retry one failed attempt. While the first is paused before its first commit, the second stores one batch.
func checkRetriesWithDifferentOptions(f *fixture) {
	setPop := func(pop string) func(*loader.Config) {
		return func(config *loader.Config) { config.Options.ConstantByColumn = map[string]string{"pop": pop} }
	}
	f.putObject("a", formatRecords(1, 500))
	f.checkLoadFails("not a column", setPop("fra"))
	f.runQuery("ALTER TABLE %s ADD COLUMN pop text")
	f.runBeforeBatch(1, func() { f.loadUntilBatch(2, setPop("fra")) })
	f.checkLoadFails("was begun with other --set values", setPop("ams"))
	f.loadObjects(setPop("fra"))
	require.Equal(f, []string{"fra 500"}, f.runQuery("SELECT pop, count(*) FROM %s GROUP BY pop"))

	f.putObject("b", formatRecords(501, 510))
	f.checkLoadFails("not a column", func(config *loader.Config) { config.Options.ConstantByColumn = map[string]string{"site": "ams"} })
	f.loadObjects(setPop("ams"))
	f.checkIDs(f, 1, 510)
	f.checkUnfinishedStates()
}

func checkHeartbeat(f *fixture) {
	f.putObject("a", formatRecords(1, 3))
	f.startFollower()
	f.waitForIDs(3)
	report, err := f.api.GetSourceReport(f.Context(), f.table)
	require.NoError(f, err)
	require.Len(f, report.Followers, 1)
	require.True(f, strings.HasSuffix(report.Followers[0].Name, "/heartbeat/"), report.Followers[0].Name)
}

func checkVersionWithoutValidRecord(f *fixture) {
	f.putObject("a", formatRecords(1, 3))
	f.loadObjects()
	for _, lineCount := range []int{1, 200} { // The second version takes several batches.
		f.putObject("a", strings.Repeat("{\"error\":\"timeout\"}\n", lineCount))
		for range 2 {
			f.checkLoadFails("has no records", enableReplace, enableQuarantine)
		}
		f.checkIDs(f, 1, 3)
	}
	f.putObject("a", formatRecords(1, 5))
	f.loadObjects(enableReplace)
	f.checkIDs(f, 1, 5)
	f.checkUnfinishedStates()
}

func checkMappedFieldOfLaterObject(f *fixture) {
	f.runQuery("ALTER TABLE %s ADD COLUMN pop text")
	f.runQuery("ALTER TABLE %s ADD COLUMN referer text")
	options, err := logformat.ParseOptions(url.Values{"map": {"pop=site", "referer=ref"}, "ignore": {"pid"}})
	require.NoError(f, err)
	f.putObject("a", `{"id":1}`)
	f.putObject("b", `{"id":2,"site":"fra"}`)
	f.putObject("c", `{"id":3,"ref":"/"}`)
	poller := f.newPoller(func(config *loader.Config) { config.Options = options })
	poller.Parallelism = 1
	require.NoError(f, poller.LoadOnce(f.Context()), "%q", f.notices)
	f.checkIDs(f, 1, 3)
	f.checkUnfinishedStates()
}
