package bucket

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/parquet-go/parquet-go"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/ingest/loader"
	"github.com/shardstat/shardstat/internal/ingest/logformat"
	"github.com/shardstat/shardstat/internal/tools/s3test"
)

// The scenarios share one SeaweedFS and one cluster. Each name is also that of a table and of a prefix.
func TestScenarios(t *testing.T) {
	s3Client, cluster := s3test.Start(t), startCluster(t)
	for name, checkScenario := range map[string]func(*fixture){
		"formats": checkFormatsAndKeys, "late_keys": checkLateKeys, "overwrite": checkOverwrite, "accepted": checkAcceptedOverwrite,
		"versions": checkVersions, "interruptions": checkInterruptions, "concurrent": checkConcurrentLoaders, "paused": checkPausedLoader,
		"bad_record": checkBadRecord, "retraction": checkRetraction, "table_changes": checkTableChanges, "restored": checkRestore,
		"expired": checkExpiredObject, "restored_version": checkRestoredVersion, "retracted_acceptance": checkRetractedAcceptance,
		"deleted_version": checkVersionDeletedBetweenListings, "empty_parquet": checkEmptyParquet, "changed_options": checkChangedOptions,
		"blank_head": checkBlankHead, "later_retraction": checkRetractionBetweenListings, "random_changes": checkIndexEqualsNaiveLoader,
		"copies": checkCopies, "concurrent_copy": checkConcurrentCopy, "earlier_copy": checkCopyOfEarlierRelease, "file_copy": checkCopyOfFile,
		"staging": checkStagingKeys, "retried_options": checkRetriesWithDifferentOptions, "heartbeat": checkHeartbeat,
		"bad_version": checkVersionWithoutValidRecord, "late_field": checkMappedFieldOfLaterObject,
		"concurrent_file": checkConcurrentFileAndObject, "earlier_trailer": checkCopyWithTrailerOfEarlierRelease,
		"empty_archive": checkEmptyArchive, "retraction_in_delay": checkRetractionDuringRetryDelay,
		"replaced_original": checkCopyOfReplacedObject, "retracted_original": checkCopyOfRetractedObject,
		"corrected_original": checkCopyOfCorrectedObject, "corrected_times": checkCopyOfObjectWithEveryRowCorrected, "final_slash": checkFinalSlashOfDefaultSource,
		"recompressed_copy": checkRecompressedCopyOfCorrectedObject, "corrected_copy": checkCorrectionOfOriginalAndCopy,
		"other_length": checkObjectOfAnotherLengthThanAFile, "delete_markers": checkObjectsAfterDeleteMarkers,
		"retracted_rename": checkRetractedObjectAfterRename, "retracted_earlier": checkCopyOfRetractedObjectOfEarlierRelease,
		"retracted_replacement": checkCopyOfVersionBeforeRetractedOne, "line_terminators": checkCopyWithOtherLineTerminators,
		"file_terminators": checkCopyOfFileWithOtherLineTerminators, "retracted_accepted": checkRereadingOfAcceptedCopy,
		"missing_table": checkObjectsThatLackedTheirTable, "missing_table_rerun": checkRerunAfterCreateTable,
		"missing_table_deleted": checkDeletedObjectThatLackedItsTable,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if name == "restored" { // A backup covers all tables of its cluster.
				checkScenario(newFixture(t, s3Client, startCluster(t), name))
			} else {
				checkScenario(newFixture(t, s3Client, cluster, name))
			}
		})
	}
}

func checkFormatsAndKeys(f *fixture) {
	require.ErrorContains(f, f.newPoller().LoadOnce(f.Context()), "the prefix has no object")
	f.runQuery("ALTER TABLE %s ADD COLUMN pop text")
	var compressed, columnar bytes.Buffer
	writer := gzip.NewWriter(&compressed)
	fmt.Fprint(writer, formatRecords(1, 300))
	require.NoError(f, writer.Close())
	type row struct {
		ID int64 `parquet:"id"`
	}
	require.NoError(f, parquet.Write(&columnar, []row{{301}, {302}}))
	for name, content := range map[string]string{
		"a.gz": compressed.String(), "pop=fra/b.parquet": columnar.String(), "c d+é%20&.csv": "id\r\n303\r\n304",
		"_SUCCESS": "", "directory/": "", "header.csv": "id\n",
	} {
		f.putObject(name, content)
	}
	for range 2 {
		f.loadObjects()
		f.checkIDs(f, 1, 304)
	}
	require.Equal(f, []string{"2"}, f.runQuery("SELECT count(*) FROM %s WHERE pop = 'fra'"))
	f.checkUnfinishedStates()
	f.putObject("copy.gz", compressed.String())
	f.loadObjects(func(config *loader.Config) { config.Source = "other" })
	require.Equal(f, []string{"604"}, f.runQuery("SELECT count(*) FROM %s"), "the key identifies an object, whatever its content and source")
}

