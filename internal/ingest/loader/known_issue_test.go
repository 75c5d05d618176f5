package loader

import (
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/tools/knownbug"
)

// A client sends one request twice in a second, and one of the two ends only after the copytruncate. A script that copies that
// line into the truncated file makes the same writes, and must not count twice; testdata/provenance.txt has that scenario.
func TestCopytruncateLoadsAFileThatBeginsWithARepeatedSlowRequest(t *testing.T) {
	t.Parallel()
	runner := &scriptRunner{fixture: newFixture(t, startCluster(t))}
	for _, line := range []string{
		"write access.log 0..51 0..1:at=50:checks 51..100",
		"follow access.log",
		"cp access.log access.log.1",
		"write access.log 0..1:at=50:checks 100..110",
		"settle",
	} {
		runner.runLine(line)
	}
	knownbug.ExpectFailure(t, "101 records are stored, with the open states [gap]", runner.checkRows(112))
}

// checkRows returns an error unless the table has expectedCount records and no listed load.
func (r *scriptRunner) checkRows(expectedCount int) error {
	recordCount, states := len(r.listNumbers(r.table, "response_bytes")), r.listOpenStates()
	if recordCount != expectedCount || len(states) > 0 {
		return fmt.Errorf("%d records are stored, with the open states %v; expected %d", recordCount, states, expectedCount)
	}
	return nil
}

// loadUnlessRefused runs the command load, and accepts a refusal.
func (r *scriptRunner) loadUnlessRefused(arguments ...string) {
	if _, err := r.runLoaderCommand("load", arguments); !IsRefusal(err) {
		require.NoError(r.t, err)
	}
}

// In the second of a rename, one client sends two requests twice, once to each file. tail -n 2 leaves the same files, and must not count twice.
func TestRotationLoadsAFileThatBeginsWithTheLastTwoRequestsOfItsPredecessor(t *testing.T) {
	t.Parallel()
	runner := &scriptRunner{fixture: newFixture(t, startCluster(t))}
	runner.runLines("write access.log 0..10:ago=-1m 10..12:ago=-1h", "follow access.log", "mv access.log access.log.1",
		"write access.log 10..12:ago=-1h 12..20:ago=-2h", "settle")
	knownbug.ExpectFailure(t, "12 records are stored, with the open states [gap]", runner.checkRows(22))
}

func TestCopyThatIsEditedAtBothEndsIsRefusedUnderAnotherShard(t *testing.T) {
	t.Parallel()
	nodes := startCluster(t)
	for _, lines := range [][]string{
		{"write b.log 1..50 51..99", "load --shard=w0 a.log"},
		{"write b.log 1..99", "during load --shard=w0 a.log"},
	} {
		runner := &scriptRunner{fixture: newFixture(t, nodes)}
		runner.runLine("write a.log 0..100")
		runner.runLines(lines...)
		runner.loadUnlessRefused("--shard=w1", "b.log")
		knownbug.ExpectFailure(t, "records are stored, with the open states []", runner.checkRows(100))
	}
}

// a.csv has the row that release 0.3.0 stored for the line of b.log.
func TestExtractIsRefusedAlthoughAnEarlierReleaseHasStoredNoTime(t *testing.T) {
	t.Parallel()
	runner := &scriptRunner{fixture: newFixture(t, startCluster(t))}
	runner.runLines("table", `write a.csv "customer,object_id,response_bytes\n31,00:00:02 edge httpd: e 1706659202 shop /a,2\n"`,
		"follow a.csv", "downgrade 0.3.0", "rm a.csv", `write b.log "Jan 31 00:00:02 edge httpd: e 1706659202 shop /a 2\n"`)
	runner.loadUnlessRefused("--log-format=$edge $msec $host $request_uri $bytes_sent", "b.log")
	knownbug.ExpectFailure(t, "2 records are stored", runner.checkRows(1))
}

func TestFileThatFailedBeforeCreateTableIsListedWithoutAnotherLoad(t *testing.T) {
	t.Parallel()
	runner := &scriptRunner{fixture: newFixture(t, startCluster(t))}
	runner.runLines(`raw a.log.gz "\x1f\x8b\x08"`, "load a.log.gz ! truncated", "table")
	var err error
	if len(runner.listOpenStates()) == 0 {
		err = errors.New("no load is listed")
	}
	knownbug.ExpectFailure(t, "no load is listed", err)
}

// Lines that were appended to the wrong log leave the same files, and must not count twice; testdata/continuation.txt has that scenario.
func TestGrownFilesOfTwoShardsMayGetTheSameHealthChecks(t *testing.T) {
	t.Parallel()
	runner := &scriptRunner{fixture: newFixture(t, startCluster(t))}
	runner.runLines("write a.log 0..100", "write b.log 0..100:plus=1000", "load --shard=w0 a.log", "load --shard=w1 b.log",
		"append a.log 100..106:checks", "append b.log 100..106:checks", "load --shard=w0 a.log")
	_, err := runner.runLoaderCommand("load", []string{"--shard=w1", "b.log"})
	knownbug.ExpectFailure(t, "If that part has other requests, pass --as-new", err)
}

// A copytruncate to a distant directory between the two runs leaves the same files, and loses records.
func TestLogThatHadOnlyAPartialFirstLineAndHasGrownIsNoGap(t *testing.T) {
	t.Parallel()
	runner := &scriptRunner{fixture: newFixture(t, startCluster(t))}
	runner.runLines(`raw access.log "192.0"`, "follow access.log", "poll 2", "stop",
		`raw access.log ".2.1 - - [31/Jan/2024:00:00:02 +0000] \"GET /a HTTP/1.1\" 200 0\n"`, "follow access.log", "settle")
	knownbug.ExpectFailure(t, "1 records are stored, with the open states [gap]", runner.checkRows(1))
}
