package topk

import (
	"cmp"
	"context"
	"slices"

	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/aggregate"
	"github.com/shardstat/shardstat/internal/query/nullsums"
)

// findNullSums adds the first groups whose sum is NULL to best, if those rank first.
func (s *search) findNullSums(ctx context.Context) (bool, error) {
	if !s.Order.NullSumsFirst || !s.summary.MayHaveNullSums {
		return false, nil
	}
	recordCount := float64(s.summary.RecordCount)
	results, err := nullsums.Find(ctx, nullSumCluster{s}, nullsums.Query{
		GroupCount: 1, K: s.K, TaskCount: s.TaskCount, RecordCount: s.RecordCount,
		MaxKeyCount:        min(s.limits.candidateLimit, int(s.limits.nodeMemoryBytes/(s.KeyBytes+decodedKeyBytes))),
		ExchangeRoundCount: s.countExactSlices(recordCount, recordCount),
	})
	if err != nil {
		return false, err
	}
	if !results[0].IsComplete {
		return s.shuffle(ctx)
	}
	for _, key := range results[0].Keys {
		s.best = append(s.best, Group{Key: value.New(key)})
	}
	s.best = s.Order.selectBest(s.best, s.K)
	return len(results[0].Keys) >= s.K, nil
}

// nullSumCluster implements nullsums.Cluster for the one group of a search.
type nullSumCluster struct{ *search }

func (c nullSumCluster) ListPages(ctx context.Context, requests []nullsums.PageRequest) ([]nullsums.Page, error) {
	asked, keyBytes := requests[0], c.KeyBytes+1
	request := Request{Kind: NullSums, After: asked.After, TaskLimit: asked.TaskSize, MergeLimit: asked.Size, Order: c.Order}
	volume := Volume{TaskBytes: float64(asked.TaskSize*c.TaskCount) * keyBytes, MergedBytes: float64(asked.Size) * keyBytes}
	reports, err := c.cluster.RunRound(ctx, Round{Request: request, Volume: volume, Method: "NULL sums"})
	if err != nil {
		return nil, err
	}
	operator := c.newOperator(request)
	operator.Memory = memory.NewAllowance(ctx)
	defer operator.Memory.Release()
	page, err := operator.mergePages(reports)
	return []nullsums.Page{page}, err
}

func (c nullSumCluster) ListKeysWithValues(ctx context.Context, tasks nullsums.TaskRange, candidates []nullsums.Candidates) ([][]value.Key, error) {
	selected := make([]candidate, len(candidates[0].Keys))
	for index, key := range candidates[0].Keys {
		selected[index].prefix = getPrefix(c.Format.hashKey(key), c.bounds.bitCount)
	}
	slices.SortFunc(selected, comparePrefixes)
	request := c.selectCandidates(slices.Compact(selected))
	request.Kind, request.SkipsNullSums, request.CompressesQuickly = Keys, true, c.isLarge()
	listBytes := float64(len(selected)) * (c.KeyBytes + totalBytes)
	reports, err := c.cluster.RunRound(ctx, Round{
		Request: request, Volume: Volume{TaskBytes: listBytes * float64(tasks.CountTasks(c.TaskCount)), MergedBytes: listBytes},
		Tasks: tasks, Method: "values", CandidateCount: len(selected),
	})
	if err != nil {
		return nil, err
	}
	operator := c.newOperator(request)
	operator.Memory = memory.NewAllowance(ctx)
	defer operator.Memory.Release()
	_, entries, err := operator.mergeKeys(reports)
	keys := make([]value.Key, len(entries))
	for index, entry := range entries {
		keys[index] = entry.Item.key
	}
	return [][]value.Key{keys}, err
}

// reportNullSums returns the task's page. A source lists the keys without a value in one of its segments, which another may have.
func (o *Operator) reportNullSums(source Source) (_ []byte, err error) {
	var page nullsums.Page
	var ranges []keyhash.Range
	keyBytes := 0
	source.ScanFirstKeys(Page{After: o.After, Size: o.MergeLimit, IsDescending: o.Order.LargestKeyFirst, OnlyNullSums: true}, func(key []byte, _ aggregate.Total) {
		if err != nil {
			return
		}
		keyBytes += len(key)
		err = o.coverKeys(keyBytes)
		page.Keys = append(page.Keys, value.Key(key))
	})
	if err != nil {
		return nil, err
	}
	if len(page.Keys) == o.MergeLimit {
		page.End = value.New(page.Keys[len(page.Keys)-1])
	}
	hasValue := make(map[value.Key]bool, len(page.Keys))
	for _, key := range page.Keys {
		hash := o.Format.hashKey(key)
		ranges, hasValue[key] = append(ranges, keyhash.Range{Start: hash, End: hash + 1}), false
	}
	slices.SortFunc(ranges, func(a, b keyhash.Range) int { return cmp.Compare(a.Start, b.Start) })
	if len(ranges) > 0 {
		source.ScanKeys(slices.Compact(ranges), func(key []byte, total aggregate.Total) {
			if _, isListed := hasValue[value.Key(key)]; isListed {
				hasValue[value.Key(key)] = total.Valid
			}
		})
	}
	page.Keys = slices.DeleteFunc(page.Keys, func(key value.Key) bool { return hasValue[key] })
	page.Normalize(o.Order.compareKeys, o.TaskLimit)
	return encodePage(page), nil
}

func encodePage(page nullsums.Page) []byte {
	var writer wire.Writer
	page.Write(&writer)
	return wire.CompressEagerly(writer.Buffer)
}

func (o *Operator) mergePages(reports [][]byte) (page nullsums.Page, _ error) {
	pageBytes := 0
	for _, report := range reports {
		pageBytes += wire.GetDecompressedSize(report)
		if err := o.coverKeys(pageBytes); err != nil {
			return page, err
		}
		encoded, err := wire.Decompress(report)
		if err != nil {
			return page, err
		}
		reader := wire.NewReader(encoded)
		page.AddEncoded(o.Order.compareKeys, reader)
		if err := reader.Finish(); err != nil {
			return page, err
		}
	}
	page.Normalize(o.Order.compareKeys, o.MergeLimit)
	return page, nil
}
