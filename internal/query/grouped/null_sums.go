package grouped

import (
	"cmp"
	"context"
	"slices"

	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/aggregate"
	"github.com/shardstat/shardstat/internal/query/keyed"
	"github.com/shardstat/shardstat/internal/query/nullsums"
)

// KeyHasher returns the result of KeyReader.HashCodes for the code whose cells are key.
type KeyHasher func(key aggregate.GroupKey) uint64

// FindNullSums returns, for each of query.Groups, the keys with NULL sums that are among its leaders if such sums rank first.
func FindNullSums(ctx context.Context, cluster Cluster, query LeaderQuery, hashKey KeyHasher) ([]nullsums.Result, error) {
	recordCount, pageMemory := sumCounts(query.Groups), memory.NewAllowance(ctx)
	defer pageMemory.Release()
	return nullsums.Find(ctx, &nullSumCluster{query, cluster, hashKey, pageMemory}, nullsums.Query{
		GroupCount: len(query.Groups), K: query.Ranking.K, KeepsTies: query.Ranking.KeepsTies,
		TaskCount: query.TaskCount, RecordCount: uint64(recordCount),
		MaxKeyCount: int(query.MaxGroupBytes / (query.KeyBytes + listedKeyBytes)), ExchangeRoundCount: int(recordCount * query.KeyBytes / query.MaxRoundBytes),
	})
}

// listedKeyBytes is the memory of a key in a page and in a verification, besides its cells.
const listedKeyBytes = 96

// nullSumCluster implements nullsums.Cluster. A value.Key of that package is an aggregate.GroupKey.
type nullSumCluster struct {
	LeaderQuery
	cluster Cluster
	hashKey KeyHasher
	// pageMemory covers all pages of the search.
	pageMemory *memory.Allowance
}

func compareGroupKeys(a, b value.Key) int {
	return aggregate.GroupKey(a).Compare(aggregate.GroupKey(b))
}

func (c *nullSumCluster) newRequest(kind Kind, tasks nullsums.TaskRange) Request {
	return Request{Kind: kind, HashBytes: c.HashBytes, IsCompressed: true, IsDeflated: true, Tasks: tasks}
}

func (c *nullSumCluster) ListPages(ctx context.Context, requests []nullsums.PageRequest) ([]nullsums.Page, error) {
	subrequests := make([]subrequest, len(requests))
	for index, request := range requests {
		group := c.Groups[request.Group]
		subrequests[index] = subrequest{
			group: group.Key, body: encodePageRequest(request),
			taskBytes:   sectionBytes + c.KeyBytes*float64(min(group.Count, uint64(request.TaskSize*c.TaskCount))),
			mergedBytes: sectionBytes + c.KeyBytes*float64(min(group.Count, uint64(request.Size))),
		}
	}
	sections, err := runSubrequests(ctx, c.cluster, c.Sizes, "grouped NULL sums", c.newRequest(kindNullSums, nullsums.TaskRange{}), subrequests)
	if err != nil {
		return nil, err
	}
	pages := make([]nullsums.Page, len(sections))
	for index, section := range sections {
		if pages[index], err = decodePage(section, c.pageMemory); err != nil {
			return nil, err
		}
	}
	return pages, nil
}

func (c *nullSumCluster) ListKeysWithValues(ctx context.Context, tasks nullsums.TaskRange, candidates []nullsums.Candidates) ([][]value.Key, error) {
	request := c.newRequest(kindVerify, tasks)
	request.SkipsNullSums = true
	subrequests := make([]subrequest, len(candidates))
	for index, asked := range candidates {
		group, keyCount := c.Groups[asked.Group], uint64(len(asked.Keys))
		subrequests[index] = subrequest{
			group: group.Key, body: request.encodeCandidates(asked.Keys, c.hashKey),
			taskBytes:   sectionBytes + c.KeyBytes*float64(min(group.Count, keyCount*uint64(tasks.CountTasks(c.TaskCount)))),
			mergedBytes: sectionBytes + c.KeyBytes*float64(keyCount),
		}
	}
	sections, err := runSubrequests(ctx, c.cluster, c.Sizes, "grouped values", request, subrequests)
	if err != nil {
		return nil, err
	}
	keysWithValues, allowance := make([][]value.Key, len(sections)), memory.NewAllowance(ctx)
	defer allowance.Release()
	for index, section := range sections {
		if section == nil { // The tasks have no record of the group.
			continue
		}
		totals, err := decodeLeaders(section, allowance)
		if err != nil {
			return nil, err
		}
		keysWithValues[index] = listKeysWithValues(totals)
	}
	return keysWithValues, nil
}

func listKeysWithValues(totals []keyed.KeyTotal) (keys []value.Key) {
	for _, total := range totals {
		if total.Valid {
			keys = append(keys, value.Key(total.Key))
		}
	}
	return keys
}

// encodeCandidates returns the body of a subrequest that verifies keys.
func (r *Request) encodeCandidates(keys []value.Key, hashKey KeyHasher) []byte {
	hashes := make([]uint64, len(keys))
	for index, key := range keys {
		hashes[index] = hashKey(aggregate.GroupKey(key))
	}
	slices.Sort(hashes)
	var body wire.Writer
	body.PutUint(0) // No flag is set.
	for _, hash := range slices.Compact(hashes) {
		r.getHashFormat(false).putHash(&body, hash)
	}
	return body.Buffer
}

// encodePageRequest omits request.Group. The empty After of a first page is no aggregate.GroupKey of ranked keys.
func encodePageRequest(request nullsums.PageRequest) []byte {
	var body wire.Writer
	body.PutUint(uint64(request.TaskSize))
	body.PutUint(uint64(request.Size))
	body.PutString(string(request.After.Key))
	return body.Buffer
}

func readPageRequest(body *wire.Reader) (request nullsums.PageRequest) {
	request.TaskSize, request.Size = max(int(body.ReadUint()), 1), max(int(body.ReadUint()), 1)
	if after := body.ReadString(); after != "" {
		request.After = value.New(value.Key(after))
	}
	return request
}

func countPageBytes(page nullsums.Page) (byteCount int64) {
	for _, key := range page.Keys {
		byteCount += int64(len(key)) + listedKeyBytes
	}
	return byteCount
}

// decodePage reads a section, and adds the memory of its result to allowance. A group without a section has no candidate.
func decodePage(section []byte, allowance *memory.Allowance) (page nullsums.Page, _ error) {
	if section == nil {
		return page, nil
	}
	reader := wire.NewReader(section)
	page.AddEncoded(compareGroupKeys, reader)
	return page, cmp.Or(reader.Finish(), allowance.Add(countPageBytes(page)))
}
