package plan

import (
	"slices"

	"github.com/shardstat/shardstat/internal/query/expression"
)

// Split divides the Steps of a grouped query, so that no node needs all group rows.
//
// Take any partitioning of the group rows that keeps those together which are equal in the
// keys at KeyIndexes. Applying Partial to each partition, and then Final to all of their
// results in any order, gives the same rows as applying the Steps to all group rows.
type Split struct {
	// KeyIndexes are ascending indexes in Query.GroupBy. There is at least one, unless GroupBy is empty.
	KeyIndexes []int
	// Origins has, for each leading cell of the rows that Final receives, the index of the group key that it holds, or -1.
	Origins        []int
	Partial, Final []Step
	// Limit is the last steps of Partial if those keep only the first rows, and otherwise nil.
	// Applying it again to the results of several partitions does not change the result of Final.
	Limit []Step
	// RankLimit, unless it is 0, states that Partial and Limit end with a window function that numbers the rows. Their
	// results are then the rows with a number of at most RankLimit, without that cell.
	RankLimit int
	// MaxRowCount, unless it is 0, is the most rows that the result may have. The driver sets it, so that it can fail early.
	MaxRowCount int
}

// SplitSteps returns the Split with the longest Partial.
func (q *Query) SplitSteps() Split {
	split := Split{Final: q.Steps}
	for index := range q.GroupBy {
		split.KeyIndexes = append(split.KeyIndexes, index)
	}
	split.Origins = split.KeyIndexes
	for ; len(split.Final) > 0 && len(q.GroupBy) > 0; split.Final = split.Final[1:] {
		step, kept, origins := split.Final[0], split.KeyIndexes, split.Origins
		switch {
		case step.Filter != nil || step.Expand != nil:
		case step.Window != nil:
			kept = findOrigins(origins, step.Window.Partition)
		case step.Group != nil:
			origins = findOrigins(origins, step.Group.Keys)
			kept = origins
		default:
			split.Limit = findPartialLimit(split.Final)
			split.Partial = append(split.Partial, split.Limit...)
			return split
		}
		kept = slices.DeleteFunc(slices.Clone(split.KeyIndexes), func(index int) bool { return !slices.Contains(kept, index) })
		if len(kept) == 0 {
			break
		}
		split.KeyIndexes, split.Origins, split.Partial = kept, origins, append(split.Partial, step)
	}
	return split
}

// SplitFilters returns the Split with the longest Partial among those whose KeyIndexes are all keys.
func (q *Query) SplitFilters() Split {
	rowStepCount := 0
	for rowStepCount < len(q.Steps) && (q.Steps[rowStepCount].Filter != nil || q.Steps[rowStepCount].Expand != nil) {
		rowStepCount++
	}
	split := Split{Partial: slices.Clone(q.Steps[:rowStepCount]), Final: q.Steps[rowStepCount:]}
	for index := range q.GroupBy {
		split.KeyIndexes = append(split.KeyIndexes, index)
	}
	split.Origins = split.KeyIndexes
	// A row's number among some of the rows is at most its number among all.
	if q.RankLimit > 0 {
		split.Partial, split.Limit, split.RankLimit = append(split.Partial, split.Final[0]), split.Final[:1], q.RankLimit
	}
	return split
}

// SplitLaterSteps returns the Split of steps, which follow g, that reduces its groups the most. KeyIndexes are indexes in g.Keys.
func (g *Grouping) SplitLaterSteps(steps []Step) Split {
	query := &Query{GroupBy: make([]GroupKey, len(g.Keys)), Steps: steps, RankLimit: g.RankLimit}
	if g.RankLimit > 0 {
		return query.SplitFilters()
	}
	return query.SplitSteps()
}

func findOrigins(origins []int, keys []*expression.Node) []int {
	found := slices.Repeat([]int{-1}, len(keys))
	for index, key := range keys {
		if position := key.TrimRelabeling().Input; position > 0 && position <= len(origins) {
			found[index] = origins[position-1]
		}
	}
	return found
}

// findPartialLimit returns the steps that keep those rows of a partition which a leading Limit of steps can select.
func findPartialLimit(steps []Step) []Step {
	sortCount := slices.IndexFunc(steps, func(step Step) bool { return step.Sort == nil })
	if sortCount < 0 || steps[sortCount].Limit == nil {
		return nil
	}
	limit := steps[sortCount].Limit
	return append(slices.Clone(steps[:sortCount]), Step{Limit: &Limit{Count: min(limit.Offset+limit.Count, Unlimited)}})
}
