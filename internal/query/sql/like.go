package sql

import (
	"strings"
	"unicode/utf8"

	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/plan"
)

func (b conditionBinder) bindLike(e *expression, isNegated bool) (plan.Predicate, error) {
	operand, err := b.bindTerm(e.operands[0])
	if err != nil {
		return plan.Predicate{}, err
	}
	if operand.constant != nil || operand.dataType != Text {
		return plan.Predicate{}, newUnsupportedError("%s is not supported: LIKE needs a text column on its left", e)
	}
	pattern, isNull, err := b.evaluatePattern(e)
	if err != nil || isNull {
		return newTruth(false), err
	}
	switch keys, isInterval := findPatternKeys(pattern); {
	case isInterval && isNegated:
		return newMembership(operand.column, keys.complement()), nil
	case isInterval:
		return newMembership(operand.column, keys), nil
	case !b.isScan:
		return plan.Predicate{}, newUnsupportedError("%s is not supported outside the WHERE clause on a table", e)
	case isNegated:
		return plan.Predicate{Operator: plan.NotLike, Column: operand.column, Pattern: pattern}, nil
	}
	return plan.Predicate{Operator: plan.Like, Column: operand.column, Pattern: pattern}, nil
}

// evaluatePattern returns the pattern of a LIKE, with backslash as its escape character.
func (b conditionBinder) evaluatePattern(e *expression) (pattern string, isNull bool, err error) {
	arguments, err := mapSlice(e.operands[1:], func(operand *expression) (constant, error) {
		argument, err := b.evaluate(operand)
		if err != nil {
			return constant{}, err
		}
		isNull = isNull || argument.isNull
		return b.convertImplicitly(argument, Text)
	})
	if err != nil || isNull {
		return "", true, err
	}
	escape := `\`
	if len(arguments) == 2 {
		escape = arguments[1].text
	}
	if utf8.RuneCountInString(escape) > 1 {
		return "", false, newInvalidError("the ESCAPE string %q must be empty or one character", abbreviate(escape))
	}
	var rewritten []byte
	for rest := arguments[0].text; rest != ""; rest = rest[1:] {
		isEscaped := escape != "" && strings.HasPrefix(rest, escape)
		if isEscaped {
			if rest = rest[len(escape):]; rest == "" {
				return "", false, newInvalidError("the pattern of %s must not end with the escape character", e)
			}
		}
		if rest[0] == '\\' || isEscaped && (rest[0] == '%' || rest[0] == '_') {
			rewritten = append(rewritten, '\\')
		}
		rewritten = append(rewritten, rest[0])
	}
	return string(rewritten), false, nil
}

// findPatternKeys returns the keys that a pattern matches, if it is a literal or a literal prefix.
func findPatternKeys(pattern string) (keySet, bool) {
	var prefix []byte
	for ; pattern != "" && pattern[0] != '%' && pattern[0] != '_'; pattern = pattern[1:] {
		pattern = strings.TrimPrefix(pattern, `\`)
		prefix = append(prefix, pattern[0])
	}
	start := value.Key(prefix)
	if pattern == "" {
		return keySet{plan.NewPointInterval(value.Text, start)}, true
	}
	// The end is the next text of at most the prefix's length.
	for len(prefix) > 0 && prefix[len(prefix)-1] == 0xff {
		prefix = prefix[:len(prefix)-1]
	}
	if len(prefix) > 0 {
		prefix[len(prefix)-1]++
	}
	return keySet{{Start: start, End: value.Key(prefix)}}, strings.Trim(pattern, "%") == ""
}
