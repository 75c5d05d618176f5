package coordinator

import (
	"cmp"
	"context"
	"math"
	"slices"

	"github.com/shardstat/shardstat/internal/base/cpu"
	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/service"
	"github.com/shardstat/shardstat/internal/catalog/state"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/query/dispatch"
	"github.com/shardstat/shardstat/internal/query/sql"
	"github.com/shardstat/shardstat/internal/server/auth"
)

// snapshotCatalog is the sql.Catalog of one SELECT. It is not safe for concurrent use.
type snapshotCatalog struct {
	service *service.Service
	// restriction is that of the token or, for an unrestricted token, that of the receipt which the statement repeats.
	restriction auth.Restriction
	// current applies the token's own restriction, whose grants must still be valid even if the snapshot is old.
	current currentCatalog
	// snapshot has the ID 0 if the statement names neither a relation nor a snapshot. isNew states that it was taken for the statement.
	snapshot catalog.Snapshot
	isNew    bool
	// tables is in the order of their first use.
	tables []*queriedTable
	views  []*schema.View
}

// queriedTable is one table of a statement.
type queriedTable struct {
	sql.Table
	// view keeps the snapshot's data from expiring.
	view *service.View
	// includesRestorable is set if view is the result of IncludeRestorable or RestrictView.
	includesRestorable bool
	// minColumnCount first columns include those of the row condition, which may be newer than the snapshot.
	minColumnCount int
	// replicas is the manifest of view, with the last result of fetchReplicas.
	replicas      *dispatch.SharedManifest
	fetchReplicas func(context.Context) (*snapshot.Manifest, error)
}

// open takes a snapshot, or finds the one with the given ID unless that is 0, and resolves firstName unless that is empty.
func (c *snapshotCatalog) open(ctx context.Context, id snapshot.ID, firstName string) (err error) {
	if c.isNew = id == 0; c.isNew && firstName == "" {
		return nil
	}
	if grant, err := c.restriction.FindGrant(firstName); err != nil && firstName != "" {
		return err
	} else if c.isNew && !c.service.MayBeSQLView(firstName) {
		view, err := c.service.AcquireView(ctx, firstName, 0) // It takes another snapshot if retention has overtaken the first.
		if err == nil {
			c.snapshot = view.Snapshot
			_, err = c.addTable(ctx, view, grant)
		}
		if errcode.Get(err) != errcode.NotFound {
			return err
		}
	}
	if c.snapshot, err = c.service.GetSnapshot(ctx, id); err == nil && firstName != "" {
		_, _, err = c.FindRelation(ctx, firstName)
	}
	return err
}

// FindRelation implements sql.Catalog.
func (c *snapshotCatalog) FindRelation(ctx context.Context, name string) (*sql.Table, *schema.View, error) {
	if table := c.findTable(func(table *schema.Table) bool { return table.Name == name }); table != nil {
		return &table.Table, nil, nil
	}
	if index := slices.IndexFunc(c.views, func(view *schema.View) bool { return view.Name == name }); index >= 0 {
		return nil, c.views[index], nil
	}
	ctx, resume := cpu.Suspend(ctx)
	defer resume()
	grant, err := c.restriction.FindGrant(name)
	if err == nil && !c.isNew {
		err = c.current.checkGrant(ctx, name)
	}
	if err != nil {
		return nil, nil, err
	}
	relation, err := c.service.AcquireRelation(ctx, name, c.snapshot, c.isNew)
	if err != nil {
		return nil, nil, explainMissingTable(grant, err)
	} else if relation.SQLView == nil {
		table, err := c.addTable(ctx, relation.Table, grant)
		return table, nil, err
	} else if err := c.checkView(ctx, relation.SQLView); err != nil {
		return nil, nil, err
	}
	c.views = append(c.views, relation.SQLView)
	return nil, relation.SQLView, nil
}

// checkView lets the grant of a view apply to its earlier definitions too, since a view is changed by dropping and creating it.
// It reveals no further row, because each source of such a definition needs a grant of its own.
func (c *snapshotCatalog) checkView(ctx context.Context, view *schema.View) error {
	refusal := c.restriction.CheckTable(view.Describe())
	if refusal == nil || c.isNew {
		return refusal
	}
	if !c.current.restriction.IsRestricted() { // The restriction is that of a repeated receipt, whose token has passed this check.
		return nil
	}
	_, currentView, err := c.current.FindRelation(ctx, view.Name)
	if err == nil && currentView == nil {
		return refusal
	}
	return err
}

// findTable returns the first table that matches, or nil.
func (c *snapshotCatalog) findTable(matches func(*schema.Table) bool) *queriedTable {
	if index := slices.IndexFunc(c.tables, func(table *queriedTable) bool { return matches(table.Schema) }); index >= 0 {
		return c.tables[index]
	}
	return nil
}

func (c *snapshotCatalog) getTable(id schema.TableID) *queriedTable {
	return c.findTable(func(table *schema.Table) bool { return table.ID == id })
}

