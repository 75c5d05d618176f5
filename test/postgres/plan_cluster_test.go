package postgres

import (
	"bytes"
	"encoding/csv"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/catalog/consensus"
	"github.com/shardstat/shardstat/internal/catalog/service"
	"github.com/shardstat/shardstat/internal/ingest/logformat"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/tablefile"
	"github.com/shardstat/shardstat/internal/query/driver"
	"github.com/shardstat/shardstat/internal/query/sql"
	"github.com/shardstat/shardstat/internal/rpc"
	"github.com/shardstat/shardstat/internal/server/auth"
	"github.com/shardstat/shardstat/internal/server/coordinator"
	"github.com/shardstat/shardstat/internal/server/exporter"
	"github.com/shardstat/shardstat/internal/server/worker"
	"github.com/shardstat/shardstat/internal/storage/dayfile"
	"github.com/shardstat/shardstat/internal/storage/dayfile/dayfiletest"
	"github.com/shardstat/shardstat/internal/storage/replication"
	"github.com/shardstat/shardstat/internal/storage/store"
	"github.com/shardstat/shardstat/internal/tools/localcluster/clustertest"
	"github.com/shardstat/shardstat/test/simcluster"
)

// planCluster runs in the test's process, so that choice.Override reaches all of its nodes. It uses the real clock, as PostgreSQL does.
type planCluster struct {
	*simcluster.Cluster[*coordinator.Coordinator, *worker.Worker]
	name string
}

const (
	planWorkerCount  = 3
	batchesPerWorker = 3
	// planTimeout is far above the time of any generated statement, so that it only ends a hang.
	planTimeout = 2 * time.Minute
)

// configureSegments leaves the records in segments, and every threshold of the driver at its default.
func configureSegments(*worker.Config) {}

// configureDayFiles rewrites most records as day files, and makes the driver plan as for millions of them.
func configureDayFiles(config *worker.Config) {
	options := dayfiletest.GetSmallOptions()
	options.Roles = map[schema.ColumnID]dayfile.Role{
		1: dayfile.TimeRole, 2: dayfile.IdentifierRole, 3: dayfile.ClusterRole, 4: dayfile.KeyRole, 5: dayfile.DimensionRole,
		6: dayfile.MeasureRole, 7: dayfile.MeasureRole, 8: dayfile.DimensionRole, 10: dayfile.DimensionRole,
	}
	config.Storage.Policy.DayFileRows, config.Storage.Policy.DayFile, config.Storage.Policy.HasSlimSegments = 30, &options, true
	config.Storage.Limits.ExtentBatches = batchesPerWorker - 1 // The last batch seals that extent, and stays in a segment.
	config.RouteCosts, config.SizeShift = driver.RouteCosts{MaxTreeBytes: 2 << 10, MessageBytes: 16, MaxNodeBytes: 1 << 20}, 10
}

func startPlanCluster(t *testing.T, name string, configure func(*worker.Config)) *planCluster {
	cluster := simcluster.Start(t, simcluster.Config[*coordinator.Coordinator, *worker.Worker]{
		Seed: *seed, CoordinatorCount: 1,
		OpenCoordinator: func(_ int, config consensus.Config, mux *rpc.Mux) (*coordinator.Coordinator, error) {
			return coordinator.Start(coordinator.Config{Mux: mux, Catalog: service.Config{Consensus: config}})
		},
		OpenWorker: func(node simcluster.WorkerConfig) (*worker.Worker, error) {
			config := worker.Config{Mux: node.Mux, Parallelism: 1, Storage: replication.Config{
				FS: node.Disk, Directory: "data", Self: node.Self, Zone: node.Zone, Transport: node.Transport, Catalog: node.Catalog, Limits: replication.DefaultLimits,
				Policy: store.Policy{BuildRows: 8, BuildBytes: 1 << 20, IdleDelay: 100 * time.Millisecond, PersistBytes: 1500, MergeRows: 1000, MergeBytes: 1 << 20, ScrubInterval: time.Hour},
			}}
			configure(&config)
			return worker.Start(t.Context(), config)
		},
	})
	cluster.AddWorkers(planWorkerCount)
	return &planCluster{Cluster: cluster, name: name}
}

// writeRecords divides lines, which are CSV without the header, among the workers.
func (c *planCluster) writeRecords(t *testing.T, header string, lines []string) {
	const batchCount = planWorkerCount * batchesPerWorker
	for index := range batchCount {
		body := header + strings.Join(lines[index*len(lines)/batchCount:(index+1)*len(lines)/batchCount], "")
		_, err := c.Workers[index%planWorkerCount].WriteBatch(t.Context(), &worker.BatchRequest{
			Table: "requests", Identity: worker.Identity{Key: fmt.Sprint("batch", index)}, Format: logformat.CSV, Body: strings.NewReader(body), BodyBytes: int64(len(body)),
		})
		require.NoError(t, err)
	}
}

func (c *planCluster) waitForDayFiles(t *testing.T) {
	const copyCount = 2
	require.Eventually(t, func() bool {
		dayFileCount := 0
		for _, node := range c.Workers {
			dayFileCount += node.GetStoreStats().DayFileCount
		}
		return dayFileCount >= copyCount*planWorkerCount
	}, clustertest.ConvergenceTimeout, clustertest.PollInterval)
}

func (c *planCluster) execute(t *testing.T, text string) (*coordinator.Result, error) {
	statement, err := sql.Parse(text)
	if err != nil {
		return nil, err
	}
	return c.Coordinators[0].Execute(t.Context(), &coordinator.Request{Statement: statement, SQL: text, Role: auth.Admin, NoCache: true, Timeout: planTimeout})
}

// export returns the cells of the CSV file of a statement.
func (c *planCluster) export(t *testing.T, text string) ([][]string, error) {
	bound, err := c.Workers[0].GetExporter().Bind(t.Context(), exporter.Statement{SQL: text, Timeout: planTimeout})
	if err != nil {
		return nil, err
	}
	var file bytes.Buffer
	if _, err := bound.Write(t.Context(), &file, "csv", true); err != nil {
		return nil, err
	}
	return parseCSV(t, &file), nil
}

// formatAsPostgres returns the cells of result in the text format of PostgreSQL's protocol, as formatCell does.
func formatAsPostgres(result *coordinator.Result) [][]string {
	rows := make([][]string, len(result.Rows))
	for index, row := range result.Rows {
		for column, cell := range row {
			var text []byte
			if cell.Valid {
				text = fmt.Append([]byte{}, result.Columns[column].Type.FormatInZone(cell.Key, time.UTC))
			}
			rows[index] = append(rows[index], formatCell(text))
		}
	}
	return rows
}

func formatCell(text []byte) string { return formatRow([][]byte{text}) }

// formatAsExport returns the cells that an export of result has.
func formatAsExport(t *testing.T, result *coordinator.Result) [][]string {
	var columns []tablefile.Column
	for _, column := range result.Columns {
		columns = append(columns, tablefile.Column{Name: column.Name, Type: column.Type})
	}
	var file bytes.Buffer
	writer := tablefile.NewCSVWriter(&file, columns, true)
	require.NoError(t, writer.WriteRows(result.Rows))
	require.NoError(t, writer.Close())
	return parseCSV(t, &file)
}

// parseCSV omits the header. It also omits a row whose only cell is NULL, which is an empty line.
func parseCSV(t *testing.T, file *bytes.Buffer) [][]string {
	rows, err := csv.NewReader(file).ReadAll()
	require.NoError(t, err)
	return rows[1:]
}
