package coordinator

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/model/calendar"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/sql"
	"github.com/shardstat/shardstat/internal/server/auth"
)

const (
	// Version 2 adds System, TableColumnCount and LiteralTimeZone, without which a replay can give another answer.
	minReceiptVersion, receiptVersion = 1, 2
	// maxReceiptRowBytes limits the rows in a receipt, which crosses the leader's link once per follower.
	maxReceiptRowBytes = 1024
	// minReceiptTimeout applies even beyond the statement's deadline, which the byte count of a finished plan can outlast.
	minReceiptTimeout = 750 * time.Millisecond
)

// storedReceipt is a client.Receipt in the catalog. Times are Unix microseconds.
type storedReceipt struct {
	Version       int             `cbor:"1,keyasint"`
	CreatedAt     int64           `cbor:"2,keyasint"`
	SQL           string          `cbor:"3,keyasint"`
	Parameters    []sql.Parameter `cbor:"4,keyasint,omitempty"`
	TimeZone      string          `cbor:"5,keyasint"`
	Window        *plan.Window    `cbor:"6,keyasint,omitempty"`
	Snapshot      string          `cbor:"7,keyasint"`
	ColumnNames   []string        `cbor:"8,keyasint"`
	ColumnTypes   []string        `cbor:"9,keyasint"`
	Rows          [][]*string     `cbor:"10,keyasint"`
	RowCount      int             `cbor:"11,keyasint"`
	AnswerDigest  string          `cbor:"12,keyasint"`
	NetworkBytes  uint64          `cbor:"13,keyasint"`
	RetainedSince *int64          `cbor:"14,keyasint,omitempty"`
	System        *systemState    `cbor:"16,keyasint,omitempty"`
	// TableColumnCount is the number of the table's columns that the statement saw. It is 0 before release 0.3.0.
	TableColumnCount int    `cbor:"17,keyasint,omitempty"`
	LiteralTimeZone  string `cbor:"18,keyasint,omitempty"`
	// Table is 0 before release 0.4.0. A purge of the table reads it, with SQL and Snapshot, and removes Rows (see state.Erasure).
	Table schema.TableID `cbor:"110,keyasint,omitempty"`
	// JoinedTables are the other tables that the statement read, with the columns that they had in the snapshot.
	JoinedTables []schema.TableID `cbor:"160,keyasint,omitempty"`
	// Grants are those of a restricted token that the statement has depended on. They decide who may read the receipt, and apply to its repetition.
	Grants auth.Restriction `cbor:"290,keyasint,omitempty"`
}

// loadLiteralZone returns nil if the statement's literals were read in TimeZone.
func (r *storedReceipt) loadLiteralZone() (*calendar.Zone, error) {
	if r.LiteralTimeZone == "" {
		return nil, nil
	}
	zone, err := calendar.LoadZone(r.LiteralTimeZone)
	return &zone, err
}

// storeReceipt returns the receipt's ID once it is durable.
func (c *Coordinator) storeReceipt(ctx context.Context, execution *selectExecution, result *Result) (string, error) {
	request, response := execution.request, result.FormatResponse()
	receipt := storedReceipt{
		Version: receiptVersion, CreatedAt: c.catalog.GetTime().UnixMicro(),
		SQL: request.SQL, Parameters: request.Parameters, TimeZone: request.Zone.String(),
		Window: result.Window, RetainedSince: result.RetainedSince, Snapshot: response.Snapshot,
		Rows: truncateRows(response.Rows), RowCount: len(response.Rows), AnswerDigest: client.ComputeAnswerDigest(response.Rows),
		NetworkBytes: result.Stats.NetworkBytes, System: execution.system.getUsedState(), Grants: execution.catalog.listUsedGrants(),
	}
	if receipt.System != nil && receipt.System.Tables != nil {
		receipt.Grants = execution.catalog.restriction
	}
	for index, table := range execution.catalog.tables {
		if index == 0 {
			receipt.Table, receipt.TableColumnCount = table.Schema.ID, len(table.Schema.Columns)
		} else {
			receipt.JoinedTables = append(receipt.JoinedTables, table.Schema.ID)
		}
	}
	if zone := execution.environment.LiteralZone; zone != nil {
		receipt.LiteralTimeZone = zone.String()
	}
	for _, column := range response.Columns {
		receipt.ColumnNames, receipt.ColumnTypes = append(receipt.ColumnNames, column.Name), append(receipt.ColumnTypes, column.Type)
	}
	ctx, cancel := newReceiptContext(ctx)
	defer cancel()
	id, err := c.catalog.StoreReceipt(ctx, wire.Marshal(&receipt))
	if err != nil {
		return "", fmt.Errorf("store the query's receipt: %w", err)
	}
	return id, nil
}

