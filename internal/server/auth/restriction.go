package auth

import (
	"errors"
	"slices"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/model/schema"
)

// TableGrant is the access of a restricted token to one table or view.
type TableGrant struct {
	// The grant applies only while Name and ID belong to the same table, so it never passes to a later one of that name.
	Name string         `json:"table" cbor:"1,keyasint"`
	ID   schema.TableID `json:"id" cbor:"2,keyasint"`
	// Condition is the SQL expression that the visible rows satisfy, or empty if all rows are visible.
	Condition string `json:"where,omitempty" cbor:"3,keyasint,omitempty"`
	// Columns are the ascending IDs of the columns that Condition read when the token was created.
	Columns []schema.ColumnID `json:"columns,omitempty" cbor:"4,keyasint,omitempty"`
}

// Equal reports whether both grants give the same access.
func (g TableGrant) Equal(other TableGrant) bool {
	return g.Name == other.Name && g.ID == other.ID && g.Condition == other.Condition && slices.Equal(g.Columns, other.Columns)
}

// CheckID returns errcode.Forbidden unless id, that of the table or view with the grant's name, is the granted one.
func (g TableGrant) CheckID(id schema.TableID) error {
	if id != g.ID {
		return g.NewInvalidError("that name belongs to another table")
	}
	return nil
}

// NewInvalidError returns the refusal of a grant that has become invalid because of cause.
func (g TableGrant) NewInvalidError(cause string) error {
	return errcode.New(errcode.Forbidden, "the token's access to %q is not valid, because %s; create a new token", g.Name, cause)
}

// Restriction lists all that a token may access, with distinct names. An empty Restriction allows everything.
type Restriction []TableGrant

// IsRestricted reports whether r denies anything.
func (r Restriction) IsRestricted() bool { return len(r) > 0 }

// HidesRows reports whether a table has a condition. The holder must then get nothing that depends on a table's other rows.
func (r Restriction) HidesRows() bool {
	return slices.ContainsFunc(r, func(grant TableGrant) bool { return grant.Condition != "" })
}

// FindGrant returns the grant with the given name, or nil if r allows everything. Its error does not reveal whether that table exists.
func (r Restriction) FindGrant(name string) (*TableGrant, error) {
	if index := slices.IndexFunc(r, func(grant TableGrant) bool { return grant.Name == name }); index >= 0 {
		return &r[index], nil
	} else if r.IsRestricted() {
		return nil, errcode.New(errcode.Forbidden, "the token has no access to table %q", name)
	}
	return nil, nil
}

// CheckTable returns errcode.Forbidden unless r allows the table or view.
func (r Restriction) CheckTable(table *schema.Table) error {
	grant, err := r.FindGrant(table.Name)
	if grant == nil {
		return err
	}
	return grant.CheckID(table.ID)
}

// Includes reports whether the holder of r may see all that the holder of other has seen.
func (r Restriction) Includes(other Restriction) bool {
	isMissing := func(grant TableGrant) bool { return !slices.ContainsFunc(r, grant.Equal) }
	return !r.IsRestricted() || other.IsRestricted() && !slices.ContainsFunc(other, isMissing)
}

// RedactError returns the error of a plan as the holder of r may see it. The workers' messages name shards, and count
// the records and bytes of whole extents, so only the errors of expressions pass: those concern a record that the plan selects.
func (r Restriction) RedactError(err error) error {
	if code := errcode.Get(err); err == nil || code == errcode.InvalidInput || !r.HidesRows() {
		return err
	}
	return &redactedError{cause: err}
}

// RedactNodeError returns any error of a request as the holder of r may see it. It keeps the details of the request's
// own faults, and hides those of the node's state, such as the memory that the results of other tokens hold.
// The time from which a table is complete can be that of a hidden record, so errcode.Expired is no such fault.
func (r Restriction) RedactNodeError(err error) error {
	_, isMemoryLimit := errors.AsType[*memory.LimitError](err)
	requestFaults := []errcode.Code{
		errcode.SyntaxError, errcode.Unsupported, errcode.Unauthenticated, errcode.Forbidden,
		errcode.NotFound, errcode.Conflict, errcode.TooLarge, errcode.Aborted,
	}
	if !isMemoryLimit && slices.Contains(requestFaults, errcode.Get(err)) {
		return err
	}
	if _, isRedacted := errors.AsType[*redactedError](err); isRedacted {
		return err
	}
	return r.RedactError(err)
}

// redactedError has the code of its cause, and a message that depends only on that code.
type redactedError struct{ cause error }

func (e *redactedError) Error() string {
	switch code := errcode.Get(e.cause).GetPublicCode(); code {
	case errcode.TooLarge:
		return "the query exceeds a limit on records, groups or memory: narrow the filter, add a LIMIT, or use shardstat export"
	case errcode.Expired:
		return "the query reads a period that has expired: add a later bound on the time to WHERE, or use a later snapshot"
	default:
		return "the query has failed with " + string(code) + "; a token with a row condition gets no details"
	}
}

func (e *redactedError) Unwrap() error { return e.cause }

// RevealError undoes RedactError, for the operator's log.
func RevealError(err error) error {
	if redacted, found := errors.AsType[*redactedError](err); found {
		return redacted.cause
	}
	return err
}
