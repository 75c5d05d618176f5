package cpu

import (
	"slices"
	"time"
)

// Among long background jobs the oldest runs first, which suits jobs of similar length. A write of half a second
// would wait for a day file's build of minutes, so the kinds share the background's time, and age orders only one kind.

// BackgroundKind is the purpose of a background job.
type BackgroundKind uint8

// The kinds, in their order among equals.
const (
	// BulkWrite is the part of a large write that yields to queries. Its client waits, so it has as much time as the other kinds together.
	BulkWrite BackgroundKind = iota
	// Maintenance is indexing, merges, repairs and warm-ups, which take seconds.
	Maintenance
	// DayFileBuild takes minutes, and nothing waits for it.
	DayFileBuild
	kindCount
)

// kindServices has the service of each kind, divided by its share.
type kindServices [kindCount]time.Duration

func (k *kindServices) addService(kind BackgroundKind, service time.Duration) {
	if kind == BulkWrite {
		service /= time.Duration(kindCount - 1)
	}
	k[kind] += service
}

// limitLags keeps a kind that was idle from displacing the others for as long afterwards.
func (k *kindServices) limitLags(coreCount int) {
	minService := slices.Max(k[:]) - deficitAllowance*time.Duration(coreCount)
	for kind := range k {
		k[kind] = max(k[kind], minService)
	}
}

// precedes compares whole time slices, so that two kinds do not exchange a core at every yield.
func (k *kindServices) precedes(kind, other BackgroundKind) bool {
	sliceCount, otherSliceCount := k[kind]/timeSlice, k[other]/timeSlice
	return sliceCount < otherSliceCount || sliceCount == otherSliceCount && kind < other
}
