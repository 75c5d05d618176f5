package plan

import (
	"github.com/shardstat/shardstat/internal/model/calendar"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/expression"
)

// DerivedColumn is a column that a scan computes from stored ones.
//
// An error of Expression, such as a division by zero, fails the query only if it occurs in a selected record:
// one that matches each conjunct of Query.Filter whose derived columns all come earlier in Query.Derived.
type DerivedColumn struct {
	// Column.ID is at least schema.FirstComputedID.
	Column Column `cbor:"1,keyasint"`
	// Inputs are stored columns: Input n of Expression is Inputs[n-1]. There may be none.
	// In a PageKey, Input len(Inputs)+n is the total of GroupPaging.Windows[n-1], which the export replaces by a constant.
	Inputs     []Column         `cbor:"2,keyasint,omitempty"`
	Expression *expression.Node `cbor:"3,keyasint"`
	// Filter, if set, makes the column NULL in the records that it does not match, without
	// evaluating Expression. It is an aggregate's FILTER clause, and tests only stored columns.
	Filter *Predicate `cbor:"4,keyasint,omitempty"`
	// TimeStride, if positive, states that Expression depends on each timestamp t of
	// Inputs only through floor(t / TimeStride), so that a scan may evaluate it less often.
	// Before WholeMinuteOffsetsSince, it states that only for a stride of a second.
	TimeStride int64 `cbor:"5,keyasint,omitempty"`
	// Boundaries, if set, states that Expression only compares its one input with constants, as a histogram
	// does. These ascending keys split the non-NULL inputs into intervals [start, end) in which it is constant.
	Boundaries []value.Key `cbor:"6,keyasint,omitempty"`
	// IsStepFunction states that Expression rounds a monotonic function of its one input, which is a number. So if
	// two inputs have the same result, a scan may assume it for those between them.
	IsStepFunction bool `cbor:"9,keyasint,omitempty"`
	// IsConfined forbids evaluating Expression on the inputs of a record that is not selected, as on a whole dictionary, even if an error
	// would be discarded. It is set if Expression can fail and the filter has a token's row condition: a fallback after the error takes visible time.
	IsConfined bool `cbor:"290,keyasint,omitempty"`
	// StoredID, if set, is a generated column that has the same values, except that it is NULL in older records.
	StoredID schema.ColumnID `cbor:"7,keyasint,omitempty"`
	// IsOnlyTested, in the scope of an operation, states that nothing but its filter reads the column.
	IsOnlyTested bool `cbor:"8,keyasint,omitempty"`
	// IsOnlyColumn, in the scope of an operation, states that the operation reads no other column, apart from a filter that does
	// not read this one. A scan then replaces each segment by one that has only this column, for the matching records in any order.
	IsOnlyColumn bool `cbor:"10,keyasint,omitempty"`
}

// WholeMinuteOffsetsSince is the start of 1973. Every zone's offset has been whole minutes since then, and whole seconds before.
const WholeMinuteOffsetsSince = 94_694_400 * calendar.Second

// IsRowArithmetic reports whether the column is a strict function of several numbers. Few rows have the same inputs, so it is evaluated for each.
func (d *DerivedColumn) IsRowArithmetic() bool {
	return len(d.Inputs) > 1 && d.Filter == nil && d.StoredID == 0 && expression.CompileVectorProgram(d.Expression) != nil
}

// CountNumericFactors returns 1 if the column is an input that is converted to numeric, 2 if it is a product of two of those,
// and otherwise 0. Each input is an integer or a double, and occurs in the expression.
func (d *DerivedColumn) CountNumericFactors() int {
	factors := []*expression.Node{d.Expression}
	if d.Expression.IsCall("*", expression.ExactProduct) {
		factors = d.Expression.Operands
	}
	usedInputs := map[int]bool{}
	for _, factor := range factors {
		if factor.Type != value.Numeric || !factor.IsCall(expression.Cast, expression.ExactNumeric) {
			return 0
		}
		input := factor.Operands[0]
		if factor.IsCall(expression.ExactNumeric) { // It converts a real as it does a double.
			input = expression.NewInput(value.Double, input.TrimRelabeling().Input)
		}
		if input.Input == 0 || input.Type != value.Double && !input.Type.IsInteger() || d.Inputs[input.Input-1].Type != input.Type.GetStorageType() {
			return 0
		}
		usedInputs[input.Input] = true
	}
	if len(usedInputs) != len(d.Inputs) || d.StoredID != 0 {
		return 0
	}
	return len(factors)
}

// IsFilteredInput reports whether the column is a stored one in the records that Filter matches.
func (d *DerivedColumn) IsFilteredInput() bool {
	return d.Filter != nil && d.StoredID == 0 && len(d.Inputs) == 1 && d.Expression.TrimRelabeling().Input == 1 && d.Inputs[0].Type == d.Column.Type
}
