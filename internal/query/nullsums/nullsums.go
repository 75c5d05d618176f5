// Package nullsums finds the first keys whose sum is NULL, for the rankings in which those precede all others. No weight bounds them.
//
// The sum of a key is NULL exactly if some task has the key, and no task has a value for it. So the tasks list the keys for which they
// have no value, in pages of the tie-break order. Disjoint sets of tasks, which together are all, then return those candidates for which
// they have a value, and the remaining ones have NULL sums. Both steps compare full keys, so a hash collision cannot change the result.
//
// This package performs no I/O. journal/null-sums.md has the alternatives and the measurements.
package nullsums

import (
	"cmp"
	"context"
	"slices"

	"github.com/shardstat/shardstat/internal/model/value"
)

// PageRequest asks for the Page of one group.
type PageRequest struct {
	Group int
	// After is NULL for the first page.
	After value.Value
	// A task lists at most TaskSize keys, and a merged page has at most Size.
	TaskSize, Size int
}

// TaskRange is the tasks with the indexes in [Start, End), of Query.TaskCount. The zero TaskRange is all tasks.
type TaskRange struct{ Start, End int }

// CountTasks returns the size of the range, if there are taskCount tasks in all.
func (r TaskRange) CountTasks(taskCount int) int { return cmp.Or(r.End-r.Start, taskCount) }

// Candidates is some keys of one group.
type Candidates struct {
	Group int
	Keys  []value.Key
}

// Cluster runs the rounds of a search. Each result has an element for each element of the argument.
type Cluster interface {
	// ListPages returns the normalized pages of all tasks together.
	ListPages(ctx context.Context, requests []PageRequest) ([]Page, error)
	// ListKeysWithValues returns keys that have a value in their group, including each of the candidates that has one in tasks.
	ListKeysWithValues(ctx context.Context, tasks TaskRange, candidates []Candidates) ([][]value.Key, error)
}

// Query describes a search. Only GroupCount, K and KeepsTies affect the keys that it finds.
type Query struct {
	GroupCount int
	// K is at least 1. KeepsTies asks for all keys instead of the first K.
	K         int
	KeepsTies bool

	// TaskCount is at least 1.
	TaskCount   int
	RecordCount uint64
	// MaxKeyCount limits the keys of one round's pages together, unless the groups need more for their first pages.
	MaxKeyCount int
	// ExchangeRoundCount estimates the rounds in which the caller would otherwise exchange all keys.
	ExchangeRoundCount int
}

// Result is the outcome for one group.
type Result struct {
	// Keys are the first keys with NULL sums, in order. If IsComplete is set, they are all such keys, or at least K without KeepsTies.
	Keys       []value.Key
	IsComplete bool
}

const (
	// The first page has firstPageMargin keys more than twice K, and each later one pageGrowth times as many as the tasks could list before.
	firstPageMargin, pageGrowth = 32, 4
	// A search ends after minPageCount pages, and one more per exchangeRoundsPerPage rounds of an exchange, since each page scans every key.
	minPageCount, exchangeRoundsPerPage = 8, 4
	// The tasks of one round may return a key for one in recordsPerCheck records, so small pages go to all tasks at once.
	recordsPerCheck = 1000
)

// Find returns the result of each group.
func Find(ctx context.Context, cluster Cluster, query Query) ([]Result, error) {
	results, requests := make([]Result, query.GroupCount), make([]PageRequest, query.GroupCount)
	for group := range requests {
		requests[group].Group = group
	}
	// The first page usually has K keys if NULL sums are common. Each task lists at least that many, since all may have the same ones.
	firstSize := 2*query.K + firstPageMargin
	size := firstSize
	taskSize := min(size, size/query.TaskCount+query.K+1)
	for remainingCount := minPageCount + query.ExchangeRoundCount/exchangeRoundsPerPage; remainingCount > 0 && len(requests) > 0; remainingCount-- {
		for index := range requests {
			requests[index].Size, requests[index].TaskSize = size, taskSize
		}
		pages, err := cluster.ListPages(ctx, requests)
		if err != nil {
			return nil, err
		}
		candidateCount := countKeys(pages)
		if err := query.removeKeysWithValues(ctx, cluster, requests, pages); err != nil {
			return nil, err
		}
		for index, page := range pages {
			result := &results[requests[index].Group]
			result.Keys, requests[index].After = append(result.Keys, page.Keys...), page.End
			result.IsComplete = !page.End.Valid || !query.KeepsTies && len(result.Keys) >= query.K
		}
		requests = slices.DeleteFunc(requests, func(request PageRequest) bool { return results[request.Group].IsComplete })
		// With ties, NULL sums beyond the largest page are a large result, for which an exchange costs less than further pages.
		if query.KeepsTies && size > firstSize && countKeys(pages) > candidateCount/2 {
			break
		}
		nextSize := query.MaxKeyCount / max(len(requests), 1)
		if !query.KeepsTies { // Only such a search can end before its last page, and so gains from short ones.
			nextSize = min(nextSize, pageGrowth*taskSize*query.TaskCount)
		}
		size = max(size, nextSize)
		taskSize = min(size, size/query.TaskCount+query.K+1)
	}
	return results, nil
}

func countKeys(pages []Page) (keyCount int) {
	for _, page := range pages {
		keyCount += len(page.Keys)
	}
	return keyCount
}

// removeKeysWithValues leaves only the keys with NULL sums in pages. One value refutes a candidate, and each task that has one
// returns the full key. So many candidates first go to one task, and each later round asks at least as many tasks as all earlier ones.
func (q *Query) removeKeysWithValues(ctx context.Context, cluster Cluster, requests []PageRequest, pages []Page) error {
	for start := 0; start < q.TaskCount; {
		var candidates []Candidates
		var askedPages []*Page
		keyCount := 0
		for index := range pages {
			if page := &pages[index]; len(page.Keys) > 0 {
				candidates, askedPages = append(candidates, Candidates{requests[index].Group, page.Keys}), append(askedPages, page)
				keyCount += len(page.Keys)
			}
		}
		if keyCount == 0 {
			return nil
		}
		tasks := TaskRange{start, min(q.TaskCount, start+max(1, start, int(q.RecordCount/recordsPerCheck)/keyCount))}
		start = tasks.End
		if tasks == (TaskRange{0, q.TaskCount}) {
			tasks = TaskRange{}
		}
		keysWithValues, err := cluster.ListKeysWithValues(ctx, tasks, candidates)
		if err != nil {
			return err
		}
		for index, page := range askedPages {
			page.RemoveKeys(keysWithValues[index])
		}
	}
	return nil
}
