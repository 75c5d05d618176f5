package daemon_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/tools/localcluster"
	"github.com/shardstat/shardstat/internal/tools/localcluster/clustertest"
)

func TestGeneratedColumnRefusesALiteralInTheSessionZone(t *testing.T) {
	_, api := startCluster(t, localcluster.Config{CoordinatorCount: 1})
	runInNewYork := func(text string) error {
		_, err := api.Query(t.Context(), client.QueryRequest{SQL: text, TimeZone: "America/New_York"})
		return err
	}
	defineColumn := func(condition string) string { return " boolean GENERATED ALWAYS AS (" + condition + ") STORED" }
	for _, condition := range []string{"ts >= '2026-02-01'", "ts = ANY ('{2026-02-01}')"} {
		require.ErrorContains(t, runInNewYork("ALTER TABLE requests ADD COLUMN is_late"+defineColumn(condition)), "write it with an offset")
		require.ErrorContains(t, runInNewYork("CREATE TABLE other (ts timestamptz, is_late"+defineColumn(condition)+")"), "write it with an offset")
	}
	require.NoError(t, runInNewYork("ALTER TABLE requests ADD COLUMN is_late"+defineColumn("ts >= '2026-02-01 00:00 America/New_York'")))
	clustertest.RunQuery(t, api, "ALTER TABLE requests ADD COLUMN is_late_in_utc"+defineColumn("ts >= '2026-02-01'"))
}

func TestGeneratedColumnIsNotComputedBeforeItsGuard(t *testing.T) {
	_, api := startCluster(t, localcluster.Config{CoordinatorCount: 1})
	stored, err := api.WriteBatch(t.Context(), newSampleBatch("shard"))
	require.NoError(t, err)
	snapshot := clustertest.RunQuery(t, api, "SELECT count(*) FROM requests").Snapshot
	const quotient = "100 / (response_bytes - 10)"
	// ADD COLUMN checks no retracted record, and a query on the earlier snapshot that names pop sees ratio too.
	_, err = api.Retract(t.Context(), "requests", client.RetractRequest{Batch: stored.Batch})
	require.NoError(t, err)
	clustertest.RunQuery(t, api, "ALTER TABLE requests ADD COLUMN ratio bigint GENERATED ALWAYS AS ("+quotient+") STORED")
	clustertest.RunQuery(t, api, "ALTER TABLE requests ADD COLUMN pop text")
	sql := "SELECT count(*), sum(" + quotient + "), count(pop) FROM requests WHERE NOT (response_bytes = 10 OR " + quotient + " > 5)"
	result, err := api.Query(t.Context(), client.QueryRequest{SQL: sql, Snapshot: snapshot})
	require.NoError(t, err)
	require.Equal(t, "1|0|0", formatRows(result))
}