// newReceiptContext extends the deadline of ctx to at least minReceiptTimeout from now. Canceling ctx before its deadline still cancels the result.
func newReceiptContext(ctx context.Context) (context.Context, context.CancelFunc) {
	isCanceled := func() bool { return errors.Is(ctx.Err(), context.Canceled) }
	if deadline, hasDeadline := ctx.Deadline(); !hasDeadline || time.Until(deadline) >= minReceiptTimeout || isCanceled() {
		return ctx, func() {}
	}
	extended, cancel := context.WithTimeout(context.WithoutCancel(ctx), minReceiptTimeout)
	stop := context.AfterFunc(ctx, func() {
		if isCanceled() {
			cancel()
		}
	})
	return extended, func() { stop(); cancel() }
}

// truncateRows returns the longest prefix of rows that fits maxReceiptRowBytes.
func truncateRows(rows [][]*string) [][]*string {
	byteCount := 0
	for index, row := range rows {
		for _, text := range row {
			if byteCount += 2; text != nil {
				byteCount += len(*text)
			}
		}
		if byteCount > maxReceiptRowBytes {
			return rows[:index]
		}
	}
	return rows
}

// listRequiredGrants returns stored.Grants, with the current ID of each view that restriction allows; see checkView.
func (c *Coordinator) listRequiredGrants(ctx context.Context, stored *storedReceipt, restriction auth.Restriction) (auth.Restriction, error) {
	// A statement that has read the system relations has all grants of its token, so Table and JoinedTables do not identify the views.
	if !restriction.IsRestricted() || stored.System != nil && stored.System.Tables != nil {
		return stored.Grants, nil
	}
	grants := slices.Clone(stored.Grants)
	for index, grant := range grants {
		if grant.ID == stored.Table || slices.Contains(stored.JoinedTables, grant.ID) {
			continue
		}
		_, view, err := currentCatalog{c.catalog, restriction}.FindRelation(ctx, grant.Name)
		if err == nil && view != nil {
			grants[index].ID = view.ID
		} else if err != nil && errcode.Get(err) != errcode.Forbidden {
			return nil, err
		}
	}
	return grants, nil
}

// readReceipt treats a receipt as missing unless the holder of restriction could have run its statement with the same result.
func (c *Coordinator) readReceipt(ctx context.Context, id string, restriction auth.Restriction) (*storedReceipt, error) {
	encoded, err := c.catalog.GetReceipt(ctx, id)
	if err != nil {
		return nil, err
	}
	var stored storedReceipt
	if err := wire.Unmarshal(encoded, &stored); err != nil {
		return nil, fmt.Errorf("receipt %s: %w", id, err)
	}
	requiredGrants, err := c.listRequiredGrants(ctx, &stored, restriction)
	if err != nil {
		return nil, err
	}
	if !restriction.Includes(requiredGrants) {
		return nil, errcode.New(errcode.NotFound, "receipt %q does not exist", id)
	}
	for _, grant := range stored.Grants {
		if err := (currentCatalog{c.catalog, restriction}).checkGrant(ctx, grant.Name); err != nil {
			return nil, err
		}
	}
	if stored.Version < minReceiptVersion || stored.Version > receiptVersion {
		return nil, errcode.New(errcode.Unsupported, "receipt %s has version %d; this release reads versions %d to %d",
			id, stored.Version, minReceiptVersion, receiptVersion)
	}
	return &stored, nil
}

// GetReceipt returns the stored record of a query, as the holder of restriction may see it.
func (c *Coordinator) GetReceipt(ctx context.Context, id string, restriction auth.Restriction) (*client.Receipt, error) {
	stored, err := c.readReceipt(ctx, id, restriction)
	if err != nil {
		return nil, err
	}
	receipt := &client.Receipt{
		ID: id, CreatedAt: time.UnixMicro(stored.CreatedAt).UTC(),
		SQL: stored.SQL, TimeZone: stored.TimeZone, TimeBounds: formatWindow(stored.Window), Snapshot: stored.Snapshot,
		Rows: stored.Rows, RowCount: stored.RowCount, AnswerDigest: stored.AnswerDigest,
		RetainedSince: maybeFormatTime(stored.RetainedSince), LiteralTimeZone: stored.LiteralTimeZone,
	}
	if !restriction.HidesRows() {
		receipt.NetworkBytes = stored.NetworkBytes
	}
	for _, grant := range stored.Grants {
		if grant.Condition != "" {
			receipt.RowConditions = append(receipt.RowConditions, client.TableGrant{Table: grant.Name, Where: grant.Condition})
		}
	}
	if receipt.Rows == nil {
		receipt.Rows = [][]*string{} // A purge has removed the field, and clients expect an array.
	}
	for index, name := range stored.ColumnNames {
		receipt.Columns = append(receipt.Columns, client.Column{Name: name, Type: stored.ColumnTypes[index]})
	}
	if len(stored.Parameters) > 0 {
		receipt.Parameters, err = json.Marshal(stored.Parameters)
	}
	return receipt, err
}

// parseTableName returns the name of the table that the statement of a receipt reads, or "".
func parseTableName(text string) string {
	statement, _ := sql.Parse(text)
	if query, isSelect := statement.(*sql.Select); isSelect {
		return query.GetTableName()
	}
	return ""
}
