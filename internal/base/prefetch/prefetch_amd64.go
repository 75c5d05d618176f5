//go:build !purego

package prefetch

//go:noescape
func loadLine(address *byte)
