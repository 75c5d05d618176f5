package catalog

import (
	"context"
	"sync"

	"github.com/shardstat/shardstat/internal/base/panics"
	"github.com/shardstat/shardstat/internal/catalog/consensus/logposition"
	"github.com/shardstat/shardstat/internal/catalog/leader"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/rpc"
)

// Client is a worker's access to the catalog. It is safe for concurrent use.
// Every call retries until its context ends, and then fails with errcode.CatalogUnavailable.
type Client struct {
	// OnUnreachable, if set before Register, is called whenever the leader defers the registration: it
	// fails to call the worker back, the process that has replaced this worker is up, or another worker has seen commits that it lacks.
	OnUnreachable func(error)
	// OnGeneration, if set before Register, is called before the worker uses a registration with a recovered catalog.
	OnGeneration func(leader.Generation)
	// OnCoordinators, if set before Register, stores a list of the coordinators. The leader repeats it after an error. Calls do not overlap.
	OnCoordinators func(*CoordinatorList) error

	leader  *leader.Client
	tracker coordinatorTracker
	// joinDigest is the logposition.ComputeAddressDigest of the coordinators of NewClient.
	joinDigest uint64

	mu sync.Mutex
	// Every element of tables was current at a schema revision >= schemaRevision.
	tables         map[string]*Table
	schemaRevision Revision
}

// NewClient returns a client of the catalog that coordinators, at least one, belong to.
func NewClient(transport rpc.Transport, coordinators []rpc.Peer) *Client {
	client := &Client{leader: leader.NewClient(transport, coordinators), tables: map[string]*Table{}}
	client.joinDigest = logposition.ComputeAddressDigest(coordinators)
	client.leader.OnObservation = client.tracker.contact.recordObservation
	client.leader.GetObservation = client.GetObservation
	return client
}

// GetLeaderClient returns the client that follows the leader, for the procedures of other packages.
func (c *Client) GetLeaderClient() *leader.Client { return c.leader }

// GetTable returns a table from a cache that may be stale. The catalog refuses a batch with a stale
// Group.Definition. Call FetchTable and retry after that, and if a batch does not fit the table.
func (c *Client) GetTable(ctx context.Context, name string) (*Table, error) {
	table := panics.CallLocked(&c.mu, func() *Table { return c.tables[name] })
	if table != nil {
		return table, nil
	}
	return c.FetchTable(ctx, name)
}

// FetchTable returns the current definition of a table, or errcode.NotFound.
func (c *Client) FetchTable(ctx context.Context, name string) (*Table, error) {
	if err := CheckName("table", name); err != nil {
		return nil, err
	}
	list, err := ListTablesProcedure.Call(ctx, c.leader, &ListTablesRequest{Name: name})
	if err != nil {
		return nil, err
	}
	c.observeSchemaRevision(list.SchemaRevision)
	c.mu.Lock()
	defer c.mu.Unlock()
	if list.SchemaRevision == c.schemaRevision {
		c.tables[name] = list.Tables[0]
	}
	return list.Tables[0], nil
}

func (c *Client) observeSchemaRevision(revision Revision) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if revision > c.schemaRevision {
		c.schemaRevision = revision
		clear(c.tables)
	}
}

// ListTables returns every table, sorted by name.
func (c *Client) ListTables(ctx context.Context) ([]*Table, error) {
	list, err := ListTablesProcedure.Call(ctx, c.leader, &ListTablesRequest{})
	if err != nil {
		return nil, err
	}
	return list.Tables, nil
}

// CreateTable creates a table. With ifNotExists, it returns an existing table instead of errcode.Conflict.
func (c *Client) CreateTable(ctx context.Context, name string, columns []schema.Column, ifNotExists bool) (*Table, error) {
	request := &CreateTableRequest{RequestID: NewRequestID(), Name: name, Columns: columns, IfNotExists: ifNotExists}
	return CreateTableProcedure.Call(ctx, c.leader, request)
}

// ListLoads returns the loads of table that filter selects, sorted by ID. It is linearizable.
func (c *Client) ListLoads(ctx context.Context, table string, filter LoadFilter) ([]Load, error) {
	loads, err := ListLoadsProcedure.Call(ctx, c.leader, &ListLoadsRequest{Table: table, Filter: filter})
	if err != nil {
		return nil, err
	}
	return *loads, nil
}
