//go:build !amd64 || purego

package huffpack

func (*expansion) advanceVectorized() {}
