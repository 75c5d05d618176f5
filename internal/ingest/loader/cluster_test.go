package loader

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/ingest/logformat"
	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/loadtag"
	"github.com/shardstat/shardstat/internal/model/schema"
)

var errKilled = errors.New("the loader was killed")

// fakeCluster has the catalog's compare-and-set on loads, and keeps the batches in memory.
type fakeCluster struct {
	mu         sync.Mutex
	tables     map[string]*fakeTable
	marks      map[string]string
	tableCount uint32
	// If writesUntilKill is positive, that write fails: after its commit if commitsBeforeKill, else before it.
	writesUntilKill   int
	commitsBeforeKill bool
}

type fakeTable struct {
	id             uint32
	columns        []schema.Column
	retractedLoads []client.Load
	// hiddenRejects is indexed by batch ID. rejectsByLoad holds those that a range has named.
	hiddenRejects map[string]*batch.Batch
	rejectsByLoad map[string][]*batch.Batch
	loads         map[string]client.Load
	batchesByLoad map[string][]*batch.Batch
	// earlyRequests are acknowledged, and wait for their load to reach them.
	earlyRequests []client.BatchRequest
}

func newFakeCluster() *fakeCluster {
	return &fakeCluster{tables: map[string]*fakeTable{}, marks: map[string]string{}}
}

func (c *fakeCluster) createTable(name string, columns []schema.Column) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.tables[name] == nil {
		c.tableCount++
		c.tables[name] = &fakeTable{
			id: c.tableCount, columns: columns, loads: map[string]client.Load{}, batchesByLoad: map[string][]*batch.Batch{},
			hiddenRejects: map[string]*batch.Batch{}, rejectsByLoad: map[string][]*batch.Batch{},
		}
	}
}

func (c *fakeCluster) Query(_ context.Context, query client.QueryRequest) (*client.QueryResponse, error) {
	for name, columns := range map[string][]schema.Column{"requests": logformat.AccessLogColumns, "requests_rejects": logformat.RejectsColumns} {
		if query.SQL == formatCreateTable(name, columns) {
			c.createTable(name, columns)
			return &client.QueryResponse{}, nil
		}
	}
	return nil, fmt.Errorf("unexpected statement %s", query.SQL)
}

func (c *fakeCluster) GetTable(_ context.Context, name string) (*client.Table, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.tables[name] == nil {
		return nil, &client.Error{Code: "not_found", Message: "no table " + name}
	}
	table := &client.Table{ID: c.tables[name].id, Name: name, Definition: fmt.Sprint(c.tables[name].columns)}
	for index, column := range c.tables[name].columns {
		table.Columns = append(table.Columns, client.Column{ID: uint16(index + 1), Name: column.Name, Type: column.Type.String()})
	}
	return table, nil
}

func (c *fakeCluster) selectLoads(table string, isSelected func(client.Load) bool) ([]client.Load, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.tables[table] == nil {
		return nil, &client.Error{Code: "not_found", Message: "no table " + table}
	}
	var loads []client.Load
	for _, id := range slices.Sorted(maps.Keys(c.tables[table].loads)) {
		if load := c.tables[table].loads[id]; isSelected(load) {
			loads = append(loads, load)
		}
	}
	return loads, nil
}

func (c *fakeCluster) ListLoads(_ context.Context, table, idPrefix string) ([]client.Load, error) {
	return c.selectLoads(table, func(load client.Load) bool { return strings.HasPrefix(load.ID, idPrefix) })
}

func (c *fakeCluster) FindLoads(_ context.Context, table string, tags []string) ([]client.Load, error) {
	return c.selectLoads(table, func(load client.Load) bool {
		return slices.ContainsFunc(tags, func(tag string) bool { return slices.Contains(load.Tags, tag) })
	})
}

// listOpenStates returns the states of the loads that are not complete.
func (c *fakeCluster) listOpenStates() (states []string) {
	loads, _ := c.selectLoads("requests", func(load client.Load) bool { return load.State != client.LoadComplete })
	for _, load := range loads {
		states = append(states, load.State)
	}
	return states
}

func (c *fakeCluster) WriteBatch(_ context.Context, request client.BatchRequest) (*client.BatchResponse, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.writesUntilKill--
	if c.writesUntilKill == 0 && !c.commitsBeforeKill {
		return nil, errKilled
	}
	response, err := c.commitBatch(request)
	if c.writesUntilKill == 0 {
		return nil, errKilled
	}
	return response, err
}