func checkLateKeys(f *fixture) {
	f.startFollower()
	for index, name := range []string{"m", "z", "a", "m/b", "0"} {
		f.putObject(name, formatRecords(10*index+1, 10*index+10))
		f.waitForIDs(10*index + 10)
	}
}

func checkOverwrite(f *fixture) {
	f.putObject("a", formatRecords(1, 300))
	f.loadObjects()
	f.putObject("a", formatRecords(1, 300))
	f.loadObjects()
	f.putObject("a", formatRecords(101, 500))
	f.checkLoadFails("was overwritten")
	f.checkUnfinishedStates(client.LoadGap)
	f.putObject("a", formatRecords(1, 300))
	f.loadObjects()
	f.checkUnfinishedStates()

	for content, notice := range map[string]string{"": "has no records", formatRecords(1, 300) + "bad\n": "line 301"} {
		f.putObject("a", content)
		f.checkLoadFails(notice, enableReplace)
		f.checkUnfinishedStates(client.LoadGap)
	}
	f.putObject("a", formatRecords(101, 500))
	for range 2 {
		f.loadUntilBatch(2, enableReplace)
		f.checkIDs(f, 1, 300)
		f.checkUnfinishedStates(client.LoadGap, client.LoadIncomplete)
	}
	f.loadObjects(enableReplace)
	f.checkIDs(f, 101, 500)
	f.checkUnfinishedStates()

	f.startFollower(enableReplace)
	for _, lastID := range []int{300, 5, 300} {
		f.putObject("a", formatRecords(1, lastID))
		f.waitForIDs(lastID)
	}
}

func checkAcceptedOverwrite(f *fixture) {
	f.putObject("a", formatRecords(1, 3))
	f.loadObjects()
	for _, lastID := range []int{4, 5} {
		f.putObject("a", formatRecords(1, lastID))
		f.checkLoadFails("was overwritten")
		require.NoError(f, loader.AcceptLoad(f.Context(), f.api, f.table, f.checkUnfinishedStates(client.LoadGap)[0]))
		f.loadObjects()
		f.checkUnfinishedStates()
		f.checkIDs(f, 1, 3)
	}
}

func checkVersions(f *fixture) {
	f.createVersionedBucket("versioned")
	first := f.putObject("a", formatRecords(1, 3))
	f.loadObjects()
	require.Contains(f, f.listLoads()[0].Options, first.VersionID)
	// A listing shows a new version with equal content only by its time, in seconds.
	nextSecond := time.Now().Truncate(time.Second).Add(time.Second)
	require.Eventually(f, func() bool { return time.Now().After(nextSecond) }, time.Minute, 10*time.Millisecond)
	f.putObject("a", formatRecords(1, 3))
	f.checkLoadFails("was overwritten")
	f.startFollower(enableReplace)
	third := f.putObject("a", formatRecords(1, 5))
	f.waitForIDs(5)
	f.deleteVersion(third)
	f.waitForIDs(3)
}

func checkInterruptions(f *fixture) {
	f.putObject("a", formatRecords(1, 500)+"bad\n"+formatRecords(501, 2000))
	for _, batchNumber := range []int64{2, 1, 3, 2, 4} {
		f.loadUntilBatch(batchNumber, enableQuarantine)
		f.checkUnfinishedStates(client.LoadIncomplete)
	}
	f.loadObjects(enableQuarantine)
	f.checkIDs(f, 1, 2000)
	require.Equal(f, []string{"1"}, f.runQuery("SELECT count(*) FROM %s_rejects"))

	f.putObject("b", formatRecords(5001, 6000))
	f.loadUntilBatch(2)
	f.putObject("b", formatRecords(2001, 2500))
	f.checkLoadFails("was overwritten")
	f.loadObjects(enableReplace)
	f.checkIDs(f, 1, 2500)
	f.checkUnfinishedStates()
}

