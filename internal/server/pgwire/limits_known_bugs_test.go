package pgwire

import (
	"encoding/binary"
	"fmt"
	"runtime"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgtype"
	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/memory"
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
