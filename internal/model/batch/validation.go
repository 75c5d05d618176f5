package batch

import (
	"slices"
	"unicode/utf8"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
)

// The limits of one batch. Exceeding one is errcode.TooLarge.
const (
	MaxRows    = 1 << 22
	MaxVectors = 1600
	// MaxTextBytes limits one text value.
	MaxTextBytes = 64 << 10
	// MaxMemoryBytes limits GetMemoryBytes.
	MaxMemoryBytes = 128 << 20
	// MaxEncodedBytes is an upper bound on the size of Encode's result for a valid batch.
	MaxEncodedBytes = MaxMemoryBytes + MaxMemoryBytes/2
)

// The range of timestamps, in Unix microseconds: the years 1 to 9999, which RFC 3339 can express.
const (
	MinTimestamp = -62135596800_000000
	MaxTimestamp = 253402300799_999999
)

// Validate checks the invariants and limits of b, and that each of its vectors
// is a column of table, or schema.LineHashColumn, with the same type.
func (b *Batch) Validate(table *schema.Table) error {
	if err := b.checkInvariants(); err != nil {
		return err
	}
	for index := range b.Vectors {
		vector := &b.Vectors[index]
		if vector.Column == schema.LineHashColumn.ID && vector.Type == schema.LineHashColumn.Type && len(vector.NullRows) == 0 {
			continue
		}
		columnIndex := slices.IndexFunc(table.Columns, func(column schema.Column) bool { return column.ID == vector.Column })
		if columnIndex < 0 {
			return errcode.New(errcode.InvalidInput, "table %q has no column with ID %d", table.Name, vector.Column)
		}
		if err := vector.checkColumnType(table.Columns[columnIndex]); err != nil {
			return err
		}
	}
	return nil
}

// checkColumnType checks that each value belongs to the column's type, which may be narrower than its storage type.
func (v *Vector) checkColumnType(column schema.Column) error {
	if column.Type.GetStorageType() != v.Type {
		return errcode.New(errcode.InvalidInput, "column %q has type %s, but the batch holds %s", column.Name, column.Type, v.Type)
	}
	if column.Type == value.Text || column.Type == value.Varchar {
		if row := v.findInvalidText(); row >= 0 {
			return errcode.New(errcode.InvalidInput, "the text in record %d, column %q is not UTF-8, or contains a NUL", row+1, column.Name)
		}
	}
	if column.Type == v.Type {
		return nil
	}
	for row := range v.Len() {
		var isValid bool
		switch column.Type {
		case value.Varchar:
			isValid = column.MaxLength == 0 || utf8.RuneCount(v.GetText(row)) <= column.MaxLength
		case value.Inet, value.Cidr, value.Numeric:
			_, isNull := slices.BinarySearch(v.NullRows, uint32(row))
			isValid = isNull || isValidKey(column, value.Key(v.GetText(row)))
		default:
			isValid = column.Type.IsValidNumber(v.Numbers[row])
		}
		if !isValid {
			return errcode.New(errcode.InvalidInput, "the value in record %d, column %q does not fit type %s", row+1, column.Name, column.FormatType())
		}
	}
	return nil
}

// findInvalidText returns the first row whose text is not value.IsValidText, or -1.
func (v *Vector) findInvalidText() int {
	// One pass over all bytes is several times faster than one for each row. It suffices unless a row ends within a character.
	endsWithinCharacter := func(end uint32) bool { return int(end) < len(v.TextBytes) && !utf8.RuneStart(v.TextBytes[end]) }
	if value.IsValidText(v.TextBytes) && !slices.ContainsFunc(v.TextEnds, endsWithinCharacter) {
		return -1
	}
	for row := range v.TextEnds {
		if !value.IsValidText(v.GetText(row)) {
			return row
		}
	}
	return -1
}

