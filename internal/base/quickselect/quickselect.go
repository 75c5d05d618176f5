// Package quickselect finds an order statistic in expected linear time.
package quickselect

import (
	"cmp"
	"math/rand/v2"
	"slices"
)

// Select returns the element that sorting would put at index. It reorders values, which must not contain NaN.
func Select[T cmp.Ordered](values []T, index int) T {
	const maxSortedCount = 12
	for len(values) > maxSortedCount {
		pivot := values[rand.IntN(len(values))]
		belowCount := partition(values, pivot, false)
		if index < belowCount {
			values = values[:belowCount]
			continue
		}
		if belowCount == 0 { // The pivot is the minimum, so only skipping its duplicates makes progress.
			if belowCount = partition(values, pivot, true); index < belowCount {
				return pivot
			}
		}
		values, index = values[belowCount:], index-belowCount
	}
	slices.Sort(values)
	return values[index]
}

// partition moves the values below pivot, and with includesEqual those equal to it, to the front,
// and returns their number. It swaps unconditionally, because a branch would be mispredicted half the time.
func partition[T cmp.Ordered](values []T, pivot T, includesEqual bool) (count int) {
	for index, current := range values {
		values[index], values[count] = values[count], current
		increment := 0
		if current < pivot {
			increment = 1
		}
		if includesEqual && current == pivot {
			increment = 1
		}
		count += increment
	}
	return count
}
