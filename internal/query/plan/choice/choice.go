// Package choice marks each point at which a query chooses between plans that must give the same answer, so that a test can take
// the other branch: omit a rewrite, or run on a few records what only millions of them or a lack of memory would cause.
//
// Nothing but a test calls Override. Without it, every function returns its default.
package choice

import "sync/atomic"

// Point identifies one choice.
type Point string

var allPoints []Point

func newPoint(name string) Point {
	allPoints = append(allPoints, Point(name))
	return Point(name)
}

// ListPoints returns every Point. The caller must not modify the result.
func ListPoints() []Point { return allPoints }

// Overrides decides the choices of a test. It must be safe for concurrent use, and give the same answers throughout a statement.
type Overrides interface {
	// IsOverridden reports whether Allow and Force return the opposite of their default.
	IsOverridden(Point) bool
	// GetLimit returns the result of Limit, which must be in [1, defaultLimit].
	GetLimit(point Point, defaultLimit int) int
}

var current atomic.Pointer[Overrides]

// Override applies overrides to all nodes in this process, until restore is called.
func Override(overrides Overrides) (restore func()) {
	previous := current.Swap(&overrides)
	return func() { current.Store(previous) }
}

// Allow returns true unless a test forbids point. Call it last in a condition, so that a test learns whether the choice arose.
func Allow(point Point) bool { return !Force(point) }

// Force returns false unless a test forces point. Call it last in a condition, as Allow.
func Force(point Point) bool {
	overrides := current.Load()
	return overrides != nil && (*overrides).IsOverridden(point)
}

// Limit returns defaultLimit unless a test reduces it.
func Limit(point Point, defaultLimit int) int {
	if overrides := current.Load(); overrides != nil {
		return (*overrides).GetLimit(point, defaultLimit)
	}
	return defaultLimit
}
