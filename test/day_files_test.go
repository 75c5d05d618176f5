package test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/tools/localcluster"
	"github.com/shardstat/shardstat/internal/tools/localcluster/clustertest"
)

const (
	dayRowCount = 20_000
	// The IDs of the columns are their positions, from 1.
	dayColumns = "(ts timestamptz, url text, status bigint, size bigint, request_id text)"
)

// startDayFileCluster returns a cluster of two workers that build a day file for every sealed extent, without a delay.
func startDayFileCluster(t *testing.T) *testCluster {
	t.Helper()
	t.Setenv("SHARDSTAT_DAY_FILE_RECORDS", "1")
	t.Setenv("SHARDSTAT_DAY_FILE_DELAY", "0s")
	return startConfiguredCluster(t, localcluster.Config{WorkerCount: 2, CoordinatorCount: 1})
}

// ingestDayRows runs ingest on a new file with every step-th row. A row depends only on its index.
func (c *testCluster) ingestDayRows(t *testing.T, step int) (output string, _ error) {
	t.Helper()
	var body strings.Builder
	body.WriteString("ts,url,status,size,request_id\n")
	for index := step - 1; index < dayRowCount; index += step {
		rowTime := time.Date(2026, 1, 1, 0, 0, index, 0, time.UTC).Format(time.RFC3339)
		fmt.Fprintf(&body, "%s,/video/%d.ts,%d,%d,r%d\n", rowTime, dayRowCount/(index+1), 200+index%2*204, index%1000, index)
	}
	path := filepath.Join(t.TempDir(), fmt.Sprintf("rows-%d.csv", step))
	require.NoError(t, os.WriteFile(path, []byte(body.String()), 0o600))
	return clustertest.RunCommand(t, "ingest", "--server", c.ListCoordinators()[0].HTTP, "--table", "requests", "--shard", "w0", path)
}

// buildDayFiles creates the table, runs statements, loads the table, and seals its only extent. It returns a manifest's path once both copies have one.
func (c *testCluster) buildDayFiles(t *testing.T, tableOptions string, statements ...string) (manifestPath string) {
	t.Helper()
	clustertest.RunQuery(t, c.client, "CREATE TABLE requests "+dayColumns+tableOptions)
	for _, statement := range statements {
		clustertest.RunQuery(t, c.client, statement)
	}
	output, err := c.ingestDayRows(t, 1)
	require.NoError(t, err, output)
	c.crashAndReopen(t)
	var paths []string
	require.Eventually(t, func() bool {
		paths, _ = filepath.Glob(filepath.Join(c.config.Directory, "w*/extents/*.1.day")) // The pattern is valid.
		return len(paths) == 2
	}, time.Minute, 20*time.Millisecond)
	return paths[0]
}

func TestExcerptOfAFileInADayFileIsRefused(t *testing.T) {
	cluster := startDayFileCluster(t)
	cluster.buildDayFiles(t, "")

	// Only the line hashes reveal this overlap: the rows of a contiguous excerpt would also equal those of its time range.
	output, err := cluster.ingestDayRows(t, 3)

	require.Error(t, err, output)
	require.Contains(t, output+err.Error(), "has one of its lines")
	response := clustertest.RunQuery(t, cluster.client, "SELECT count(*) FROM requests")
	require.Equal(t, []string{fmt.Sprint(dayRowCount)}, clustertest.FormatRows(response, " "))
}

func TestProjectionOptionsChangeTheRolesAndNoAnswer(t *testing.T) {
	for _, test := range []struct {
		name, options             string
		changes                   []string
		statusRole, requestIDRole string
	}{
		{"created", "unprojected_columns = 'status', projected_columns = 'request_id'", nil, "unused", "identifier"},
		{"reset", "unprojected_columns = 'status', projected_columns = 'request_id'",
			[]string{"ALTER TABLE requests RESET (unprojected_columns, projected_columns)"}, "dimension", "unused"},
		{"set", "projected_columns = 'request_id'", []string{"ALTER TABLE requests SET (unprojected_columns = 'status')"}, "unused", "identifier"},
	} {
		t.Run(test.name, func(t *testing.T) {
			cluster := startDayFileCluster(t)
			manifestPath := cluster.buildDayFiles(t, " WITH (key_column = 'url', cluster_column = 'size', "+test.options+")", test.changes...)

			report, err := clustertest.RunCommand(t, "inspect", manifestPath)
			require.NoError(t, err, report)
			require.Regexp(t, `(?m)^3 +`+test.statusRole, report)
			require.Regexp(t, `(?m)^5 +`+test.requestIDRole, report)
			for sql, expected := range map[string][]string{
				"SELECT url, count(*) FROM requests WHERE status = 404 GROUP BY 1 ORDER BY 2 DESC LIMIT 1": {"/video/1.ts 5000"},
				"SELECT status, sum(size) FROM requests GROUP BY 1":                                        {"200 4990000", "404 5000000"},
				"SELECT mode(request_id) FROM requests WHERE size = 7":                                     {"r10007"},
			} {
				require.Equal(t, expected, clustertest.FormatRows(clustertest.RunQuery(t, cluster.client, sql), " "), sql)
			}
		})
	}
}
