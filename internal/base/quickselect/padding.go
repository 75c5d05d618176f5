package quickselect

// RemovePadding takes an index in the sorted union of values and paddingCount copies of padding. It returns the index
// of the same element in the sorted values, unless that element is one of the copies.
func RemovePadding[T any](values []T, index int, padding T, paddingCount int, compare func(a, b T) int) (valueIndex int, isPadding bool) {
	if paddingCount == 0 {
		return index, false
	}
	belowCount := 0
	for _, current := range values {
		if compare(current, padding) < 0 {
			belowCount++
		}
	}
	if index < belowCount {
		return index, false
	}
	return index - paddingCount, index < belowCount+paddingCount
}
