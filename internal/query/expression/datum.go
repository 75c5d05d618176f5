package expression

import (
	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/value"
)

// MaxTextBytes limits a text or an array that an expression computes.
const MaxTextBytes = 4 << 20

// Datum is a value during evaluation. Unlike a value.Value, it holds a physical
// int64 without allocating. The zero Datum is NULL.
type Datum struct {
	// Number is the physical int64, if IsNumber holds for the type. Otherwise, Text is the key.
	Number int64
	Text   string
	Valid  bool
}

// IsNumber reports whether the keys of a type are physical int64s.
func IsNumber(datumType value.Type) bool {
	storageType := datumType.GetStorageType()
	return storageType != value.Text && storageType != value.WideInteger
}

// NewDatum converts a cell of datumType.
func NewDatum(datumType value.Type, cell value.Value) Datum {
	if cell.Valid && IsNumber(datumType) {
		return newNumber(cell.Key.Int())
	}
	return Datum{Text: string(cell.Key), Valid: cell.Valid}
}

// ToValue is the inverse of NewDatum.
func (d Datum) ToValue(datumType value.Type) value.Value {
	if d.Valid && IsNumber(datumType) {
		return value.NewInt(d.Number)
	}
	return value.Value{Key: d.getKey(), Valid: d.Valid}
}

// AppendTo appends d to a vector of its storage type.
func (d Datum) AppendTo(vector *batch.Vector) {
	switch {
	case !d.Valid:
		vector.AppendNull()
	case vector.Type == value.Text:
		vector.AppendText([]byte(d.Text))
	default:
		vector.AppendNumber(d.Number)
	}
}

func newNumber(number int64) Datum { return Datum{Number: number, Valid: true} }

func newText[Text ~string](text Text) Datum { return Datum{Text: string(text), Valid: true} }

func newBoolean(truth bool) Datum { return newNumber(value.EncodeBoolean(truth)) }

func newDouble(number float64) Datum { return newNumber(value.EncodeDouble(number)) }

func (d Datum) getDouble() float64 { return value.DecodeDouble(d.Number) }

func (d Datum) getKey() value.Key { return value.Key(d.Text) }

func (d Datum) isTrue() bool { return d.Number != 0 }

func checkTextSize(byteCount int64) error {
	if byteCount > MaxTextBytes {
		return errcode.New(errcode.TooLarge, "an expression computes a value of %d bytes; the limit is %d", byteCount, MaxTextBytes)
	}
	return nil
}
