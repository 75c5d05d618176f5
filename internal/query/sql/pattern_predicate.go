package sql

import (
	"strings"

	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/expression"
	"github.com/shardstat/shardstat/internal/query/expression/pgregexp"
	"github.com/shardstat/shardstat/internal/query/plan"
)

// A scan cannot interrupt the match of a predicate, so a more expensive pattern becomes a derived column.
const (
	maxScannedPatternBytes = 1024
	maxScannedUnderscores  = 16
)

// translateLike uses an interval for a pattern that is a literal or a literal prefix.
func translateLike(column plan.Column, text string, isNegated bool) (plan.Predicate, bool) {
	pattern, err := expression.CompileLikePattern(text)
	if err != nil {
		return plan.Predicate{}, false
	}
	prefix, isExact, isComplete := pattern.GetPrefix()
	keys := newPrefixSet(prefix)
	switch {
	case isExact:
		keys = keySet{plan.NewPointInterval(value.Text, value.Key(prefix))}
	case isComplete:
	case len(text) > maxScannedPatternBytes || strings.Count(text, "_") > maxScannedUnderscores:
		return plan.Predicate{}, false
	case isNegated:
		return plan.Predicate{Operator: plan.NotLike, Column: column, Pattern: text}, true
	default:
		return plan.Predicate{Operator: plan.Like, Column: column, Pattern: text}, true
	}
	if isNegated {
		keys = keys.complement()
	}
	return newMembership(column, keys), true
}

// maxRegexpCount bounds the automata that the planner of a query compiles, and that each of its scans keeps.
const maxRegexpCount = 32

// translateTextTest translates "subject operator constant", if it equals the match of a text column with a small regular expression.
func (p *planner) translateTextTest(operator string, subject, constant *expression.Node, isNegated bool) (plan.Predicate, bool) {
	if p.regexpCount == maxRegexpCount {
		return plan.Predicate{}, false
	}
	test, isTranslated := expression.TranslateToRegexp(operator, subject, constant.Constant)
	if !isTranslated {
		return plan.Predicate{}, false
	}
	p.regexpCount++
	table := pgregexp.MaybeCompileTable(test.Pattern)
	if table == nil {
		return plan.Predicate{}, false
	}
	leaf := plan.Predicate{Operator: plan.Like, Column: p.planStoredColumn(test.Input.Input), Pattern: test.Pattern, IsRegexp: true}
	if isNegated = isNegated != test.IsNegated; isNegated {
		leaf.Operator = plan.NotLike
	}
	if predicate, found := translateAlternatives(leaf.Column, table, isNegated); found {
		return predicate, true
	}
	implied, _ := expression.CompileLikePattern(table.LikePatterns[0])
	if prefix, _, _ := implied.GetPrefix(); prefix != "" && len(table.LikePatterns) == 1 && !table.IgnoresCase && !isNegated {
		return combine(plan.And, []plan.Predicate{newMembership(leaf.Column, newPrefixSet(prefix)), leaf}), true
	}
	return leaf, true
}

// translateAlternatives replaces table by intervals and at most one LIKE, if it can. Each further LIKE would read the texts again.
func translateAlternatives(column plan.Column, table *pgregexp.Table, isNegated bool) (_ plan.Predicate, found bool) {
	alternatives, likeCount := make([]plan.Predicate, len(table.LikePatterns)), 0
	for index, pattern := range table.LikePatterns {
		if alternatives[index], found = translateLike(column, pattern, isNegated); alternatives[index].Pattern != "" {
			likeCount++
		}
		if !found || likeCount > 1 || !table.AreLikePatternsExact || table.IgnoresCase {
			return plan.Predicate{}, false
		}
	}
	return combine(newTruth(isNegated).Operator, alternatives), true
}
