//go:build !linux

package memory

func (addressRange) advise(bool) {}
