package loader

import (
	"fmt"
	"slices"
	"testing"

	"github.com/shardstat/shardstat/internal/tools/knownbug"
)

// expectDuplicates runs a scenario in which every request has its own size, and expects the bug that one is stored twice.
func expectDuplicates(t *testing.T, lines ...string) {
	runner := &scriptRunner{fixture: newFixture(t, startCluster(t))}
	runner.runLines(lines...)
	var err error
	if sizes := runner.listNumbers(runner.table, "response_bytes"); len(slices.Compact(slices.Sorted(slices.Values(sizes)))) < len(sizes) {
		err = fmt.Errorf("requests are stored twice: %s", formatRuns(sizes))
	}
	knownbug.ExpectFailure(t, "stored twice", err)
}

func TestExtractThatIsAppendedToALiveFileCountsOnce(t *testing.T) {
	t.Parallel()
	expectDuplicates(t, "write access.log 0..100 100..110:at=100", "follow access.log", "mv access.log access.log.1",
		"write access.log 110..120:at=100", "poll", "append access.log 50..60", "settle")
}

func TestCopiedLinesOfTheSecondOfARotationCountOnce(t *testing.T) {
	t.Parallel()
	expectDuplicates(t, "write access.log.1 0..100 100..110:at=100", "write access.log 110..120:at=100 120..130",
		"load access.log.1 access.log", "append access.log.1 111..115:at=100", "load access.log.1")
}

func TestMergedRotationsWithoutTimesCountOnce(t *testing.T) {
	t.Parallel()
	expectDuplicates(t, "table", "write bills.csv header 0..10:bill", "follow bills.csv", "mv bills.csv bills.csv.1",
		"write bills.csv header 10..20:bill", "poll", "append bills.csv.1 11..20:bill", "settle")
}
