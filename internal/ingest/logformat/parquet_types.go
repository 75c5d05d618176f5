package logformat

import (
	"bytes"
	"fmt"
	"math"
	"math/big"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/format"

	"github.com/shardstat/shardstat/internal/model/value"
)

// parquetFormatter appends a value as the text that CSV would have for it, so
// that every pair of a Parquet type and a column type converts as CSV does.
type parquetFormatter func(buffer []byte, source parquet.Value) []byte

func newParquetFormatter(fieldType parquet.Type) (parquetFormatter, error) {
	var logicalType format.LogicalTypeValue
	if annotation := fieldType.LogicalType(); annotation != nil {
		logicalType = annotation.Value
	}
	switch logical := logicalType.(type) {
	case nil, *format.StringType, *format.EnumType, *format.JsonType, *format.NullType:
		if fieldType.Kind() != parquet.FixedLenByteArray {
			return appendPhysicalValue, nil
		}
	case *format.IntType:
		if logical.IsSigned {
			return appendPhysicalValue, nil
		}
		return appendUnsignedValue, nil
	case *format.TimestampType:
		return newTimestampFormatter(logical), nil
	case *format.DateType:
		return func(buffer []byte, days parquet.Value) []byte {
			return time.Unix(int64(days.Int32())*secondsPerDay, 0).UTC().AppendFormat(buffer, time.DateTime)
		}, nil
	case *format.DecimalType:
		if logical.Scale >= 0 && logical.Scale <= 76 {
			return newDecimalFormatter(int(logical.Scale)), nil
		}
	case *format.UUIDType:
		return func(buffer []byte, uuid parquet.Value) []byte {
			raw := uuid.ByteArray()
			return fmt.Appendf(buffer, "%x-%x-%x-%x-%x", raw[:4], raw[4:6], raw[6:8], raw[8:10], raw[10:])
		}, nil
	}
	return nil, fmt.Errorf("has the unsupported Parquet type %s", fieldType)
}

func appendPhysicalValue(buffer []byte, source parquet.Value) []byte {
	switch source.Kind() {
	case parquet.Boolean:
		return strconv.AppendBool(buffer, source.Boolean())
	case parquet.Int32:
		return strconv.AppendInt(buffer, int64(source.Int32()), 10)
	case parquet.Int64:
		return strconv.AppendInt(buffer, source.Int64(), 10)
	case parquet.Int96:
		// The legacy timestamp of Spark and Impala: nanoseconds of the day, then the Julian day.
		const julianDayOfUnixEpoch = 2440588
		words := source.Int96()
		seconds, nanoseconds := (int64(words[2])-julianDayOfUnixEpoch)*secondsPerDay, int64(words[1])<<32|int64(words[0])
		return time.Unix(seconds, nanoseconds).UTC().AppendFormat(buffer, time.RFC3339Nano)
	case parquet.Float:
		return appendFloat(buffer, float64(source.Float()), 64)
	case parquet.Double:
		return appendFloat(buffer, source.Double(), 64)
	}
	return append(buffer, source.ByteArray()...)
}

// appendFloat writes an integer below 2^53, which is exact, without an exponent, so that it can fill a bigint.
func appendFloat(buffer []byte, number float64, bitSize int) []byte {
	if magnitude := math.Abs(number); magnitude >= 1e-4 && magnitude < 1<<53 {
		return strconv.AppendFloat(buffer, number, 'f', -1, bitSize)
	}
	return strconv.AppendFloat(buffer, number, 'g', -1, bitSize)
}

// newDigitRestorer returns the conversion of a formatted number for a column that keeps digits instead of a value, or nil if it needs none.
// A FLOAT gets its shortest digits, and a DECIMAL its scale. The formatters cannot depend on the column, since a record's hash covers their text.
func newDigitRestorer(fieldType parquet.Type, columnType value.Type) func(text []byte) []byte {
	if fieldType.Kind() == parquet.Float && (columnType == value.Numeric || columnType == value.Text || columnType == value.Varchar) {
		return func(text []byte) []byte {
			number, err := strconv.ParseFloat(string(text), 64)
			if err != nil {
				return text // It is the empty text of a NULL.
			}
			return appendFloat(nil, number, 32)
		}
	}
	annotation := fieldType.LogicalType()
	if annotation == nil || columnType != value.Numeric {
		return nil
	}
	decimal, isDecimal := annotation.Value.(*format.DecimalType)
	if !isDecimal || decimal.Scale == 0 {
		return nil
	}
	return func(text []byte) []byte {
		if len(text) == 0 {
			return text
		}
		integer, fraction, _ := bytes.Cut(text, []byte("."))
		return slices.Concat(integer, []byte("."), fraction, bytes.Repeat([]byte("0"), int(decimal.Scale)-len(fraction)))
	}
}

func appendUnsignedValue(buffer []byte, source parquet.Value) []byte {
	if source.Kind() == parquet.Int32 {
		return strconv.AppendUint(buffer, uint64(source.Uint32()), 10)
	}
	return strconv.AppendUint(buffer, source.Uint64(), 10)
}

func newTimestampFormatter(timestampType *format.TimestampType) parquetFormatter {
	unit := int64(timestampType.Unit.Value.Duration())
	unitsPerSecond := int64(time.Second) / unit
	return func(buffer []byte, source parquet.Value) []byte {
		units := source.Int64()
		buffer = time.Unix(units/unitsPerSecond, units%unitsPerSecond*unit).UTC().AppendFormat(buffer, time.RFC3339Nano)
		if !timestampType.IsAdjustedToUTC {
			// Without the Z, Options.TimeZone applies.
			return buffer[:len(buffer)-1]
		}
		return buffer
	}
}

func newDecimalFormatter(scale int) parquetFormatter {
	divisor := new(big.Int).Exp(big.NewInt(10), big.NewInt(int64(scale)), nil)
	return func(buffer []byte, source parquet.Value) []byte {
		unscaled := new(big.Int)
		switch source.Kind() {
		case parquet.Int32:
			unscaled.SetInt64(int64(source.Int32()))
		case parquet.Int64:
			unscaled.SetInt64(source.Int64())
		default:
			// Big-endian two's complement.
			raw := source.ByteArray()
			if unscaled.SetBytes(raw); len(raw) > 0 && raw[0] >= 0x80 {
				unscaled.Sub(unscaled, new(big.Int).Lsh(big.NewInt(1), uint(8*len(raw))))
			}
		}
		text := new(big.Rat).SetFrac(unscaled, divisor).FloatString(scale)
		if scale > 0 {
			text = strings.TrimSuffix(strings.TrimRight(text, "0"), ".")
		}
		return append(buffer, text...)
	}
}
