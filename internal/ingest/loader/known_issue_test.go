package loader

import (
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
	var err error
	const requestCount = 112
	if recordCount := len(runner.listNumbers(runner.table, "response_bytes")); recordCount != requestCount {
		err = fmt.Errorf("%d records are stored, with the open states %v; expected %d", recordCount, runner.listOpenStates(), requestCount)
	} else {
		require.Empty(t, runner.listOpenStates())
	}
	knownbug.ExpectFailure(t, "101 records are stored, with the open states [gap]", err)
}
