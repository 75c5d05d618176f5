package expression

import (
	"regexp"
	"strings"
	"unicode/utf8"

	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/expression/pgregexp"
)

// This file translates a test of one text input, such as lower(url) LIKE '%.mp4' or split_part(url, '/', 3) = 'video', into a regular
// expression. A scan evaluates that with the indexes of the input's dictionary, and over ten times faster than a Program.

// Each field before that of a split_part, and each element of an IN, lengthens the regular expression.
const maxTranslatedFields, maxTranslatedElements = 32, 64

// testedText is the subject of a test: an input, after at most one slice and any changes of case.
type testedText struct {
	input *Node
	// slice is nil, or a call of split_part, left or right whose other operands are constants.
	slice *Node
	// changeCase is nil, or the outermost change of case.
	changeCase func(string) string
}

// RegexpTest is true for the values of Input that Pattern matches, or does not match if IsNegated. It is NULL only for NULL.
type RegexpTest struct {
	Input *Node
	// Pattern may be invalid, or too large for a pgregexp.Table.
	Pattern   string
	IsNegated bool
}

// TranslateToRegexp returns the test that equals "subject operator constant", if it finds one.
func TranslateToRegexp(operator string, subject *Node, constant value.Value) (test RegexpTest, isTranslated bool) {
	if subject = subject.TrimRelabeling(); !constant.Valid {
		return test, false
	}
	if test.IsNegated = operator == "<>"; test.IsNegated {
		operator = "="
	}
	var patterns []LikePattern
	if subject.IsCall("strpos", "position") && isValidConstant(subject.Operands[1]) && (operator == ">" || operator == "=") && constant == value.NewInt(0) {
		patterns = []LikePattern{{{""}, {string(subject.Operands[1].Constant.Key)}, {""}}}
		subject, test.IsNegated = subject.Operands[0], test.IsNegated != (operator == "=")
	} else if subject.Type == value.Text {
		patterns = listEquivalentPatterns(operator, constant.Key)
	}
	text := findTestedText(subject)
	switch test.Input = text.input; {
	case text.input == nil:
	case patterns != nil:
		test.Pattern, isTranslated = text.translatePatterns(patterns, operator == "~~*")
	case operator == "~" || operator == "~*" || operator == "regexp_like":
		test.Pattern, isTranslated = text.translateRegexp(string(constant.Key), operator == "~*")
	}
	return test, isTranslated
}

func isValidConstant(node *Node) bool { return node.IsConstant() && node.Constant.Valid }

// listEquivalentPatterns returns nil, or the patterns of which one matches exactly where a text passes the test.
func listEquivalentPatterns(operator string, constant value.Key) (patterns []LikePattern) {
	switch operator {
	case "=":
		return []LikePattern{{{string(constant)}}}
	case "starts_with", "^@":
		return []LikePattern{{{string(constant)}, {""}}}
	case Like, "~~*":
		if pattern, err := CompileLikePattern(string(constant)); err == nil {
			return []LikePattern{pattern}
		}
	case In:
		for _, element := range constant.ListElements() {
			// With a NULL element, the test is NULL for the texts that are not listed.
			if !element.Valid || len(patterns) == maxTranslatedElements {
				return nil
			}
			patterns = append(patterns, LikePattern{{string(element.Key)}})
		}
	}
	return patterns
}

// findTestedText returns a testedText without input if subject has another form.
func findTestedText(subject *Node) (text testedText) {
	for ; ; subject = subject.Operands[0] {
		switch subject = subject.TrimRelabeling(); {
		case subject.Input > 0 && subject.Type == value.Text:
			text.input = subject
			return text
		case subject.IsCall("lower", "upper") && subject.Type == value.Text:
			if text.changeCase == nil {
				text.changeCase = map[string]func(string) string{"lower": ToLower, "upper": toUpper}[subject.Function]
			}
		case text.slice == nil && subject.IsCall("split_part", "left", "right") &&
			isValidConstant(subject.Operands[1]) && isValidConstant(subject.Operands[len(subject.Operands)-1]):
			text.slice = subject
		default:
			return testedText{}
		}
	}
}

