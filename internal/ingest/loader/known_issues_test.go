package loader

import (
	"fmt"
	"strings"
	"testing"

	"github.com/shardstat/shardstat/internal/tools/knownbug"
)

// checkStoredOnce runs a scenario, and returns an error unless the table then has the requests of terms.
func checkStoredOnce(t *testing.T, terms string, lines ...string) error {
	runner := &scriptRunner{fixture: newFixture(t, startCluster(t))}
	runner.runLines(lines...)
	stored, expected := runner.listNumbers(runner.table, "response_bytes"), listSizes(t, strings.Fields(terms))
	switch states := runner.listOpenStates(); {
	case len(stored) > len(expected):
		return fmt.Errorf("requests are stored twice: %s", formatRuns(stored))
	case formatRuns(stored) != formatRuns(expected):
		return fmt.Errorf("requests are missing: the table has %s, and lists %v", formatRuns(stored), states)
	}
	return nil
}

func TestEqualLongRequestsAcrossARotationAreLoaded(t *testing.T) {
	t.Parallel()
	err := checkStoredOnce(t, "0..110 0..2:checks", "write access.log.1 0..100 0..1:at=50:checks", "write access.log 100..110 0..1:at=50:checks",
		"load access.log.1", "load access.log ! has one of its lines")
	knownbug.ExpectFailure(t, "requests are missing", err)
	err = checkStoredOnce(t, "0..110 0..2:checks", "write access.log 0..100 0..1:at=50:checks", "follow access.log", "mv access.log access.log.1",
		"write access.log 100..110 0..1:at=50:checks", "settle")
	knownbug.ExpectFailure(t, "lists [gap]", err)
}

func TestEqualLinesAcrossARotationThatDeletesTheOldFileAreLoaded(t *testing.T) {
	t.Parallel()
	err := checkStoredOnce(t, "0..20 0..2:checks", "write access.log 0..10 0..1:checks:ago=-1h", "follow access.log",
		"replace access.log 10..20:ago=-1h 0..1:checks:ago=-1h", "settle")
	knownbug.ExpectFailure(t, "lists [gap]", err)
}
