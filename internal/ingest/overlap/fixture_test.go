package overlap

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/ingest/logformat"
	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/tools/localcluster"
	"github.com/shardstat/shardstat/internal/tools/localcluster/clustertest"
)

const (
	testSource  = "edge"
	testColumns = "ts timestamptz, object_id text, response_bytes bigint, customer text"
)

// request is one line of a CSV file. The table stores neither address nor requestID.
type request struct {
	second    int
	objectID  string
	size      string
	host      string
	address   string
	requestID string
}

// generateRequests returns the requests of one machine, at perSecond. Its addresses differ from those of other machines, but most of its rows do not.
func generateRequests(machine uint64, seconds, perSecond int) (requests []request) {
	random := rand.New(rand.NewPCG(machine, 0))
	objects := rand.NewZipf(random, 1.5, 1, 1000)
	for index := range seconds * perSecond {
		object := objects.Uint64()
		requests = append(requests, request{
			second: index / perSecond, objectID: fmt.Sprint("/", object), size: fmt.Sprint(7 * object), host: "example.com",
			address: fmt.Sprint(machine, ".", index),
		})
	}
	return requests
}

func editRequests(requests []request, edit func(*request)) []request {
	edited := slices.Clone(requests)
	for index := range edited {
		edit(&edited[index])
	}
	return edited
}

func maskRequests(requests []request) []request {
	return editRequests(requests, func(r *request) { r.address, r.requestID = "masked", "" })
}

// loadKind is how a test stores a file.
type loadKind int

const (
	manualLoad loadKind = iota
	followedLoad
	// earlierLoad has neither a log nor hashes, as those of releases before 0.4.0.
	earlierLoad
)

// testFile is a file and the load that stores it.
type testFile struct {
	id       string
	requests []request
	kind     loadKind
	// log is the ID if it is empty.
	log string
	// storedCount is the number of requests that the load has already.
	storedCount  int
	isUnreadable bool
	// adjust, unless nil, changes the input of the comparison.
	adjust func(*Input)
}

// testTable is a table of a real cluster, and a minimal loader for it.
type testTable struct {
	t       testing.TB
	cluster *client.Client
	schema  *schema.Table
	// batchRows is the number of rows of a batch.
	batchRows int
	// readableFiles is not changed while loaders run concurrently.
	readableFiles map[string][]request
}

var tableCount atomic.Int64

func startCluster(t testing.TB) (*localcluster.Cluster, *client.Client) {
	cluster := clustertest.Start(t, localcluster.Config{CoordinatorCount: 1, WorkerCount: 3})
	return cluster, clustertest.NewClient(t, client.Config{}, cluster.ListCoordinators()...)
}

func createTable(t testing.TB, cluster *client.Client, columns string) *testTable {
	name := fmt.Sprint("t", tableCount.Add(1))
	_, err := cluster.Query(t.Context(), client.QueryRequest{SQL: fmt.Sprintf("CREATE TABLE %s (%s)", name, columns)})
	require.NoError(t, err)
	created, err := cluster.GetTable(t.Context(), name)
	require.NoError(t, err)
	table := &schema.Table{ID: schema.TableID(created.ID), Name: name}
	for _, column := range created.Columns {
		columnType, _ := value.FindType(column.Type)
		table.Columns = append(table.Columns, schema.Column{ID: schema.ColumnID(column.ID), Name: column.Name, Type: columnType, GeneratedAs: column.GeneratedAs})
	}
	return &testTable{t: t, cluster: cluster, schema: table.OmitGeneratedColumns(), batchRows: 70, readableFiles: map[string][]request{}}
}

// testStartTime is recent, so that a test can give its table a retention.
var testStartTime = time.Now().Add(-48 * time.Hour).Truncate(time.Hour)

// newScan parses requests as a CSV file. A negative second is a missing time.
func (table *testTable) newScan(requests []request, hasHashes bool) Scan {
	return func(_ context.Context, yield func(*batch.Batch) error) error {
		for chunk := range slices.Chunk(requests, table.batchRows) {
			text := []byte("ts,object_id,response_bytes,customer,address,RayID,timestamp\n")
			for _, r := range chunk {
				timeText := ""
				if r.second >= 0 {
					timeText = testStartTime.Add(time.Duration(r.second) * time.Second).Format(time.RFC3339)
				}
				text = fmt.Appendf(text, "%s,%s,%s,%s,%s,%s,%[1]s\n", timeText, r.objectID, r.size, r.host, r.address, r.requestID)
			}
			result, err := logformat.ParseBody(text, logformat.CSV, table.schema, logformat.Options{HashRecords: hasHashes, IgnoredFields: []string{"*"}})
			if err != nil {
				return err
			}
			if hasHashes {
				AttachHashes(result)
			}
			if err := yield(result.Batch); err != nil {
				return err
			}
		}
		return nil
	}
}

