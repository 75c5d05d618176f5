package expression

import (
	"cmp"
	"strings"

	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/expression/pgregexp"
)

// regexpFunction computes a result from a compiled pattern and the arguments of the call.
type regexpFunction func(pattern *pgregexp.Matcher, arguments []Datum, options regexpOptions) (Datum, error)

// regexpOptions are the parts of a call that only regexp_replace uses.
type regexpOptions struct {
	isGlobal bool
	meter    *workMeter
}

func (l library) addPatternMatching() {
	text := value.Text
	l.addFactory(Like+" ~~*", signature{text, text, value.Boolean}, 0, newLikeMatcher)
	l.addFunction("like_escape", signature{text, text, text}, replaceLikeEscape)

	l.addRegexpFunction("~ ~* regexp_like", signature{text, text, value.Boolean}, func(pattern *pgregexp.Matcher, arguments []Datum, _ regexpOptions) (Datum, error) {
		return newBoolean(pattern.MatchText(arguments[0].Text)), nil
	})
	l.addRegexpFunction("regexp_count", signature{text, text, value.Integer}, func(pattern *pgregexp.Matcher, arguments []Datum, _ regexpOptions) (Datum, error) {
		matchCount := int64(0)
		for range pattern.IterateMatches(arguments[0].Text, false) {
			matchCount++
		}
		return newNumber(matchCount), nil
	})
	l.addRegexpFunction("regexp_substr", signature{text, text, text}, func(pattern *pgregexp.Matcher, arguments []Datum, _ regexpOptions) (Datum, error) {
		return getGroup(arguments[0].Text, pattern.FindFirstMatch(arguments[0].Text, false), 0), nil
	})
	l.addRegexpFunction("substring", signature{text, text, text}, func(pattern *pgregexp.Matcher, arguments []Datum, _ regexpOptions) (Datum, error) {
		return getGroup(arguments[0].Text, pattern.FindFirstMatch(arguments[0].Text, true), min(pattern.CountGroups(), 1)), nil
	})
	l.addRegexpFunction("regexp_match", signature{text, text, text.GetArrayType()}, listGroups)
	l.addRegexpFunction("regexp_split_to_array", signature{text, text, text.GetArrayType()}, splitAtMatches)
	l.addFunction(SimilarPattern, signature{text, text}, translateSimilarPattern)
	l.addRegexpFunction("regexp_replace", signature{text, text, text, text}, replaceMatches)
}

// addRegexpFunction defines a function whose second argument is a pattern. Some get a second overload with flags.
func (l library) addRegexpFunction(names string, types signature, apply regexpFunction) {
	parameterCount := len(types) - 1
	instantiate := func(site callSite) implementation {
		compileExact := memoize(site, estimateNameBytes, func(pattern string) (*pgregexp.Matcher, error) {
			return pgregexp.Compile(pattern, false, site.meter.addSteps)
		})
		compileFolded := memoize(site, estimateNameBytes, func(pattern string) (*pgregexp.Matcher, error) {
			return pgregexp.Compile(pattern, true, site.meter.addSteps)
		})
		var exactBytes, foldedBytes int
		return func(arguments []Datum) (Datum, error) {
			flags, compile, automatonBytes := "", compileExact, &exactBytes
			if len(arguments) > parameterCount {
				flags = arguments[parameterCount].Text
			}
			if flags != "" && (strings.Trim(flags, "icg") != "" || strings.Contains(flags, "g") && site.Function != "regexp_replace") {
				return Datum{}, newUnsupportedError("the flags %.80q of %s are not supported", flags, site.Function)
			}
			if site.Function == "~*" || strings.LastIndexByte(flags, 'i') > strings.LastIndexByte(flags, 'c') {
				compile, automatonBytes = compileFolded, &foldedBytes
			}
			pattern, err := compile(arguments[1].Text)
			if err != nil {
				return Datum{}, err
			}
			result, err := apply(pattern, arguments, regexpOptions{isGlobal: strings.Contains(flags, "g"), meter: site.meter})
			site.meter.lastAutomatonBytes = pattern.EstimateBytes()
			// The search adds states, so the size is known only now. Package pgregexp bounds it.
			return result, cmp.Or(err, site.cache.resizeEntry(automatonBytes, pattern.EstimateBytes()))
		}
	}
	l.addFactory(names, types, 0, instantiate)
	for _, name := range []string{"regexp_like", "regexp_match", "regexp_replace"} {
		if strings.HasSuffix(names, name) {
			l.addFactory(name, append(signature{value.Text}, types...), 0, instantiate)
		}
	}
}

// getGroup returns the text of a group of a match, or NULL if it did not take part.
func getGroup(text string, match []int, group int) Datum {
	if 2*group >= len(match) || match[2*group] < 0 {
		return Datum{}
	}
	return newText(text[match[2*group]:match[2*group+1]])
}

func listGroups(pattern *pgregexp.Matcher, arguments []Datum, _ regexpOptions) (Datum, error) {
	match := pattern.FindFirstMatch(arguments[0].Text, true)
	if match == nil {
		return Datum{}, nil
	}
	var groups []value.Value
	for group := min(pattern.CountGroups(), 1); group <= pattern.CountGroups(); group++ {
		groups = append(groups, getGroup(arguments[0].Text, match, group).ToValue(value.Text))
	}
	return newText(value.NewArrayKey(groups)), nil
}

// splitAtMatches ignores an empty match at either end of the text or after another match.
func splitAtMatches(pattern *pgregexp.Matcher, arguments []Datum, _ regexpOptions) (Datum, error) {
	var parts []string
	text, start := arguments[0].Text, 0
	for match := range pattern.IterateMatches(text, false) {
		if match[0] < len(text) && match[1] > start {
			parts, start = append(parts, text[start:match[0]]), match[1]
		}
	}
	return newTextArray(append(parts, text[start:])), nil
}

// replaceMatches is regexp_replace. In the replacement, \1 to \9 are groups and \& is the whole match.
func replaceMatches(pattern *pgregexp.Matcher, arguments []Datum, options regexpOptions) (Datum, error) {
	text, template := arguments[0].Text, arguments[2].Text
	var replaced []byte
	end := 0
	for match := range pattern.IterateMatches(text, strings.Contains(template, `\`)) {
		replaced, end = append(replaced, text[end:match[0]]...), match[1]
		for rest := template; rest != ""; rest = rest[1:] {
			if err := checkTextSize(int64(len(replaced))); err != nil {
				return Datum{}, err
			}
			switch group := strings.IndexByte(`&123456789\`, rest[min(1, len(rest)-1)]); {
			case rest[0] != '\\' || len(rest) == 1 || group < 0:
				replaced = append(replaced, rest[0])
			case rest[1] == '\\':
				replaced, rest = append(replaced, '\\'), rest[1:]
			default:
				replaced, rest = append(replaced, getGroup(text, match, group).Text...), rest[1:]
			}
		}
		if !options.isGlobal || !options.meter.addSteps(len(template)) {
			break
		}
	}
	return newText(string(replaced) + text[end:]), nil
}
