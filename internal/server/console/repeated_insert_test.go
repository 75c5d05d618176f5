package console_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/tools/localcluster/clustertest"
)

// An INSERT can end between the two clicks of a double click.
func TestSecondClickOnRunStoresNoRowsWithoutConfirmation(t *testing.T) {
	t.Parallel()
	s := startSession(t)
	requireRowCount := func(expected string) {
		t.Helper()
		s.waitUntilIdle()
		require.Equal(t, []string{expected}, clustertest.FormatRows(clustertest.RunQuery(t, s.api, "SELECT count(*) FROM prices"), " "))
	}
	s.submitQuery("INSERT INTO prices VALUES ('pro')")
	require.Contains(t, s.getText("#query-error"), "does not exist")
	s.execute("CREATE TABLE prices (plan text)")
	s.click("#run") // A refused statement needs no confirmation.
	requireRowCount("1")
	s.click("#run")
	requireRowCount("1")
	s.click("#skip-repeat")
	require.Regexp(t, `Batch\d+\.\d+`, s.getText("#result-summary"))

	s.click("#run")
	s.click("#repeat")
	requireRowCount("2")
	s.submitQuery("INSERT INTO prices VALUES ('basic')")
	requireRowCount("3")
}
