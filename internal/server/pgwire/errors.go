package pgwire

import (
	"errors"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/query/sql"
)

// The SQLSTATEs of errors that arise in this package.
const (
	protocolViolation    = "08P01"
	featureNotSupported  = "0A000"
	invalidByteSequence  = "22021"
	invalidValue         = "22023"
	invalidBinaryValue   = "22P03"
	readOnlyTransaction  = "25006"
	inFailedTransaction  = "25P02"
	undefinedStatement   = "26000"
	invalidAuthorization = "28000"
	noActiveTransaction  = "25P01"
	invalidSavepoint     = "3B001"
	duplicatePortal      = "42P03"
	undefinedPortal      = "34000"
	undefinedObject      = "42704"
	duplicateStatement   = "42P05"
	tooManyConnections   = "53300"
	programLimitExceeded = "54000"
	adminShutdown        = "57P01"
)

var errShutdown = &stateError{adminShutdown, "the coordinator is shutting down"}

var errChangedColumns = &stateError{featureNotSupported, "cached plan must not change result type"}

// stateError is an error with its own SQLSTATE.
type stateError struct{ state, message string }

func newStateError(state, format string, arguments ...any) error {
	return &stateError{state: state, message: fmt.Sprintf(format, arguments...)}
}

func (e *stateError) Error() string { return e.message }

func getSQLState(err error) string {
	if stated, ok := errors.AsType[*stateError](err); ok {
		return stated.state
	}
	if errors.Is(err, sql.ErrUndefinedColumn) {
		return "42703"
	}
	if errors.Is(err, errcode.ErrUnknownOutcome) {
		return "40003" // statement_completion_unknown
	}
	switch errcode.Get(err) {
	case errcode.InvalidInput:
		return invalidValue
	case errcode.SyntaxError:
		return "42601"
	case errcode.Unsupported:
		return featureNotSupported
	case errcode.Unauthenticated:
		return "28P01" // invalid_password
	case errcode.Forbidden:
		return "42501" // insufficient_privilege
	case errcode.NotFound:
		return "42P01" // undefined_table
	case errcode.Conflict:
		return "42P07" // duplicate_table
	case errcode.Expired:
		return "72000" // snapshot_too_old
	case errcode.TooLarge:
		return programLimitExceeded
	case errcode.Overloaded:
		return "53000" // insufficient_resources
	case errcode.ShardUnavailable, errcode.CatalogUnavailable, errcode.DiskUnavailable, errcode.Unreachable:
		return "58000" // system_error
	case errcode.Canceled, errcode.Aborted, errcode.Timeout:
		return "57014" // query_canceled
	}
	return "XX000"
}

func newErrorResponse(severity string, err error) *pgproto3.ErrorResponse {
	// A zero byte would end the field.
	message := strings.ToValidUTF8(strings.ReplaceAll(err.Error(), "\x00", `\0`), "?")
	response := &pgproto3.ErrorResponse{
		Severity: severity, SeverityUnlocalized: severity, Code: getSQLState(err), Message: message,
		Position: int32(sql.GetErrorPosition(err)),
	}
	if errors.Is(err, errChangedColumns) {
		response.Routine = "RevalidateCachedQuery" // Drivers prepare the statement again only if the error names this routine of PostgreSQL.
	}
	return response
}