func checkConcurrentLoaders(f *fixture) {
	for _, firstID := range []int{1, 101} {
		for index := range 6 {
			f.putObject(fmt.Sprint(index), formatRecords(firstID+400*index, firstID+400*index+399)+"bad\n")
		}
		var group errgroup.Group
		for index := range 3 {
			poller := f.newPoller(enableReplace, enableQuarantine, func(config *loader.Config) { config.ChunkBytes <<= index % 2 })
			group.Go(func() error { return poller.LoadOnce(f.Context()) })
		}
		require.NoError(f, group.Wait(), "%q", f.notices)
		f.checkIDs(f, firstID, firstID+2399)
		require.Equal(f, []string{"6"}, f.runQuery("SELECT count(*) FROM %s_rejects"))
		f.checkUnfinishedStates()
	}
}

// While a loader is paused before its first commit, another stores a later version: first without a load of the key, and then as a replacement.
func checkPausedLoader(f *fixture) {
	for _, lastID := range []int{3, 5} {
		f.putObject("a", formatRecords(100, 101))
		f.runBeforeBatch(1, func() {
			f.putObject("a", formatRecords(1, lastID))
			f.loadObjects(enableReplace)
		})
		f.loadObjects(enableReplace)
		f.checkIDs(f, 1, lastID)
		f.checkUnfinishedStates()
	}
}

func checkBadRecord(f *fixture) {
	f.putObject("a", formatRecords(1, 300)+"bad\n")
	f.putObject("b", formatRecords(301, 310))
	f.putObject("c.gz", "\x1f\x8b truncated")
	for range 2 {
		f.checkLoadFails("line 301")
		f.checkIDs(f, 301, 310)
	}
	for _, load := range f.checkUnfinishedStates(client.LoadIncomplete, client.LoadIncomplete) {
		if strings.HasSuffix(load.Name, "/c.gz") {
			require.NoError(f, loader.AcceptLoad(f.Context(), f.api, f.table, load))
		}
	}
	f.putObject("a", formatRecords(1, 300))
	f.loadObjects()
	f.checkIDs(f, 1, 310)
	f.checkUnfinishedStates()
}

func checkRetraction(f *fixture) {
	f.putObject("a", formatRecords(1, 3))
	f.loadObjects()
	f.retractLoad(f.listLoads()[0])
	f.loadObjects(enableReplace)
	require.Equal(f, []string{"0"}, f.runQuery("SELECT count(*) FROM %s"))
	f.loadObjects(enableRereading)
	f.checkIDs(f, 1, 3)

	replaced := f.listLoads()[0]
	f.putObject("a", formatRecords(11, 400))
	f.loadUntilBatch(2, enableReplace)
	f.retractLoad(replaced)
	f.checkLoadFails("unfinished replacement")
	for _, load := range f.listLoads() {
		f.retractLoad(load)
	}
	f.loadObjects()
	f.checkIDs(f, 11, 400)
}

// A replaced version loads again after the retraction of its replacement, and stays out after its own.
func checkRestoredVersion(f *fixture) {
	for _, lastID := range []int{3, 5} {
		f.putObject("a", formatRecords(1, lastID))
		f.loadObjects(enableReplace)
	}
	f.retractLoad(f.listLoads()[0])
	f.loadObjects()
	require.Empty(f, f.listLoads())
	f.putObject("a", formatRecords(1, 3))
	f.loadObjects()
	f.checkIDs(f, 1, 3)
	f.retractLoad(f.listLoads()[0])
	f.loadObjects()
	require.Empty(f, f.listLoads())
}

func checkRetractedAcceptance(f *fixture) {
	f.putObject("a", formatRecords(1, 3))
	f.loadObjects()
	f.putObject("a", formatRecords(1, 5))
	f.checkLoadFails("was overwritten")
	require.NoError(f, loader.AcceptLoad(f.Context(), f.api, f.table, f.listLoads()[0]))
	f.retractLoad(f.listLoads()[0])
	f.loadObjects()
	require.Empty(f, f.listLoads())
	f.loadObjects(enableRereading)
	f.checkIDs(f, 1, 5)
}

