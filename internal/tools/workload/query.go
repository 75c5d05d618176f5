package workload

import (
	"fmt"
	"math"
	"strings"

	"github.com/shardstat/shardstat/internal/model/schema"
)

// Query is one query on a dataset. Its result has the columns of GroupBy, followed by those of Aggregates.
type Query struct {
	Filter Filter
	// GroupBy has at most two keys. Without a Limit, the result is in their ascending order.
	GroupBy    []GroupKey
	Aggregates []Aggregate
	// Limit, if positive, keeps the groups with the largest first aggregate, which is a Count or a Sum.
	// With two keys, it does so for each value of the first.
	Limit int
	// OuterPermille, if positive, replaces the last key, which is a time bucket, and the only aggregate, which is a Sum, by a percentile
	// over all buckets of the window. An empty bucket counts as 0. A first key is CustomerColumn, and has no row if its percentile is 0.
	OuterPermille int
}

func (q *Query) isRanking() bool { return q.Limit > 0 || q.Aggregates[0].Function == Mode }

// CountBuckets returns the number of values that the percentile of OuterPermille is taken from.
func (q *Query) CountBuckets() int {
	return int((q.Filter.EndTime - q.Filter.StartTime) / q.GroupBy[len(q.GroupBy)-1].BucketWidth)
}

// GroupKey is a column, or a time bucket.
type GroupKey struct {
	Column schema.ColumnID
	// BucketWidth, if positive, is in microseconds. Buckets start at multiples of it, plus BucketOffset.
	BucketWidth, BucketOffset int64
	// Zone, if set, is a time zone whose days are the buckets throughout the dataset.
	Zone string
}

// Function is an aggregate function.
type Function string

// The aggregate functions.
const (
	Count      Function = "count"
	Sum        Function = "sum"
	Max        Function = "max"
	Mode       Function = "mode"
	Percentile Function = "percentile"
)

// Aggregate is one aggregate call. A Count has no Column.
type Aggregate struct {
	Function Function
	Column   schema.ColumnID
	// Permille is the fraction of a Percentile, in thousandths.
	Permille int
}

// The aggregates that most queries use.
var (
	RecordCount = Aggregate{Function: Count}
	TotalBytes  = Aggregate{Function: Sum, Column: ValueColumn}
)

// NewMode returns the mode of column.
func NewMode(column schema.ColumnID) Aggregate { return Aggregate{Function: Mode, Column: column} }

// NewPercentile returns a percentile of column.
func NewPercentile(column schema.ColumnID, permille int) Aggregate {
	return Aggregate{Function: Percentile, Column: column, Permille: permille}
}

// NewScalarQuery returns the query whose result is one row of aggregates.
func NewScalarQuery(aggregates ...Aggregate) Query { return Query{Aggregates: aggregates} }

// NewTopKQuery returns the query for the k values of key with the largest first aggregate.
func NewTopKQuery(key schema.ColumnID, k int, aggregates ...Aggregate) Query {
	return Query{GroupBy: []GroupKey{{Column: key}}, Aggregates: aggregates, Limit: k}
}

// Filter is a conjunction of conditions. The zero value of a field is no condition.
type Filter struct {
	// StartTime <= ts < EndTime, in Unix microseconds.
	StartTime, EndTime int64
	Conditions         []Condition
}

// IsLongerThanDay reports whether the window has both ends, and they are more than a day apart.
func (f *Filter) IsLongerThanDay() bool { return f.StartTime != 0 && f.EndTime-f.StartTime > Day }

// Condition is one condition in two equivalent forms: as SQL, and as a test that code&Mask lies in one of Ranges.
type Condition struct {
	SQL    string
	Column schema.ColumnID
	Mask   int64
	Ranges []CodeRange
	// Operands, if set, replaces Column, Mask and Ranges: the condition holds if one of them does. None has Operands itself.
	Operands []Condition
}

// NewDisjunction returns the condition that one of operands holds.
func NewDisjunction(operands ...Condition) Condition {
	texts := listTexts(len(operands), func(index int) string { return operands[index].SQL })
	return Condition{SQL: "(" + strings.Join(texts, " OR ") + ")", Operands: operands}
}

// CodeRange is the codes with Min <= code <= Max.
type CodeRange struct{ Min, Max int64 }

// NewMembership returns the condition that column has one of codes.
func (d *Dataset) NewMembership(id schema.ColumnID, codes ...int64) Condition {
	column, condition := d.GetColumn(id), Condition{Column: id, Mask: -1}
	var literals []string
	for _, code := range codes {
		literals, condition.Ranges = append(literals, column.FormatLiteral(code)), append(condition.Ranges, CodeRange{code, code})
	}
	if condition.SQL = column.Name + " = " + literals[0]; len(codes) > 1 {
		condition.SQL = fmt.Sprintf("%s IN (%s)", column.Name, strings.Join(literals, ", "))
	}
	return condition
}

// NewLowerBound returns the condition that a column of numbers is at least minCode.
func (d *Dataset) NewLowerBound(id schema.ColumnID, minCode int64) Condition {
	column := d.GetColumn(id)
	return Condition{SQL: column.Name + " >= " + column.FormatLiteral(minCode), Column: id, Mask: -1, Ranges: []CodeRange{{minCode, math.MaxInt64}}}
}

// newKeyPattern returns the condition that the key is like pattern, which holds if its code's bits in mask are one of bitPatterns.
func (d *Dataset) newKeyPattern(pattern string, mask int64, bitPatterns ...int64) Condition {
	condition := Condition{SQL: fmt.Sprintf("%s LIKE '%s'", d.GetColumn(KeyColumn).Name, pattern), Column: KeyColumn, Mask: mask}
	for _, bits := range bitPatterns {
		condition.Ranges = append(condition.Ranges, CodeRange{bits, bits})
	}
	return condition
}

// listContentBits returns the bits in a URL's code of each content type that isMatch accepts.
func listContentBits(isMatch func(contentType) bool) (bitPatterns []int64) {
	for index, content := range contentTypes {
		if isMatch(content) {
			bitPatterns = append(bitPatterns, int64(index)<<contentShift)
		}
	}
	return bitPatterns
}

func (d *Dataset) newDirectoryPattern(directory string) Condition {
	return d.newKeyPattern("%/"+directory+"/%", contentMask, listContentBits(func(c contentType) bool { return c.directory == directory })...)
}

func (d *Dataset) newExtensionPattern(extension string) Condition {
	return d.newKeyPattern("%"+extension, contentMask|1<<signedShift, listContentBits(func(c contentType) bool { return c.extension == extension })...)
}

func (d *Dataset) newSignaturePattern() Condition {
	return d.newKeyPattern("%?s=%", 1<<signedShift, 1<<signedShift)
}

func (d *Dataset) newPrefixPattern(owner int64, directory string) Condition {
	bitPatterns := listContentBits(func(c contentType) bool { return c.directory == directory })
	for index := range bitPatterns {
		bitPatterns[index] |= owner << ownerShift
	}
	return d.newKeyPattern("/"+d.requestLog.owners[owner]+"/"+directory+"/%", urlCodeMask&^(1<<contentShift-1), bitPatterns...)
}
