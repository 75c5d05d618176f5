package loader

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// Restoring the mark has the effect of a loader that has read it, and was paused before it listed the failure.
func TestCorrectedArchiveIsNotListedAgainFromAnOutdatedMark(t *testing.T) {
	t.Parallel()
	runner := &scriptRunner{fixture: newFixture(t, startCluster(t))}
	runner.runLines(`raw a.log.gz "\x1f\x8b\x08"`, "load a.log.gz ! truncated")
	paused := New(Config{Cluster: runner.cluster, Table: runner.table})
	encoded, _, err := paused.fetchFailureMark(t.Context())
	require.NoError(t, err)
	runner.runLines("write a.log.gz 0..10", "load a.log.gz", "rows 0..10")
	_, err = runner.cluster.CreateFollowerMark(t.Context(), paused.getFailureMarkID(), encoded)
	require.NoError(t, err)
	require.NoError(t, paused.listDeferredFailures(t.Context()))
	runner.runLine("rows 0..10")
}

func TestFileThatIsLoadedJustBeforeAnotherLoaderListsItIsNotListed(t *testing.T) {
	t.Parallel()
	runner := &scriptRunner{fixture: newFixture(t, startCluster(t))}
	runner.runLines("write a.csv header 0..10:bill", "write b.csv header 10..20:bill", "load b.csv ! CREATE TABLE",
		"sql CREATE TABLE TABLE_NAME (customer text, response_bytes bigint)", "during load b.csv", "load a.csv", "rows 0..20")
}
