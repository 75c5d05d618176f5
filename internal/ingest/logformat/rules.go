package logformat

// RuleSet selects the release whose reading of a request body is reproduced, with its mistakes. The catalog knows
// a batch of a release before 0.3.0 only by the digest of its parsed records, so recognizing a retry of it takes
// the same parse. Records that earlier rules produce are never stored. A higher value is an earlier release.
type RuleSet uint8

// The rule sets.
const (
	CurrentRules RuleSet = iota
	Release020Rules
	Release010Rules
)

// acceptsLegacyValue is acceptsValue for a declared layout under Release020Rules.
func (f *layoutField) acceptsLegacyValue(text []byte) bool {
	if f.shape == textShape {
		return findClosingQuote(text) == len(text)
	}
	return f.fitsShape(text) || f.shape == wordShape && string(text) == ":"
}