func (table *testTable) newInput(file testFile) Input {
	input := Input{
		Cluster: table.cluster, Table: table.schema, Scan: table.newScan(file.requests[file.storedCount:], true), IsPolled: file.kind == followedLoad,
		Load: client.Load{ID: file.id, Name: file.id, LoadAttributes: client.LoadAttributes{Source: testSource, Provenance: client.Provenance{
			Log: file.log, IsFollowed: file.kind == followedLoad, HasRequestIDs: file.requests[0].requestID != "",
		}}},
		GetLog: func(load client.Load) string {
			if load.Log == "" {
				return load.Name
			}
			return load.Log
		},
		Reread: func(_ context.Context, load client.Load) (Scan, error) {
			if requests := table.readableFiles[load.ID]; requests != nil {
				return table.newScan(requests, true), nil
			}
			return nil, nil
		},
	}
	if input.Load.Log == "" {
		input.Load.Log = file.id
	}
	if file.adjust != nil {
		file.adjust(&input)
	}
	return input
}

// writeBatches stores the rest of file, with offsets that count records, and calls onCommit after each batch.
func (table *testTable) writeBatches(ctx context.Context, file testFile, claim string, onCommit func(recordCount int) error) error {
	load, offset := table.newInput(file).Load, uint64(file.storedCount)
	if file.kind == earlierLoad {
		load.Name, load.Provenance = load.Log, client.Provenance{}
	}
	return table.newScan(file.requests[file.storedCount:], file.kind == manualLoad)(ctx, func(records *batch.Batch) error {
		attributes, endOffset := load.LoadAttributes, offset+uint64(records.RowCount)
		if endOffset < uint64(len(file.requests)) {
			attributes.State = client.LoadIncomplete
		}
		_, err := table.cluster.WriteBatch(ctx, client.BatchRequest{
			Table: table.schema.Name, ContentType: client.ContentTypeBatch, Body: batch.Encode(records), IsSpread: true,
			Load: &client.LoadRange{ID: file.id, Name: load.Name, StartOffset: offset, EndOffset: endOffset, Attributes: &attributes, Claim: claim},
		})
		if offset = endOffset; err != nil || onCommit == nil {
			return err
		}
		return onCommit(records.RowCount)
	})
}

func (table *testTable) runPass(ctx context.Context, guard *Guard, file testFile) (err error) {
	if file.kind != earlierLoad {
		if err := guard.Begin(ctx, table.newInput(file)); err != nil {
			return err
		}
		defer func() { guard.End(ctx, err) }()
	}
	return table.writeBatches(ctx, file, guard.GetClaim(), nil)
}

// storeFile returns the cause of each conflict by its load, which is nil if file has been stored.
func (table *testTable) storeFile(file testFile) (causeByLoad map[string]Cause) {
	err := table.runPass(table.t.Context(), new(Guard), file)
	if conflict, isConflict := errors.AsType[*ConflictError](err); isConflict {
		causeByLoad = map[string]Cause{}
		for _, each := range conflict.Conflicts {
			causeByLoad[each.Load.ID] = each.Cause
		}
		return causeByLoad
	}
	require.NoError(table.t, err)
	if !file.isUnreadable {
		table.readableFiles[file.id] = file.requests
	}
	return nil
}

func (table *testTable) getLoad(id string) client.Load {
	loads, err := table.cluster.ListLoads(table.t.Context(), table.schema.Name, id)
	require.NoError(table.t, err)
	if len(loads) == 0 || loads[0].ID != id {
		return client.Load{}
	}
	return loads[0]
}

// query runs a statement in which TABLE stands for the table's name.
func (table *testTable) query(statement string) *client.QueryResponse {
	response, err := table.cluster.Query(table.t.Context(), client.QueryRequest{SQL: strings.ReplaceAll(statement, " TABLE", " "+table.schema.Name)})
	require.NoError(table.t, err)
	return response
}

func (table *testTable) countRecords() int {
	count, err := strconv.Atoi(*table.query("SELECT count(*) FROM TABLE").Rows[0][0])
	require.NoError(table.t, err)
	return count
}