// addTable is the only way for a table to reach a statement's plans. It releases view after an error.
func (c *snapshotCatalog) addTable(ctx context.Context, view *service.View, grant *auth.TableGrant) (_ *sql.Table, err error) {
	table := &queriedTable{view: view}
	table.fetchReplicas = func(ctx context.Context) (*snapshot.Manifest, error) { return c.refreshManifest(ctx, table) }
	if table.RowCondition, err = applyGrant(ctx, grant, view.Table.Schema); err != nil {
		view.Release()
		return nil, err
	}
	for index, column := range view.Table.Schema.Columns {
		if grant != nil && slices.Contains(grant.Columns, column.ID) {
			table.minColumnCount = index + 1
		}
	}
	table.setView(view.View)
	table.setColumnCount(view.ColumnCount)
	c.tables = append(c.tables, table)
	return &table.Table, nil
}

func (c *snapshotCatalog) refreshManifest(ctx context.Context, table *queriedTable) (*snapshot.Manifest, error) {
	view, err := c.service.AcquireView(ctx, table.Schema.Name, c.snapshot.ID)
	if err != nil {
		return nil, err
	}
	defer view.Release()
	if view.Table.Schema.ID != table.Schema.ID {
		return nil, errcode.New(errcode.NotFound, "table %q was dropped", table.Schema.Name)
	}
	if table.includesRestorable {
		return view.IncludeRestorable().Manifest, nil
	}
	return view.Manifest, nil
}

// listUsedGrants returns the grants of the tables and views that the statement has named.
func (c *snapshotCatalog) listUsedGrants() auth.Restriction {
	return slices.DeleteFunc(slices.Clone(c.restriction), func(grant auth.TableGrant) bool {
		return c.getTable(grant.ID) == nil && !slices.ContainsFunc(c.views, func(view *schema.View) bool { return view.Name == grant.Name })
	})
}

func (t *queriedTable) setView(view *state.View) {
	t.view.View, t.Retention, t.Manifest, t.IsPartial = view, getRetention(view), view.Manifest, view.IsPartial()
	t.replicas = dispatch.NewSharedManifest(view.Manifest, t.fetchReplicas)
}

// setColumnCount makes the statement see only the first columnCount columns.
func (t *queriedTable) setColumnCount(columnCount int) {
	truncated, columnCount := *t.view.Table.Schema, max(columnCount, t.minColumnCount)
	truncated.Columns = truncated.Columns[:columnCount:columnCount]
	t.Schema = &truncated
}

// getRetention omits a cutoff that hides no record, because a query without a filter can be answered from day files.
func getRetention(view *state.View) (retention sql.Retention) {
	if since := view.GetCompleteSince(); since != math.MinInt64 {
		retention.CompleteSince, retention.Remedy = &since, view.DescribeRemedy()
	}
	if cutoff := view.RetainedSince; cutoff != nil && slices.ContainsFunc(view.Manifest.Extents, func(extent *snapshot.Extent) bool { return extent.MinTime < *cutoff }) {
		retention.Cutoff = cutoff
	}
	return retention
}

// getRetainedSince returns the latest time before which the records of one of the tables have expired, or nil.
func (c *snapshotCatalog) getRetainedSince() (latest *int64) {
	for _, table := range c.tables {
		if since := table.view.RetainedSince; since != nil && (latest == nil || *since > *latest) {
			latest = since
		}
	}
	return latest
}

func (c *snapshotCatalog) isEmpty() bool { return len(c.tables)+len(c.views) == 0 }

func (c *snapshotCatalog) release() {
	for _, table := range c.tables {
		table.view.Release()
	}
}

// currentCatalog is the sql.Catalog of a statement that is only described. It takes no snapshot.
type currentCatalog struct {
	service     *service.Service
	restriction auth.Restriction
}

// FindRelation implements sql.Catalog.
func (c currentCatalog) FindRelation(ctx context.Context, name string) (*sql.Table, *schema.View, error) {
	ctx, resume := cpu.Suspend(ctx)
	defer resume()
	grant, err := c.restriction.FindGrant(name)
	if err != nil {
		return nil, nil, err
	}
	table, err := c.service.GetTable(ctx, name)
	if err == nil {
		condition, err := applyGrant(ctx, grant, table.Schema)
		return &sql.Table{Schema: table.Schema, RowCondition: condition}, nil, err
	} else if code := errcode.Get(err); code != errcode.NotFound && code != errcode.InvalidInput {
		return nil, nil, err
	}
	views, err := c.service.ListSQLViews(ctx)
	if index := slices.IndexFunc(views, func(view *schema.View) bool { return view.Name == name }); index >= 0 {
		return nil, views[index], c.restriction.CheckTable(views[index].Describe())
	}
	return nil, nil, cmp.Or(err, explainMissingTable(grant, errcode.New(errcode.NotFound, "table %q does not exist", name)))
}

func (c *Coordinator) getCurrentCatalog(request *Request) currentCatalog {
	return currentCatalog{c.catalog, request.User.Restriction}
}

// OpenCatalog returns the tables and the views as statement, which may be nil, would see them in the snapshot of request. It is valid until release is called.
func (c *Coordinator) OpenCatalog(ctx context.Context, request *Request, statement *sql.Select) (_ sql.Catalog, release func(), _ error) {
	if request.Snapshot == "" || statement == nil {
		return c.getCurrentCatalog(request), func() {}, nil
	}
	ctx, resume := cpu.Suspend(ctx)
	defer resume()
	execution, err := c.startSelect(ctx, request, statement)
	if err != nil {
		return nil, nil, err
	}
	return execution.catalog, execution.release, nil
}
