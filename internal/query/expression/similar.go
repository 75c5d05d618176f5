package expression

import (
	"cmp"
	"strings"
)

// SimilarPattern converts a pattern of SIMILAR TO to a regular expression.
const SimilarPattern = "similar_to_escape"

// similarReplacements has the tokens that mean something else in a regular expression.
var similarReplacements = map[string]string{"%": ".*", "_": ".", ".": `\.`, "^": `\^`, "$": `\$`, "(": "(?:"}

func translateSimilarPattern(arguments []Datum) (Datum, error) {
	var translated strings.Builder
	separators := []string{"){1,1}?(", "){1,1}(?:"} // Two escaped quotes enclose the part that substring returns.
	// A "]" at firstElementOffset is a member of the outermost bracket expression, not its end.
	pattern, bracketDepth, firstElementOffset := arguments[0].Text, 0, 0
	for offset := 0; offset < len(pattern) && pattern[offset:] != `\`; offset++ {
		token := pattern[offset:][:1]
		if token == `\` {
			token, offset = pattern[offset:][:2], offset+1
		}
		switch {
		case token == "[":
			if bracketDepth++; bracketDepth == 1 {
				firstElementOffset = len(pattern) - len(strings.TrimPrefix(pattern[offset+1:], "^"))
			}
		case bracketDepth > 0:
			if token == "]" && offset > firstElementOffset {
				bracketDepth--
			}
		case token != `\"`:
			token = cmp.Or(similarReplacements[token], token)
		case len(separators) == 0:
			return Datum{}, newInvalidError(`the SIMILAR TO pattern %.80q has more than two separators \"`, pattern)
		default:
			token, separators = separators[0], separators[1:]
		}
		translated.WriteString(token)
	}
	return newText("^(?:" + translated.String() + ")$"), nil
}
