package expression

import (
	"errors"
	"regexp"
	"regexp/syntax"
	"strings"
	"unicode/utf8"
)

// maxPatternBytes bounds the work per byte of text, which is proportional to the size of the pattern.
const maxPatternBytes = 16 << 10

// compileRegexp compiles one of PostgreSQL's advanced regular expressions for package regexp,
// which matches in linear time. Back references and lookaround need backtracking, and are refused.
func compileRegexp(pattern string, ignoresCase bool) (*regexpMatcher, error) {
	if len(pattern) > maxPatternBytes {
		return nil, newInvalidError("the regular expression has %d bytes; the limit is %d", len(pattern), maxPatternBytes)
	}
	body, hasOption := strings.CutPrefix(pattern, "(?i)")
	translated, err := translateRegexp(body)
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
	if !hasLazyQuantifier(tree) {
		compiled.Longest() // PostgreSQL prefers the longest match, not the first alternative.
	}
	return newRegexpMatcher(compiled, tree), nil
}

func hasLazyQuantifier(tree *syntax.Regexp) bool {
	isLazy := tree.Flags&syntax.NonGreedy != 0
	for _, child := range tree.Sub {
		isLazy = isLazy || hasLazyQuantifier(child)
	}
	return isLazy
}

// SimilarPattern converts a pattern of SIMILAR TO to a regular expression.
const SimilarPattern = "similar_to_escape"

// similarTokenPattern matches an escape, a bracket expression, or a character that means something else in a regular expression.
var similarTokenPattern = regexp.MustCompile(`(?s)\\.?|\[\^?\]?(?:\[:\w+:\]|\\.|[^\]])*\]|[%_.^$(]`)

func translateSimilarPattern(arguments []Datum) (Datum, error) {
	replacements := map[string]string{"%": ".*", "_": ".", ".": `\.`, "^": `\^`, "$": `\$`, "(": "(?:", `\`: ""}
	return newText("^(?:" + similarTokenPattern.ReplaceAllStringFunc(arguments[0].Text, func(token string) string {
		if replacement, found := replacements[token]; found {
			return replacement
		}
		return token
	}) + ")$"), nil
}

// translatedEscapes maps the letter of an escape to its spelling in package regexp.
var translatedEscapes = map[byte]string{
	'd': `\d`, 'D': `\D`, 'w': `\w`, 'W': `\W`, 'S': `\S`, 's': `\s`, 'A': `\A`, 'Z': `\z`, 'y': `\b`, 'Y': `\B`,
	'a': `\a`, 'b': `\x08`, 'B': `\\`, 'e': `\x1b`, 'f': `\f`, 'n': `\n`, 'r': `\r`, 't': `\t`, 'v': `\v`, 'x': `\x`,
}

// translateRegexp rewrites the escapes that differ. It also exempts letters outside ASCII from case folding.
func translateRegexp(pattern string) (string, error) {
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
				if replacement = translatedEscapes[letter]; replacement == "" {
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
