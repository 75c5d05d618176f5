package daybuild_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/storage/dayfile"
	"github.com/shardstat/shardstat/internal/storage/dayfile/dayfiletest"
	"github.com/shardstat/shardstat/internal/storage/segment/segmenttest"
)

// By their weights alone, all keys of this extent would be in the last two tiers.
func TestLeadersOfEachClusterAreInAHeavierTier(t *testing.T) {
	const url, customer, customerCount, leaderCount, leaderTier = 3, 5, 4, 5, 5
	records := batch.New(&schema.Table{Columns: []schema.Column{segmenttest.Columns[url-1], segmenttest.Columns[customer-1]}})
	for owner := range customerCount {
		for key := range 300 {
			recordCount := 2
			if key < leaderCount {
				recordCount = 3
			}
			for range recordCount {
				records.Vectors[0].AppendText(fmt.Appendf(nil, "/%d/%d", owner, key))
				records.Vectors[1].AppendText(fmt.Append(nil, owner))
				records.RowCount++
			}
		}
	}
	options := dayfiletest.GetSmallOptions()
	options.Roles = map[schema.ColumnID]dayfile.Role{url: dayfile.KeyRole, customer: dayfile.ClusterRole}
	file := dayfiletest.Build(t, dayfiletest.BuildSegments(t, rand.New(rand.NewPCG(1, 1)), []*batch.Batch{records}), nil, options)
	expected := dayfile.Tier{KeyCount: customerCount * leaderCount, RecordCount: 3 * customerCount * leaderCount}
	require.Equal(t, expected, file.FindSource(url).Tiers[leaderTier], "keys that tie at the end of a cluster's list stay in their tier")
}

// computeHashPrefixes returns the cells of a projection of sole clusters and hash prefixes.
func (r *reference) computeHashPrefixes(listed *dayfile.Projection) (cells [][]int64) {
	rowsByKey := map[int64][]segmenttest.Row{}
	for _, row := range r.rows[dayfile.AllRows] {
		if code := r.getCode(row, listed.Ranked); row[listed.Ranked-1].Valid {
			rowsByKey[code] = append(rowsByKey[code], row)
		}
	}
	for code, rows := range rowsByKey {
		prefix := r.getHash(listed.Ranked, code, keyhash.Hasher{}) >> listed.Columns[1].Shift
		cells = append(cells, []int64{r.computeColumn(rows, listed.Columns[0], listed.Ranked), prefix})
	}
	slices.SortFunc(cells, slices.Compare)
	return slices.CompactFunc(cells, slices.Equal)
}

// checkClusterLeaders takes the leaders from the file, since any are correct. It sets their rows, and checks their hashes and the bounds on all other keys.
func (r *reference) checkClusterLeaders(t *testing.T, source dayfile.Source, hasher keyhash.Hasher) {
	isLeader, keyCounts := map[[2]int64]bool{}, map[int64]int{}
	for code := range r.tiers[source.ID] {
		if int(code) < source.DistinctCount {
			keyCounts[r.getHash(source.ID, code, hasher)]++
		}
	}
	var bounds *dayfile.Projection
	hasLeaders := false
	for index, listed := range r.file.Projections {
		switch {
		case listed.Rows != dayfile.LeadingRows || listed.Ranked != source.ID:
		case listed.FindColumn(dayfile.MaxCountKind, 0) >= 0:
			bounds = &r.file.Projections[index]
		default:
			hasLeaders = true
			for _, cell := range readCells(t, r.file, &listed) {
				if isLeader[[2]int64(cell)] = true; int(cell[1]) < source.DistinctCount {
					require.Equal(t, 1, keyCounts[r.getHash(source.ID, cell[1], hasher)], "another key has the hash of a leader")
				}
			}
		}
	}
	if !hasLeaders {
		return
	}
	cluster := r.file.FindRole(dayfile.ClusterRole)
	otherRows := make([][]segmenttest.Row, cluster.DistinctCount+1)
	for _, row := range r.rows[dayfile.AllRows] {
		if owner := r.getCode(row, cluster.ID); isLeader[[2]int64{owner, r.getCode(row, source.ID)}] {
			r.rows[dayfile.LeadingRows] = append(r.rows[dayfile.LeadingRows], row)
		} else {
			otherRows[owner] = append(otherRows[owner], row)
		}
	}
	if bounds == nil {
		return
	}
	var expected [][]int64
	for owner, rows := range otherRows {
		cell := []int64{int64(owner)}
		for _, column := range bounds.Columns[1:] {
			cell = append(cell, r.computeColumn(rows, column, source.ID))
		}
		expected = append(expected, cell)
	}
	require.Equal(t, expected, readCells(t, r.file, bounds))
}
