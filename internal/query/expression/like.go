package expression

import (
	"context"
	"slices"
	"strings"
	"unicode/utf8"
	"unsafe"

	"github.com/shardstat/shardstat/internal/base/substring"
)

// LikePattern is a LIKE pattern, split at its percent signs.
type LikePattern []likePart

// likePart is a sequence of literals, with one arbitrary character between adjacent ones.
type likePart []string

// CompileLikePattern reads a pattern whose escape character is the backslash.
func CompileLikePattern(pattern string) (LikePattern, error) {
	parts, literal := LikePattern{nil}, []byte(nil)
	endLiteral := func() { parts[len(parts)-1], literal = append(parts[len(parts)-1], string(literal)), literal[:0] }
	for index := 0; index < len(pattern); index++ {
		switch pattern[index] {
		case '%':
			endLiteral()
			parts = append(parts, nil)
		case '_':
			endLiteral()
		case '\\':
			if index++; index == len(pattern) {
				return nil, newInvalidError("the LIKE pattern %.80q must not end with the escape character", pattern)
			}
			fallthrough
		default:
			literal = append(literal, pattern[index])
		}
	}
	endLiteral()
	return parts, nil
}

// GetPrefix returns the literal that every match starts with. isExact states that
// only the prefix itself matches, and isComplete that every text with that prefix does.
func (p LikePattern) GetPrefix() (prefix string, isExact, isComplete bool) {
	isComplete = len(p) > 1 && len(p[0]) == 1
	for _, part := range p[1:] {
		isComplete = isComplete && part.isEmpty()
	}
	return p[0][0], len(p) == 1 && len(p[0]) == 1, isComplete
}

// GetSuffix returns the literal that every match ends with. isComplete states that every text with that suffix matches.
func (p LikePattern) GetSuffix() (suffix string, isComplete bool) {
	last := p[len(p)-1]
	return last[len(last)-1], len(p) == 2 && p[0].isEmpty() && len(last) == 1
}

// ListLiterals returns the non-empty texts that every match contains.
func (p LikePattern) ListLiterals() []string {
	return slices.DeleteFunc(slices.Concat(p...), func(literal string) bool { return literal == "" })
}

// IsInfix reports whether the pattern is one literal between two percent signs.
func (p LikePattern) IsInfix() bool {
	return len(p) == 3 && p[0].isEmpty() && len(p[1]) == 1 && p[2].isEmpty()
}

// EndsWithPercent reports whether every extension of a match is a match.
func (p LikePattern) EndsWithPercent() bool { return len(p) > 1 && p[len(p)-1].isEmpty() }

func (p likePart) isEmpty() bool { return len(p) == 1 && p[0] == "" }

// viewBytes returns the bytes of text, which must not be modified.
func viewBytes(text string) []byte { return unsafe.Slice(unsafe.StringData(text), len(text)) }

// MatchText cannot be interrupted. Its time is that of a search for a literal, times the number of underscores.
func (p LikePattern) MatchText(text string) bool {
	return p.matchWithMeter(text, &workMeter{ctx: context.Background()})
}

// matchWithMeter needs no backtracking: every part has a fixed number of characters,
// so the leftmost match of a middle part leaves the most text for the rest.
func (p LikePattern) matchWithMeter(text string, meter *workMeter) bool {
	text, ok := p[0].cutPrefix(text)
	if len(p) == 1 || !ok {
		return ok && len(text) == 0
	}
	for _, part := range p[1 : len(p)-1] {
		if text, ok = part.cutFirstMatch(text, meter); !ok {
			return false
		}
	}
	return p[len(p)-1].isSuffix(text)
}

func (p likePart) cutPrefix(text string) (remaining string, ok bool) {
	for index, literal := range p {
		if index > 0 {
			_, size := utf8.DecodeRuneInString(text)
			if size == 0 {
				return "", false
			}
			text = text[size:]
		}
		if text, ok = strings.CutPrefix(text, literal); !ok {
			return "", false
		}
	}
	return text, true
}

func (p likePart) cutFirstMatch(text string, meter *workMeter) (remaining string, ok bool) {
	stepsPerAttempt := len(p)
	for _, literal := range p {
		stepsPerAttempt += len(literal)
	}
	for {
		start := substring.FindIndex(viewBytes(text), viewBytes(p[0]))
		if start < 0 || !meter.addSteps(stepsPerAttempt) {
			return "", false
		}
		if remaining, ok = p.cutPrefix(text[start:]); ok || start == len(text) {
			return remaining, ok
		}
		_, size := utf8.DecodeRuneInString(text[start:])
		text = text[start+size:]
	}
}

func (p likePart) isSuffix(text string) (ok bool) {
	for index := len(p) - 1; ; index-- {
		if text, ok = strings.CutSuffix(text, p[index]); !ok || index == 0 {
			return ok
		}
		_, size := utf8.DecodeLastRuneInString(text)
		if size == 0 {
			return false
		}
		text = text[:len(text)-size]
	}
}

// replaceLikeEscape rewrites a pattern with the given escape character, or none, into one that uses the backslash.
func replaceLikeEscape(arguments []Datum) (Datum, error) {
	escape := arguments[1].Text
	if utf8.RuneCountInString(escape) > 1 {
		return Datum{}, newInvalidError("the ESCAPE string %.80q must be empty or one character", escape)
	}
	var rewritten []byte
	for rest := arguments[0].Text; rest != ""; rest = rest[1:] {
		isEscaped := escape != "" && strings.HasPrefix(rest, escape)
		if isEscaped {
			if rest = rest[len(escape):]; rest == "" {
				return Datum{}, newInvalidError("the LIKE pattern %.80q must not end with the escape character", arguments[0].Text)
			}
		}
		if rest[0] == '\\' || isEscaped && (rest[0] == '%' || rest[0] == '_') {
			rewritten = append(rewritten, '\\')
		}
		rewritten = append(rewritten, rest[0])
	}
	return newText(string(rewritten)), nil
}

func newLikeMatcher(site callSite) implementation {
	foldCase := func(text string) string { return text }
	if site.Function != Like {
		foldCase = site.meter.lowerInScratch
	}
	compile := memoize(site, estimateLikePatternBytes, func(pattern string) (LikePattern, error) { return CompileLikePattern(foldCase(pattern)) })
	return func(arguments []Datum) (Datum, error) {
		pattern, err := compile(arguments[1].Text)
		return newBoolean(err == nil && pattern.matchWithMeter(foldCase(arguments[0].Text), site.meter)), err
	}
}

// lowerInScratch is a ToLower that does not allocate. Its result is valid until its next call.
func (m *workMeter) lowerInScratch(text string) string {
	m.lowercaseText = substring.AppendLowercase(m.lowercaseText[:0], viewBytes(text))
	return unsafe.String(unsafe.SliceData(m.lowercaseText), len(text))
}
