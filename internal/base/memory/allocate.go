package memory

import (
	"unsafe"
)

// CountElementBytes returns the size of an array of elementCount values of type T, without what they point to.
func CountElementBytes[T any](elementCount int) int64 {
	var element T
	return int64(elementCount) * int64(unsafe.Sizeof(element))
}

// Add is Cover for the sum of the arguments of all its calls. It also fails if the context has ended,
// so a loop that allocates through it needs no other check. An Allowance is used with either Add or Cover.
func (a *Allowance) Add(byteCount int64) error {
	if a == nil {
		return nil
	}
	if err := a.ctx.Err(); err != nil {
		return err
	}
	if err := a.Cover(a.addedBytes + byteCount); err != nil {
		return err
	}
	a.addedBytes += byteCount
	return nil
}

// GrowSlice is slices.Grow that first adds the growth of the capacity to allowance. After an error it returns elements.
func GrowSlice[Slice ~[]T, T any](allowance *Allowance, elements Slice, addedCount int) (Slice, error) {
	if addedCount <= cap(elements)-len(elements) {
		return elements, nil
	}
	capacity := max(len(elements)+addedCount, cap(elements)+cap(elements)/4)
	if err := allowance.Add(CountElementBytes[T](capacity - cap(elements))); err != nil {
		return elements, err
	}
	return append(make(Slice, 0, capacity), elements...), nil
}