func (t testedText) translateRegexp(pattern string, ignoresCase bool) (_ string, isTranslated bool) {
	pattern, hasPrefix := strings.CutPrefix(pattern, pgregexp.IgnoreCasePrefix)
	switch {
	case t.slice != nil || strings.HasPrefix(pattern, pgregexp.IgnoreCasePrefix):
		return "", false
	case ignoresCase || hasPrefix:
		return pgregexp.IgnoreCasePrefix + pattern, true
	case t.changeCase == nil:
		return pattern, true
	}
	// A letter of the other case matches nothing, and a bracket or a code may stand for one.
	return pgregexp.IgnoreCasePrefix + pattern, t.changeCase(pattern) == pattern && !strings.Contains(pattern, "[") && !strings.Contains(pattern, `\x`)
}

func (t testedText) translatePatterns(patterns []LikePattern, ignoresCase bool) (_ string, isTranslated bool) {
	before, anyCharacter, after, acceptsPattern := t.describeSlice()
	branches := make([]string, len(patterns))
	for index, pattern := range patterns {
		// LIKE compares bytes, and a regular expression characters. ContainsRune also finds invalid UTF-8.
		literals := strings.Join(pattern.ListLiterals(), "\x00")
		if !acceptsPattern(pattern) || strings.ContainsRune(literals, utf8.RuneError) || !ignoresCase && t.changeCase != nil && t.changeCase(literals) != literals {
			return "", false
		}
		parts := make([]string, len(pattern))
		for partIndex, part := range pattern {
			for _, literal := range part {
				parts[partIndex] += regexp.QuoteMeta(literal) + anyCharacter
			}
			parts[partIndex] = strings.TrimSuffix(parts[partIndex], anyCharacter)
		}
		branches[index] = strings.Join(parts, anyCharacter+"*")
	}
	if ignoresCase || t.changeCase != nil {
		before = pgregexp.IgnoreCasePrefix + before
	}
	if len(branches) > 1 {
		before, after = before+"(?:", ")"+after
	}
	return before + strings.Join(branches, "|") + after, true
}

// describeSlice returns the regular expressions of what precedes the slice, of one of its
// characters, and of what follows it. They are valid only for the patterns that satisfy acceptsPattern.
func (t testedText) describeSlice() (before, anyCharacter, after string, acceptsPattern func(LikePattern) bool) {
	if t.slice == nil {
		return "^", ".", "$", func(LikePattern) bool { return true }
	}
	number := t.slice.Operands[len(t.slice.Operands)-1].Constant.Key.Int()
	if !t.slice.IsCall("split_part") {
		if before = "^"; t.slice.IsCall("right") {
			before, after = "", "$"
		}
		return before, ".", after, func(pattern LikePattern) bool {
			literal, isExact, _ := pattern.GetPrefix()
			return isExact && int64(utf8.RuneCountInString(literal)) == number
		}
	}
	delimiter := string(t.slice.Operands[1].Constant.Key)
	const punctuation = " !\"#$%&'()*+,-./:;<=>?@[\\]^_`{|}~"
	if len(delimiter) != 1 || !strings.ContainsAny(delimiter, punctuation) || number == 0 || max(number, -number) > maxTranslatedFields {
		return "", "", "", func(LikePattern) bool { return false }
	}
	quoted, anyCharacter := regexp.QuoteMeta(delimiter), `[^\`+delimiter+`]`
	if number > 0 {
		before, after = "^"+strings.Repeat(anyCharacter+"*"+quoted, int(number-1)), "(?:"+quoted+"|$)"
	} else {
		before, after = "(?:^|"+quoted+")", strings.Repeat(quoted+anyCharacter+"*", int(-number-1))+"$"
	}
	// A text with fewer fields gives the empty text.
	return before, anyCharacter, after, func(pattern LikePattern) bool {
		return !pattern.MatchText("") && !strings.Contains(strings.Join(pattern.ListLiterals(), ""), delimiter)
	}
}