// isValidKey reports whether key is the only encoding of a value of column, which is an inet, a cidr or a numeric.
func isValidKey(column schema.Column, key value.Key) bool {
	if column.Type != value.Numeric {
		prefix := key.Inet()
		return prefix.IsValid() && value.NewInetKey(prefix) == key && (column.Type == value.Inet || prefix == prefix.Masked())
	}
	if !key.IsNumeric() || column.Precision == 0 {
		return key.IsNumeric()
	}
	fitted, err := value.FitNumeric(key, column.Precision, column.Scale)
	return err == nil && fitted == key
}

func checkDimensions(rowCount, vectorCount int) error {
	switch {
	case rowCount > MaxRows:
		return errcode.New(errcode.TooLarge, "batch has %d records, the limit is %d", rowCount, MaxRows)
	case vectorCount > MaxVectors:
		return errcode.New(errcode.TooLarge, "batch has %d columns, the limit is %d", vectorCount, MaxVectors)
	}
	return nil
}

func checkMemory(memoryBytes int) error {
	if memoryBytes > MaxMemoryBytes {
		return errcode.New(errcode.TooLarge, "batch has at least %d bytes of values, the limit is %d", memoryBytes, MaxMemoryBytes)
	}
	return nil
}

func newLongTextError(column schema.ColumnID, row int, length uint64) error {
	return errcode.New(errcode.TooLarge, "text in record %d, column ID %d has %d bytes, the limit is %d",
		row+1, column, length, MaxTextBytes)
}

func (b *Batch) checkInvariants() error {
	if err := checkDimensions(b.RowCount, len(b.Vectors)); err != nil {
		return err
	}
	if err := checkMemory(b.GetMemoryBytes()); err != nil {
		return err
	}
	for index := range b.Vectors {
		vector := &b.Vectors[index]
		if b.FindVector(vector.Column) != vector {
			return errcode.New(errcode.InvalidInput, "column ID %d occurs twice in the batch", vector.Column)
		}
		if vector.Len() != b.RowCount {
			return errcode.New(errcode.InvalidInput, "column ID %d has %d rows, expected %d", vector.Column, vector.Len(), b.RowCount)
		}
		if err := vector.checkValues(); err != nil {
			return err
		}
		if err := vector.checkNulls(); err != nil {
			return err
		}
	}
	return nil
}

func (v *Vector) checkValues() error {
	invalidRow := -1
	switch v.Type {
	case value.Bigint:
	case value.Timestamp:
		invalidRow = slices.IndexFunc(v.Numbers, func(number int64) bool { return number < MinTimestamp || number > MaxTimestamp })
	case value.Double:
		// A second encoding of NaN or zero would split one key in two.
		invalidRow = slices.IndexFunc(v.Numbers, func(number int64) bool {
			return value.EncodeDouble(value.DecodeDouble(number)) != number
		})
	case value.Text:
		for row := range v.TextEnds {
			if length := len(v.GetText(row)); length > MaxTextBytes {
				return newLongTextError(v.Column, row, uint64(length))
			}
		}
	default:
		return errcode.New(errcode.InvalidInput, "column ID %d has %s, which is not a column type", v.Column, v.Type)
	}
	if invalidRow >= 0 {
		return errcode.New(errcode.InvalidInput, "value %d in record %d, column ID %d is outside the range of %s",
			v.Numbers[invalidRow], invalidRow+1, v.Column, v.Type)
	}
	return nil
}

func (v *Vector) checkNulls() error {
	for index, row := range v.NullRows {
		if int(row) >= v.Len() || index > 0 && row <= v.NullRows[index-1] {
			return errcode.New(errcode.InvalidInput, "NULL row %d of column ID %d is out of range or out of order", row, v.Column)
		}
		if v.Type == value.Text && len(v.GetText(int(row))) > 0 || v.Type != value.Text && v.Numbers[row] != 0 {
			return errcode.New(errcode.InvalidInput, "NULL row %d of column ID %d holds a value", row, v.Column)
		}
	}
	return nil
}
