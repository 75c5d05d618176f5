package aggregate

import "github.com/shardstat/shardstat/internal/model/value"

// Total is an exact count, or an exact sum of integers. The zero Total is the sum of no values, which is NULL.
type Total struct {
	Sum   value.Int128
	Valid bool
}

// Add returns the total of two disjoint sets of records.
func (t Total) Add(other Total) Total {
	return Total{Sum: t.Sum.Add(other.Sum), Valid: t.Valid || other.Valid}
}

// CompareDescending is negative if t ranks before other, because it is larger. A NULL sum ranks last, or first if nullSumsFirst is set.
func (t Total) CompareDescending(other Total, nullSumsFirst bool) int {
	switch t.Valid {
	case other.Valid:
		return other.Sum.Compare(t.Sum)
	case nullSumsFirst:
		return 1
	}
	return -1
}
