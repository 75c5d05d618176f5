//go:build !amd64 || purego

package prefetch

func loadLine(*byte) {}
