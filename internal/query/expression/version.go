package expression

import (
	"math"

	"github.com/shardstat/shardstat/internal/model/value"
)

// EvaluatorVersion increases with each release that corrects the value of a function. Releases before 0.3.0 have version 0.
//
// A generated column keeps the version of its definition. A scan cannot tell a stored NULL from a record that is older than
// the column, so it reads or recomputes a value as the segment and the query allow, and both must give the same result.
const EvaluatorVersion = 1

// isCorrectedInVersion1 reports whether version 0 may compute another result of call.
func isCorrectedInVersion1(call *Node) bool {
	switch call.Function {
	case "~", "~*", "regexp_like", "regexp_count", "regexp_substr", "regexp_match", "regexp_replace", "regexp_split_to_array",
		"to_char", "to_date", "date_part", "pg_size_pretty", SimilarPattern:
		return true
	case "substring", "to_timestamp":
		return call.Operands[len(call.Operands)-1].Type == value.Text
	case "^", "power", "pow":
		return call.Type == value.Numeric
	case "right", "string_to_array":
		return !call.Operands[1].Constant.Valid || call.Operands[1].Equal(NewInteger(value.Integer, math.MinInt32))
	case Cast, "output", "array_to_string":
		source := call.Operands[0].Type
		return isFloatType(source.GetElementType()) && isTextType(call.Type.GetElementType()) || isTextType(source) && call.Type.IsArray() ||
			isTextType(source.GetElementType()) && call.Type.GetElementType() == value.Interval
	}
	return len(call.Operands) > 0 && call.Operands[0].Type.IsArray() && call.Operands[0].Type.HasDisplaySuffix()
}
