package expression

import (
	"errors"
	"iter"
	"regexp"
	"regexp/syntax"
	"slices"
	"strings"
	"unicode/utf8"
)

// This file has the regular expressions of evaluator version 0. Stored values depend on its differences from PostgreSQL, so do not correct them.

// version0Matcher is a regexpEngine.
type version0Matcher struct {
	compiled *regexp.Regexp
	// program and prefersLongest are those of compiled.
	program          *syntax.Prog
	prefersLongest   bool
	instructionCount int
	meter            *workMeter
}

func (m *version0Matcher) matchText(text string) bool {
	if m.isLongSearch(text) {
		return m.compiled.MatchReader(&meteredReader{m, text})
	}
	return m.addSearchSteps(text) && m.compiled.MatchString(text)
}

func (m *version0Matcher) findFirstMatch(text string, _ bool) []int {
	return m.searchText(text)
}

func (m *version0Matcher) iterateMatches(text string, needsGroups bool) iter.Seq[[]int] {
	return func(yield func([]int) bool) {
		if first := m.findFirstMatch(text, needsGroups); first != nil && yield(first) {
			if found := m.findAllMatches(text, first); m.meter.err == nil {
				slices.Values(addVersion0EmptyMatches(m.compiled, text, found)[1:])(yield)
			}
		}
	}
}

func (m *version0Matcher) addSearchSteps(text string) bool {
	return m.meter.addSteps(m.instructionCount * len(text))
}

func (m *version0Matcher) countGroups() int { return m.compiled.NumSubexp() }

func (m *version0Matcher) estimateBytes() int {
	const bytesPerInstruction = 2 * 128 // It includes both compiled and program.
	return bytesPerInstruction * m.instructionCount
}

func (m *version0Matcher) getMeter() *workMeter { return m.meter }

// addVersion0EmptyMatches completes found, the matches of pattern in text. Unlike package regexp, PostgreSQL also counts an
// empty match that directly follows another match, as for 'a*' at the end of 'aa'.
func addVersion0EmptyMatches(pattern *regexp.Regexp, text string, found [][]int) [][]int {
	// Between two ordinary characters, the anchors ^ and $ do not match.
	emptyMatch := pattern.FindStringSubmatchIndex("")
	if emptyMatch == nil {
		return found
	}
	innerMatchCount, matches := len(pattern.FindAllStringIndex("\x00\x00", -1)), [][]int(nil)
	for index, match := range found {
		matches = append(matches, match)
		end := match[1]
		isFollowed := index+1 < len(found) && found[index+1][0] == end
		if end > match[0] && !isFollowed && (innerMatchCount == 3 || end == len(text) && matchesEmptySuffix(pattern)) {
			matches = append(matches, []int{end, end})
		}
	}
	return matches
}

// matchesEmptySuffix reports whether pattern matches the empty text at the end of a text that is not empty.
func matchesEmptySuffix(pattern *regexp.Regexp) bool {
	matches := pattern.FindAllStringIndex("\x00", -1)
	return len(matches) > 0 && matches[len(matches)-1][0] == 1
}

// compileVersion0Regexp compiles one of PostgreSQL's advanced regular expressions for package regexp,
// which matches in linear time. Back references and lookaround need backtracking, and are refused.
func compileVersion0Regexp(pattern string, ignoresCase bool, meter *workMeter) (*version0Matcher, error) {
	if len(pattern) > maxPatternBytes {
		return nil, newInvalidError("the regular expression has %d bytes; the limit is %d", len(pattern), maxPatternBytes)
	}
	body, hasOption := strings.CutPrefix(pattern, "(?i)")
	translated, err := translateVersion0Regexp(body)
	if err != nil {
		return nil, newUnsupportedError("%w in the regular expression %.80q is not supported", err, pattern)
	}
	options := "(?s)"
	if ignoresCase || hasOption {
		options = "(?si)"
	}
	tree, err := syntax.Parse(options+translated, syntax.Perl)
	if syntaxError, ok := errors.AsType[*syntax.Error](err); ok {
		return nil, newInvalidError("invalid regular expression %.80q: %s", pattern, syntaxError.Code)
	}
	compiled, err := regexp.Compile(options + translated)
	if err != nil {
		return nil, err
	}
	prefersLongest := !hasLazyQuantifier(tree)
	if prefersLongest {
		compiled.Longest() // PostgreSQL prefers the longest match, not the first alternative.
	}
	program, err := syntax.Compile(tree.Simplify())
	if err != nil {
		return nil, err
	}
	return &version0Matcher{compiled: compiled, program: program, prefersLongest: prefersLongest, instructionCount: len(program.Inst), meter: meter}, nil
}

