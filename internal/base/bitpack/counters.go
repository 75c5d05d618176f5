package bitpack

// Counter is an element of an unpacked array that MatchAtLeast can read.
type Counter interface{ uint8 | uint32 | uint64 }

// MatchAtLeast sets matches to the indexes of the counters that are at least
// minimum. counters has at least 64 elements for each word of matches.
func MatchAtLeast[T Counter](counters []T, minimum T, matches Set) {
	if len(matches) > 0 {
		matchAtLeast(counters[:64*len(matches)], minimum, matches)
	}
}
