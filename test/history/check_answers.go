package history

import (
	"fmt"
	"slices"
)

// maxNetworkShare is the promised limit of network_bytes / raw_bytes on Zipfian data.
const maxNetworkShare = 0.01

// reference computes expected answers. It caches the generated batches, and
// each answer by its query and the contents of its snapshot.
type reference struct {
	seed    uint64
	batches map[Batch]generatedBatch
	answers map[string][][]string
}

type generatedBatch struct {
	records  []Record
	rawBytes int
}

// listRecords returns the records of a snapshot by batch, and the statistics that describe them.
func (r *reference) listRecords(table Table, runs []BatchRun) (batches [][]Record, stats ReadStats) {
	for batch := range listBatches(table, runs) {
		generated, isCached := r.batches[batch]
		if !isCached {
			generated.records = GenerateBatch(r.seed, batch)
			for _, record := range generated.records {
				generated.rawBytes += record.countRawBytes()
			}
			r.batches[batch] = generated
		}
		batches = append(batches, generated.records)
		stats.SnapshotRecords += len(generated.records)
		stats.RawBytes += generated.rawBytes
	}
	return batches, stats
}

func (c *checker) checkAnswers() {
	expected := reference{seed: c.history.Seed, batches: map[Batch]generatedBatch{}, answers: map[string][][]string{}}
	for _, read := range c.history.Reads {
		if !read.IsSuccess() {
			continue
		}
		runs, isKnown := c.contents[tableSnapshot{read.Query.Table, read.Snapshot}]
		switch {
		case isKnown:
			c.checkAnswer(read, runs, &expected)
			c.checkNetworkBytes(read)
		case read.Query.Table == Expiring:
			c.Counts["answers unchecked because their snapshot expired first"]++
		default:
			c.addViolation(RuleReplay, "the contents of snapshot %s of %s could never be read: %v",
				read.Snapshot, read.Query.Table, read.Outcome)
		}
	}
}

func (c *checker) checkAnswer(read Read, runs []BatchRun, expected *reference) {
	sql := read.Query.FormatSQL()
	batches, stats := expected.listRecords(read.Query.Table, runs)
	if read.isPostgres() {
		c.Counts["answers checked from the PostgreSQL port"]++
		stats.SnapshotRecords = 0
	}
	// On Expiring, a replay with a window can succeed after a part of its snapshot is gone.
	isWhole := read.Query.Table != Expiring || read.Query.WindowEnd == 0
	if read.Query.IsRestricted {
		if c.Counts["answers checked for a restricted token"]++; read.Stats != (ReadStats{}) {
			c.addViolation(RuleAnswer, "%s on snapshot %s: %v: a restricted token got the stats %+v", sql, read.Snapshot, read.Outcome, read.Stats)
		}
	} else if isWhole && (read.Stats.SnapshotRecords != stats.SnapshotRecords || read.Stats.RawBytes != stats.RawBytes) {
		c.addViolation(RuleAnswer, "%s on snapshot %s: %v: stats are %+v, expected %+v",
			sql, read.Snapshot, read.Outcome, read.Stats, stats)
	}
	if read.Query.Kind == ListBatches {
		return
	}
	c.Counts["answers checked on "+string(read.Query.Table)]++
	if read.Stats.Cached {
		c.Counts["answers checked that used a cache"]++
	}
	key := fmt.Sprint(sql, read.Query.Customer, runs)
	rows, isCached := expected.answers[key]
	if !isCached {
		rows = read.Query.computeAnswer(batches)
		expected.answers[key] = rows
	}
	if !slices.EqualFunc(read.Rows, rows, slices.Equal) {
		c.addViolation(RuleAnswer, "%s (method %q) on snapshot %s: %v: rows are %.200s, expected %.200s",
			sql, read.Query.Method, read.Snapshot, read.Outcome, fmt.Sprint(read.Rows), fmt.Sprint(rows))
	}
}

// checkNetworkBytes checks the planner's mode, top-k and percentile queries on the Zipfian objects of Bulk.
func (c *checker) checkNetworkBytes(read Read) {
	query := read.Query
	canPrune := query.Kind != TopAmounts && query.Kind != DistinctObjects && query.Kind != CountPercentile
	if query.Table != Bulk || query.Method != "" || !canPrune || read.Stats.Cached || read.Stats.RawBytes == 0 {
		return
	}
	share := float64(read.Stats.NetworkBytes) / float64(read.Stats.RawBytes)
	c.MaxNetworkShare = max(c.MaxNetworkShare, share)
	if share == 0 || share >= maxNetworkShare {
		c.addViolation(RuleNetworkBytes, "%s reports %+v, expected above 0 and under 1%% of the raw bytes: %v",
			query.FormatSQL(), read.Stats, read.Outcome)
	}
}