func hasLazyQuantifier(tree *syntax.Regexp) bool {
	isLazy := tree.Flags&syntax.NonGreedy != 0
	for _, child := range tree.Sub {
		isLazy = isLazy || hasLazyQuantifier(child)
	}
	return isLazy
}

// version0SimilarTokenPattern matches an escape, a bracket expression, or a character that means something else in a regular expression.
var version0SimilarTokenPattern = newLazyPattern(`(?s)\\.?|\[\^?\]?(?:\[:\w+:\]|\\.|[^\]])*\]|[%_.^$(]`)

func translateVersion0SimilarPattern(arguments []Datum) (Datum, error) {
	replacements := map[string]string{"%": ".*", "_": ".", ".": `\.`, "^": `\^`, "$": `\$`, "(": "(?:", `\`: ""}
	return newText("^(?:" + version0SimilarTokenPattern().ReplaceAllStringFunc(arguments[0].Text, func(token string) string {
		if replacement, found := replacements[token]; found {
			return replacement
		}
		return token
	}) + ")$"), nil
}

// version0Escapes maps the letter of an escape to its spelling in package regexp.
var version0Escapes = map[byte]string{
	'd': `\d`, 'D': `\D`, 'w': `\w`, 'W': `\W`, 'S': `\S`, 's': `\s`, 'A': `\A`, 'Z': `\z`, 'y': `\b`, 'Y': `\B`,
	'a': `\a`, 'b': `\x08`, 'B': `\\`, 'e': `\x1b`, 'f': `\f`, 'n': `\n`, 'r': `\r`, 't': `\t`, 'v': `\v`, 'x': `\x`,
}

// translateVersion0Regexp rewrites the escapes that differ. It also exempts letters outside ASCII from case folding.
func translateVersion0Regexp(pattern string) (string, error) {
	var translated strings.Builder
	bracketStart := -1 // The offset after the "[" or "[^" of the open bracket expression.
	for offset := 0; offset < len(pattern); {
		rest := pattern[offset:]
		_, size := utf8.DecodeRuneInString(rest)
		replacement := rest[:size]
		switch {
		case rest[0] == '\\' && len(rest) > 1:
			size, replacement = 2, rest[:2]
			if letter := rest[1]; letter|0x20-'a' < 26 || letter-'0' < 10 {
				if replacement = version0Escapes[letter]; replacement == "" {
					return "", errors.New("the escape or back reference " + rest[:2])
				}
			}
		case bracketStart >= 0 && strings.HasPrefix(rest, "[:") && strings.Contains(rest, ":]"):
			size = strings.Index(rest, ":]") + 2
			replacement = rest[:size]
		case bracketStart >= 0:
			if rest[0] == ']' && offset > bracketStart {
				bracketStart = -1
			}
		case rest[0] == '[':
			bracketStart = len(pattern) - len(strings.TrimPrefix(rest[1:], "^"))
		case strings.HasPrefix(rest, "(?") && !strings.HasPrefix(rest, "(?:"):
			return "", errors.New("the lookaround or option " + rest[:min(3, len(rest))])
		case size > 1:
			replacement = "(?-i:" + replacement + ")"
		}
		translated.WriteString(replacement)
		offset += size
	}
	return translated.String(), nil
}