func checkEmptyParquet(f *fixture) {
	var empty bytes.Buffer
	require.NoError(f, parquet.Write(&empty, []struct {
		ID int64 `parquet:"id"`
	}{}))
	f.putObject("a", empty.String())
	f.loadObjects()
	require.Len(f, f.listLoads(), 1)
	f.putObject("a", formatRecords(1, 3))
	f.loadObjects()
	f.putObject("a", empty.String())
	f.checkLoadFails("has no records", enableReplace)
	f.checkUnfinishedStates(client.LoadGap)
	f.checkIDs(f, 1, 3)
}

func checkChangedOptions(f *fixture) {
	setPop := func(pop string) func(*loader.Config) {
		return func(config *loader.Config) { config.Options.ConstantByColumn = map[string]string{"pop": pop} }
	}
	f.runQuery("ALTER TABLE %s ADD COLUMN pop text")
	f.putObject("a", formatRecords(1, 500))
	f.runBeforeBatch(1, func() { f.loadUntilBatch(2, setPop("fra")) })
	for range 2 { // The first attempt begins before the other loader's first commit, and the second after it.
		f.checkLoadFails("was begun with other --set values", setPop("ams"))
	}
	f.checkUnfinishedStates(client.LoadIncomplete)
	f.loadObjects(setPop("fra"), enableQuarantine, func(config *loader.Config) { config.Source = "other" })
	require.Equal(f, []string{"fra 500"}, f.runQuery("SELECT pop, count(*) FROM %s GROUP BY pop"))
}

func checkBlankHead(f *fixture) {
	f.putObject("a.json", strings.Repeat("\n", 2*logformat.MaxRecordBytes)+formatRecords(1, 3))
	f.checkLoadFails("bytes are blank")
	f.checkUnfinishedStates(client.LoadIncomplete)
}

func checkTableChanges(f *fixture) {
	f.putObject("a", strings.ReplaceAll(formatRecords(1, 3), "}", `,"pop":"fra"}`))
	f.runBeforeBatch(1, func() { f.runQuery("ALTER TABLE %s ADD COLUMN pop text") })
	f.startFollower(func(config *loader.Config) { config.Options.IgnoredFields = []string{"*"} })
	f.waitForIDs(3)
	require.Equal(f, []string{"3"}, f.runQuery("SELECT count(pop) FROM %s"))
	f.runQuery("DROP TABLE %s")
	f.runQuery("CREATE TABLE %s (id bigint)")
	f.waitForIDs(3)
}

func checkRestore(f *fixture) {
	f.startFollower()
	f.putObject("b", formatRecords(1, 3))
	f.waitForIDs(3)
	backupDirectory := f.TempDir()
	_, err := f.api.BackUp(f.Context(), client.BackupRequest{To: backupDirectory})
	require.NoError(f, err)
	f.putObject("a", formatRecords(4, 6))
	f.waitForIDs(6)

	coordinator := getCoordinatorURL(f.T, startCluster(f.T))
	restored, err := client.New(client.Config{Servers: []string{coordinator.String()}})
	require.NoError(f, err)
	defer restored.Close()
	_, err = restored.Restore(f.Context(), client.RestoreRequest{From: backupDirectory})
	require.NoError(f, err)
	f.cluster.Kill()
	f.coordinator.Store(coordinator)
	f.waitForIDs(6)
}

func checkExpiredObject(f *fixture) {
	f.runQuery("DROP TABLE %s")
	f.runQuery("CREATE TABLE %s (ts timestamptz, id bigint)")
	require.NoError(f, f.api.SetRetention(f.Context(), f.table, 24*time.Hour))
	f.putObject("a.csv", "ts,id\n2001-01-01T00:00:00Z,9\n"+time.Now().UTC().Format(time.RFC3339)+",1\n")
	f.checkLoadFails("line 2")
	_, err := f.api.Query(f.Context(), client.QueryRequest{SQL: "SELECT count(*) FROM " + f.table + " WHERE ts >= '2001-01-01'"})
	require.Equal(f, "expired", client.GetErrorCode(err))
	f.loadObjects(enableQuarantine)
	f.checkIDs(f, 1, 1)
	f.checkUnfinishedStates()
}
