// Package scantest has the random inputs and the naive reference computations that the tests of the scan packages share.
package scantest

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/scan"
	"github.com/shardstat/shardstat/internal/storage/segment/segmenttest"
)

// Case is a random input and the rows that a naive evaluation of its filter selects.
type Case struct {
	Random *rand.Rand
	Input  scan.Input
	Rows   []segmenttest.Row
}

// RunCases calls check with several random filters on each of many random tasks.
func RunCases(t *testing.T, check func(*testing.T, Case)) {
	rowCounts := []int{0, 1, 20, 256, 300, 700, 2000, 2000, 6000, 6000}
	for seed := range 32 {
		rowCount := rowCounts[seed%len(rowCounts)]
		if seed >= 30 {
			rowCount = 40_000
		}
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(uint64(seed), 0))
			segmentSlices, rows := segmenttest.BuildSlices(t, random, segmenttest.GenerateBatches(random, rowCount))
			for filterIndex := range 6 {
				input := scan.Input{
					Slices: segmentSlices, Parallelism: random.IntN(4),
					Hasher: keyhash.Hasher{DroppedBits: []uint8{0, keyhash.Bits - 8}[random.IntN(2)]},
				}
				matching := rows
				if filterIndex > 0 {
					filter := DrawPredicate(random, rows, 2)
					input.Filter = &filter
					matches := CompileReference(filter)
					matching = slices.DeleteFunc(slices.Clone(rows), func(row segmenttest.Row) bool { return !matches(row) })
				}
				check(t, Case{Random: random, Input: input, Rows: matching})
			}
		})
	}
}

// DrawColumn returns a random one of segmenttest.Columns.
func DrawColumn(random *rand.Rand) plan.Column {
	column := segmenttest.Columns[random.IntN(len(segmenttest.Columns))]
	return plan.Column{ID: column.ID, Type: column.Type}
}

// drawKeys returns up to count ascending distinct keys, at or next to values of column.
func drawKeys(random *rand.Rand, rows []segmenttest.Row, column plan.Column, count int) []value.Key {
	var keys []value.Key
	for range min(count, len(rows)) {
		cell := rows[random.IntN(len(rows))][column.ID-1]
		if !cell.Valid || cell.Key == "" {
			continue
		}
		successor := cell.Key + "\x00"
		if column.Type != value.Text {
			successor = value.NewIntKey(cell.Key.Int() + 1)
		}
		keys = append(keys, [][]value.Key{{cell.Key}, {successor}, {cell.Key, successor}}[random.IntN(3)]...)
	}
	slices.Sort(keys)
	return slices.Compact(keys)
}

// regexpsByLikePattern has a regular expression that DrawPredicate may use in place of each LIKE pattern.
var regexpsByLikePattern = map[string]string{
	"%": "^$|.", "c_": "(?i)^C[0-4]$", "/_/dir%": "^/[^/]*/dir", "%1%": "dir1|11", "%a_": "(?i)(A|1f)$", "%r/%1%f": "/dir[0-9]+/.*f$",
}

// DrawPredicate returns a random predicate with up to depth levels of AND and OR, whose bounds lie near the values of rows.
func DrawPredicate(random *rand.Rand, rows []segmenttest.Row, depth int) plan.Predicate {
	predicate := plan.Predicate{Column: DrawColumn(random)}
	switch choice := random.IntN(12); {
	case choice < 4 && depth > 0:
		predicate = plan.Predicate{Operator: []plan.Operator{plan.And, plan.Or}[choice%2]}
		for range random.IntN(4) {
			predicate.Children = append(predicate.Children, DrawPredicate(random, rows, depth-1))
		}
	case choice == 4:
		predicate.Operator = plan.IsNull
	case choice < 8 && predicate.Column.Type == value.Text:
		predicate.Operator = []plan.Operator{plan.Like, plan.NotLike}[choice%2]
		predicate.Pattern = []string{"%", "c_", "/_/dir%", "%1%", "%a_", "%r/%1%f"}[random.IntN(6)]
		if predicate.IsRegexp = choice > 5; predicate.IsRegexp {
			predicate.Pattern = regexpsByLikePattern[predicate.Pattern]
		}
	default:
		predicate.Operator = plan.InIntervals
		bounds := drawKeys(random, rows, predicate.Column, []int{0, 1, 1, 2, 3, 40}[random.IntN(6)])
		if random.IntN(2) == 0 {
			bounds = slices.Insert(bounds, 0, "")
		}
		for pair := range slices.Chunk(bounds, 2) {
			pair = append(pair, "")
			predicate.Intervals = append(predicate.Intervals, plan.Interval{Start: pair[0], End: pair[1]})
		}
	}
	return predicate
}

// ConvertLikeToRegexp returns the regular expression that matches the same texts as a LIKE pattern.
func ConvertLikeToRegexp(pattern string) *regexp.Regexp {
	replacer := strings.NewReplacer(`\\`, `\\`, `\%`, `%`, `\_`, `_`, `%`, `.*`, `_`, `.`, `.`, `\.`, `?`, `\?`)
	return regexp.MustCompile("(?s)^" + replacer.Replace(pattern) + "$")
}

// CompileNaivePattern returns the regular expression that matches what the pattern of predicate does.
func CompileNaivePattern(predicate plan.Predicate) *regexp.Regexp {
	if predicate.IsRegexp {
		return regexp.MustCompile("(?s)" + predicate.Pattern)
	}
	return ConvertLikeToRegexp(predicate.Pattern)
}

// CompileReference returns the naive evaluation of predicate.
func CompileReference(predicate plan.Predicate) func(segmenttest.Row) bool {
	var children []func(segmenttest.Row) bool
	for _, child := range predicate.Children {
		children = append(children, CompileReference(child))
	}
	pattern := CompileNaivePattern(predicate)
	return func(row segmenttest.Row) bool {
		if predicate.Operator == plan.And || predicate.Operator == plan.Or {
			decisive := predicate.Operator == plan.Or
			return slices.ContainsFunc(children, func(child func(segmenttest.Row) bool) bool { return child(row) == decisive }) == decisive
		}
		switch cell := row[predicate.Column.ID-1]; {
		case predicate.Operator == plan.IsNull || !cell.Valid:
			return predicate.Operator == plan.IsNull && !cell.Valid
		case predicate.Operator == plan.InIntervals:
			return slices.ContainsFunc(predicate.Intervals, func(interval plan.Interval) bool {
				return interval.Start <= cell.Key && (interval.End == "" || cell.Key < interval.End)
			})
		default:
			return pattern.MatchString(string(cell.Key)) == (predicate.Operator == plan.Like)
		}
	}
}

// WithFilter returns c, which must be unfiltered, restricted to the rows that satisfy all conjuncts.
func (c Case) WithFilter(conjuncts ...plan.Predicate) Case {
	c.Input.Filter = &plan.Predicate{Operator: plan.And, Children: conjuncts}
	matches := CompileReference(*c.Input.Filter)
	c.Rows = slices.DeleteFunc(slices.Clone(c.Rows), func(row segmenttest.Row) bool { return !matches(row) })
	return c
}