func (c *fakeCluster) commitBatch(request client.BatchRequest) (*client.BatchResponse, error) {
	rows, err := batch.Decode(request.Body)
	if err != nil {
		return nil, err
	}
	table, update := c.tables[request.Table], request.Load
	switch stored := table.loads[update.ID]; {
	case len(update.EndDigest) > 2048 || update.EndOffset < update.StartOffset:
		return nil, fmt.Errorf("invalid load range %+v", update)
	case update.RejectsOfTable != 0:
		id := fmt.Sprint(len(c.tables["requests"].hiddenRejects))
		c.tables["requests"].hiddenRejects[id] = rows
		return &client.BatchResponse{Batch: id}, nil
	case request.Definition != "" && request.Definition != fmt.Sprint(table.columns):
		return nil, &client.Error{Code: "conflict", Message: "the table has another definition"}
	case table.violatesConditions(update):
		return nil, &client.Error{Code: "conflict", Message: "the load was retracted, or another has one of the absent tags"}
	case update.EndOffset > update.StartOffset && stored.Offset == update.EndOffset && stored.Digest == update.EndDigest:
		return &client.BatchResponse{Duplicate: true}, nil
	case stored.Offset < update.StartOffset && update.Pipeline != 0:
		table.earlyRequests = append(table.earlyRequests, request)
		return &client.BatchResponse{}, nil
	case stored.Offset != update.StartOffset || !strings.HasPrefix(stored.Digest, update.StartDigest):
		return nil, &client.Error{Code: "conflict", Message: "the load has advanced"}
	default:
		stored.ID, stored.Name, stored.Offset, stored.Digest = update.ID, update.Name, update.EndOffset, update.EndDigest
		stored.Records += uint64(rows.RowCount)
		if update.Attributes != nil {
			stored.LoadAttributes = *update.Attributes
		} else if update.EndTags != nil {
			stored.Tags = loadtag.UpdateEndTags(stored.Tags, update.EndTags.KeptCount, update.EndTags.AddedTags)
		}
		if update.Rejects != "" {
			table.rejectsByLoad[update.ID] = append(table.rejectsByLoad[update.ID], table.hiddenRejects[update.Rejects])
		}
		if stored.State == client.LoadComplete && stored.Replaces != "" {
			table.retractLoad(stored.Replaces)
			stored.Replaces = ""
		}
		table.loads[update.ID], table.batchesByLoad[update.ID] = stored, append(table.batchesByLoad[update.ID], rows)
	}
	for _, early := range table.earlyRequests {
		if early.Load.Pipeline == update.Pipeline && early.Load.StartOffset == update.EndOffset {
			return c.commitBatch(early)
		}
	}
	return &client.BatchResponse{}, nil
}

func (t *fakeTable) violatesConditions(update *client.LoadRange) bool {
	if update.MaxReplacedOffset > 0 && t.loads[update.Attributes.Replaces].Offset > update.MaxReplacedOffset {
		return true
	}
	for id, load := range t.loads {
		if id != update.ID && load.Offset > 0 && slices.ContainsFunc(update.AbsentTags, func(tag string) bool { return slices.Contains(load.Tags, tag) }) {
			return true
		}
	}
	return slices.ContainsFunc(t.retractedLoads, func(load client.Load) bool { return load.ID == update.ID })
}

func (c *fakeCluster) retractLoad(id string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.tables["requests"].retractLoad(id)
}

func (t *fakeTable) retractLoad(id string) {
	t.retractedLoads = append(t.retractedLoads, t.loads[id])
	delete(t.loads, id)
	delete(t.batchesByLoad, id)
	delete(t.rejectsByLoad, id)
}

func (c *fakeCluster) ListRetractedLoads(_ context.Context, table, idPrefix string) ([]client.Load, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.tables[table] == nil {
		return nil, &client.Error{Code: "not_found", Message: "no table " + table}
	}
	return slices.DeleteFunc(slices.Clone(c.tables[table].retractedLoads), func(load client.Load) bool { return !strings.HasPrefix(load.ID, idPrefix) }), nil
}

func (c *fakeCluster) CreateFollowerMark(_ context.Context, followerID, mark string) (string, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.marks[followerID] == "" {
		c.marks[followerID] = mark
	}
	return c.marks[followerID], nil
}

func (c *fakeCluster) DeleteFollowerMark(_ context.Context, followerID, mark string) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.marks[followerID] == mark {
		delete(c.marks, followerID)
	}
	return nil
}

// listNumbers returns the sorted values of the third column: response_bytes, or a reject's line.
func (c *fakeCluster) listNumbers(table string) []int {
	c.mu.Lock()
	defer c.mu.Unlock()
	var numbers []int
	table, isRejects := strings.CutSuffix(table, "_rejects")
	if c.tables[table] != nil {
		batchesByLoad := c.tables[table].batchesByLoad
		if isRejects {
			batchesByLoad = c.tables[table].rejectsByLoad
		}
		for id, batches := range batchesByLoad {
			for _, rows := range batches {
				for row := 0; row < rows.RowCount && c.tables[table].loads[id].Replaces == ""; row++ {
					numbers = append(numbers, int(rows.FindVector(3).Numbers[row]))
				}
			}
		}
	}
	slices.Sort(numbers)
	return numbers
}

func (c *fakeCluster) newLoader(config Config) *Loader {
	config.Cluster, config.Table = c, "requests"
	return New(config)
}

// listRange returns the integers with start <= i < end.
func listRange(start, end int) []int {
	var numbers []int
	for number := start; number < end; number++ {
		numbers = append(numbers, number)
	}
	return numbers
}

// formatLog returns an access log whose sizes, which identify the records, are listRange(start, end).
func formatLog(start, end int) string {
	var log strings.Builder
	for size := start; size < end; size++ {
		fmt.Fprintf(&log, "192.0.2.1 - - [31/Jan/2024:%02d:%02d:%02d +0000] \"GET /a HTTP/1.1\" 200 %d\n", size/3600%24, size/60%60, size%60, size)
	}
	return log.String()
}

func appendFile(t require.TestingT, path, text string) {
	file, err := os.OpenFile(path, os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o600)
	require.NoError(t, err)
	_, err = file.WriteString(text)
	require.NoError(t, errors.Join(err, file.Close()))
}

func compressGzip(t require.TestingT, text string) string {
	var compressed bytes.Buffer
	writer := gzip.NewWriter(&compressed)
	_, err := writer.Write([]byte(text))
	require.NoError(t, errors.Join(err, writer.Close()))
	return compressed.String()
}

func compressZstd(t testing.TB, text string) string {
	encoder, err := zstd.NewWriter(nil)
	require.NoError(t, err)
	return string(encoder.EncodeAll([]byte(text), nil))
}
