package rowfilter

// MatchesKeyRangeByRows reports whether f is a range of keys that is matched by the positions of its rows, and not by their codes.
func (f *Filter) MatchesKeyRangeByRows() bool {
	keys, isKeyRange := f.Matcher.(*keyRangeMatcher)
	return isKeyRange && keys.chooseMatcher() != keys.byCodes
}
