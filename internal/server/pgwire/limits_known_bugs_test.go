package pgwire

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/jackc/pgx/v5/pgtype"
	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/query/sql"
	"github.com/shardstat/shardstat/internal/tools/knownbug"
)

func TestBinaryNumericArrayStaysWithinItsReservation(t *testing.T) {
	const elementCount, scale = 200, 16_383
	// The header has the dimension count, the NULL flag, the element type, the length and the lower bound.
	data, err := binary.Append(nil, binary.BigEndian, []int32{1, 0, pgtype.NumericOID, elementCount, 1})
	require.NoError(t, err)
	for range elementCount {
		// Each element is a zero of 8 bytes: the digit count, the weight, the sign and the scale.
		data, err = binary.Append(binary.BigEndian.AppendUint32(data, 8), binary.BigEndian, []int16{0, 0, 0, scale})
		require.NoError(t, err)
	}
	types := pgtype.NewMap()
	reservedBytes := estimateParameterMemory(types, pgtype.NumericArrayOID, pgtype.BinaryFormatCode, data)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	_, _ = decodeParameter(types, pgtype.NumericArrayOID, pgtype.BinaryFormatCode, data) // A refusal of the scale is correct.
	runtime.ReadMemStats(&after)
	if allocatedBytes := int64(after.TotalAlloc - before.TotalAlloc); allocatedBytes > 10*reservedBytes {
		err = fmt.Errorf("the parameter exceeds its reservation: %d bytes allocated, %d reserved", allocatedBytes, reservedBytes)
	}
	require.NoError(t, err)
}

func TestOpenTransactionKeepsItsReservation(t *testing.T) {
	for name, statements := range map[string]string{
		"deferred INSERT": "INSERT INTO t (size) VALUES " + strings.Repeat("(1+1+1), ", 5000) + "(1)",
		"savepoint":       "SET application_name = '" + strings.Repeat("x", 50_000) + "'; SAVEPOINT a; SET application_name = ''",
	} {
		t.Run(name, func(t *testing.T) {
			budget := memory.NewBudget(1 << 30)
			connection := startServer(t, Config{Memory: budget}).connect(t, "").PgConn()
			require.NoError(t, connection.Exec(t.Context(), "BEGIN; "+statements).Close())
			// The session trims its reservation after a message, and so before its reply to the next one.
			require.NoError(t, connection.Exec(t.Context(), ";").Close())
			var err error
			if reservedBytes := budget.GetReservedBytes(memory.SQL); reservedBytes < int64(len(statements)/2) {
				err = fmt.Errorf("the transaction exceeds its reservation: %d bytes of SQL, %d reserved", len(statements), reservedBytes)
			}
			require.NoError(t, err)
		})
	}
}

// deadlineExecutor counts the calls of OpenCatalog, and those whose context has a deadline.
type deadlineExecutor struct {
	memoryExecutor
	callCount, deadlineCount atomic.Int64
}

func (e *deadlineExecutor) OpenCatalog(ctx context.Context, request Request, query *sql.Select) (sql.Catalog, func(), error) {
	e.callCount.Add(1)
	if _, hasDeadline := ctx.Deadline(); hasDeadline {
		e.deadlineCount.Add(1)
	}
	return e.memoryExecutor.OpenCatalog(ctx, request, query)
}

func TestDescribeHasTheStatementTimeout(t *testing.T) {
	executor := new(deadlineExecutor)
	server := startServer(t, Config{Authenticate: func(string) (Executor, error) { return executor, nil }})
	connection := server.connect(t, "").PgConn()
	require.NoError(t, connection.Exec(t.Context(), "SET statement_timeout = '10min'").Close())
	_, err := connection.Prepare(t.Context(), "", "SELECT count(*) FROM t WHERE url = $1", nil)
	require.NoError(t, err)
	require.Positive(t, executor.callCount.Load())
	if executor.deadlineCount.Load() < executor.callCount.Load() {
		err = errors.New("the description reads the catalog without a deadline")
	}
	knownbug.ExpectFailure(t, "without a deadline", err)
}
