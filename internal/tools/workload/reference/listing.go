package reference

import "github.com/shardstat/shardstat/internal/tools/workload"

// listRows sends the unclaimed keys of rows that lie in suspects to their owners.
func (t *thread) listRows(a *accumulator, rows []int32) {
	records, partitions := &t.chunk.records, t.scratch[:len(rows)]
	for searchIndex := range a.request.Searches {
		search := &a.request.Searches[searchIndex]
		column, codes, weights := t.plan.dataset.GetColumn(search.Column), records[search.Column], a.findPartitions(search, records, rows, partitions)
		for index, partition := range partitions {
			key := KeyTotal{codes[rows[index]], getWeight(weights, rows[index])}
			if partition < 0 || search.Suspects.getBit(uint64(search.getBucket(int(partition), key.Code))) == 0 || a.isClaimed(search, partition, key.Code) {
				continue
			}
			if search.IsDense && t.dense.addKey(key.Code) {
				continue
			}
			// A record of weight 0 only shows that its key exists. If all weights are 0, this spares sending every key.
			if key.Total > 0 || t.order.ranksBefore(column, key, search.Leaders[partition]) {
				t.sender.addKey(keyEntry{key, uint32(a.firstRankings[searchIndex]) + uint32(partition)})
			}
		}
		if search.IsDense {
			t.dense.flush(a.request)
		}
	}
}

func (a *accumulator) isClaimed(search *Search, partition int32, code int64) bool {
	query := &a.request.Query
	if query.Aggregates[search.Aggregate].Function == workload.Mode {
		return code == a.request.Claims[partition][search.Aggregate]
	}
	group := a.partitions.groups[partition]
	group[len(query.GroupBy)-1] = code
	return a.groups.findGroup(group) >= 0
}

func (o *valueOrder) ranksBefore(column *workload.Column, key, leader KeyTotal) bool {
	return key.Total > leader.Total || key.Total == leader.Total && o.compareCodes(column, key.Code, leader.Code) < 0
}
