package daybuild_test

import (
	"fmt"
	"maps"
	"slices"
	"sort"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/storage/dayfile"
	"github.com/shardstat/shardstat/internal/storage/projection"
	"github.com/shardstat/shardstat/internal/storage/segment/segmenttest"
)

// reference computes projections from rows, one cell at a time. It takes only the tiers and the zones from the file, since any are correct.
type reference struct {
	file *dayfile.File
	// rows holds the rows of the file's spans, by dayfile.Rows.
	rows         [dayfile.LeadingRows + 1][]segmenttest.Row
	dictionaries map[schema.ColumnID][]value.Key
	tiers        map[schema.ColumnID]map[int64]int64
}

func readCells(t *testing.T, file *dayfile.File, listed *dayfile.Projection) (cells [][]int64) {
	file.OpenProjection(listed).Scan(t.Context(), nil, func(page *projection.Page) bool {
		for index := range page.CountSelected() {
			cell := make([]int64, len(listed.Columns))
			for column := range cell {
				cell[column] = page.ReadColumn(column)[index]
			}
			cells = append(cells, cell)
		}
		return true
	})
	return cells
}

// checkFile compares everything in file with a naive computation on batches.
func checkFile(t *testing.T, file *dayfile.File, batches []*batch.Batch, hasher keyhash.Hasher) {
	r := &reference{file: file, dictionaries: map[schema.ColumnID][]value.Key{}, tiers: map[schema.ColumnID]map[int64]int64{}}
	r.selectRows(batches)
	require.Len(t, r.rows[dayfile.AllRows], int(file.RecordCount))
	allRows := segmenttest.ListRows(batches)
	for _, source := range file.Sources {
		if source.Role.IsCoded() {
			r.checkDictionary(t, source, allRows)
		}
		if len(source.Tiers) > 0 {
			r.checkTiers(t, source, hasher)
		}
	}
	if key := file.FindRole(dayfile.KeyRole); key != nil {
		r.checkClusterLeaders(t, *key, hasher)
	}
	for index := range file.Projections {
		listed := &file.Projections[index]
		if listed.Columns[0].Kind == dayfile.SoleClusterKind {
			require.Equal(t, r.computeHashPrefixes(listed), readCells(t, file, listed))
			continue
		}
		if listed.Rows == dayfile.LeadingRows && listed.FindColumn(dayfile.MaxCountKind, 0) >= 0 {
			continue
		}
		expected, actual := r.computeCells(listed), readCells(t, file, listed)
		require.Len(t, actual, listed.CellCount)
		omitClusters(listed, expected, actual)
		require.True(t, slices.EqualFunc(expected, actual, slices.Equal), "projection %q with the columns %v", listed.Name, listed.Columns)
	}
}

// omitClusters removes the sole clusters from expected in the tiers for which actual has none.
func omitClusters(listed *dayfile.Projection, expected, actual [][]int64) {
	column, tierColumn := len(listed.Columns)-1, listed.FindColumn(dayfile.TierKind, listed.Ranked)
	if listed.Columns[column].Kind != dayfile.SoleClusterKind {
		return
	}
	var hasClusters [dayfile.TierCount]bool
	for _, cell := range actual {
		hasClusters[cell[tierColumn]] = hasClusters[cell[tierColumn]] || cell[column] != dayfile.SeveralClusters
	}
	for _, cell := range expected {
		if !hasClusters[cell[tierColumn]] {
			cell[column] = dayfile.SeveralClusters
		}
	}
}

func (r *reference) selectRows(batches []*batch.Batch) {
	time := r.file.FindRole(dayfile.TimeRole)
	for _, span := range r.file.Spans {
		for sequence := span.Start; sequence < span.End; sequence++ {
			rowSpan := r.file.RowSpans[slices.IndexFunc(r.file.RowSpans, func(each dayfile.RowSpan) bool { return sequence < each.Span.End })]
			for _, row := range segmenttest.ListRows(batches[sequence : sequence+1]) {
				r.rows[dayfile.AllRows] = append(r.rows[dayfile.AllRows], row)
				if time == nil || !row[time.ID-1].Valid {
					continue
				}
				if number := row[time.ID-1].Key.Int(); number < rowSpan.PunctualStart || number > rowSpan.PunctualEnd {
					r.rows[dayfile.OutlyingRows] = append(r.rows[dayfile.OutlyingRows], row)
				}
			}
		}
	}
}

func (r *reference) checkDictionary(t *testing.T, source dayfile.Source, rows []segmenttest.Row) {
	distinct := map[value.Key]bool{}
	for _, row := range rows {
		if row[source.ID-1].Valid {
			distinct[row[source.ID-1].Key] = true
		}
	}
	expected := slices.Sorted(maps.Keys(distinct))
	r.dictionaries[source.ID] = expected
	require.Len(t, expected, source.DistinctCount)
	for _, stride := range []int{1, 7} {
		var codes []uint32
		for code := 0; code < len(expected); code += stride {
			codes = append(codes, uint32(code))
		}
		seen := map[int]bool{}
		for index, key := range r.file.OpenDictionary(source.ID).ScanKeys(codes) {
			require.True(t, !seen[index] && expected[codes[index]] == value.Key(key), "column %d, code %d", source.ID, codes[index])
			seen[index] = true
		}
		require.Len(t, seen, len(codes))
	}
}

func (r *reference) getHash(id schema.ColumnID, code int64, hasher keyhash.Hasher) int64 {
	key := r.dictionaries[id][code]
	if r.file.FindSource(id).Type == value.Text {
		return int64(hasher.HashText([]byte(key)))
	}
	return int64(hasher.HashInt(key.Int()))
}

// checkTiers reads the tiers of the keys, and checks their counts, and that keys with one hash share a tier.
func (r *reference) checkTiers(t *testing.T, source dayfile.Source, hasher keyhash.Hasher) {
	listed := &r.file.Projections[slices.IndexFunc(r.file.Projections, func(each dayfile.Projection) bool {
		return each.Ranked == source.ID && each.Columns[0].Kind == dayfile.HashKind
	})]
	tiers, tiersByHash := map[int64]int64{int64(source.DistinctCount): int64(source.NullTier)}, map[int64]int64{}
	for _, cell := range readCells(t, r.file, listed) {
		code, tier := cell[listed.FindColumn(dayfile.CodeKind, source.ID)], cell[listed.FindColumn(dayfile.TierKind, source.ID)]
		hash := r.getHash(source.ID, code, hasher)
		if other, isSeen := tiersByHash[hash]; isSeen {
			require.Equal(t, other, tier)
		}
		tiers[code], tiersByHash[hash] = tier, tier
	}
	r.tiers[source.ID] = tiers
	keyCounts := map[int64]int{}
	for _, cell := range readCells(t, r.file, listed) {
		keyCounts[cell[0]]++
	}
	for hash, keyCount := range keyCounts {
		require.Equal(t, keyCount == 1, source.IsHashUnique(hash))
	}
	expected, seen := make([]dayfile.Tier, dayfile.TierCount), map[int64]bool{}
	for _, row := range r.rows[dayfile.AllRows] {
		code := r.getCode(row, source.ID)
		if expected[tiers[code]].RecordCount++; !seen[code] {
			expected[tiers[code]].KeyCount++
		}
		seen[code] = true
	}
	require.Equal(t, expected, source.Tiers)
}

func (r *reference) getCode(row segmenttest.Row, id schema.ColumnID) int64 {
	if !row[id-1].Valid {
		return int64(len(r.dictionaries[id]))
	}
	code, _ := slices.BinarySearch(r.dictionaries[id], row[id-1].Key)
	return int64(code)
}

// getGroupValue returns the value of a sort column other than the sole cluster.
func (r *reference) getGroupValue(row segmenttest.Row, column dayfile.Column) int64 {
	cell := row[column.Source-1]
	switch {
	case column.Kind == dayfile.TierKind:
		return r.tiers[column.Source][r.getCode(row, column.Source)]
	case !cell.Valid && column.Kind == dayfile.HashKind:
		return 0
	case !cell.Valid:
		return r.file.GetNull(column)
	case column.Kind == dayfile.CodeKind:
		return r.getCode(row, column.Source)
	case column.Kind == dayfile.HashKind:
		return r.getHash(column.Source, r.getCode(row, column.Source), keyhash.Hasher{})
	case column.Kind == dayfile.ZoneKind:
		starts, code := r.file.ReadZoneStarts(column.Source), r.getCode(row, column.Source)
		return int64(sort.Search(len(starts), func(zone int) bool { return int64(starts[zone]) > code }) - 1)
	case column.Kind == dayfile.BucketKind:
		return r.file.GetBucket(column, cell.Key.Int())
	case column.Kind == dayfile.TimeSlotKind:
		return dayfile.GetTimeSlot(cell.Key.Int(), column.Width)
	}
	return cell.Key.Int()
}

func (r *reference) computeCells(listed *dayfile.Projection) (cells [][]int64) {
	groups := map[string][]segmenttest.Row{}
	hasHashes := listed.FindColumn(dayfile.HashKind, listed.Ranked) >= 0 && listed.FindColumn(dayfile.CountKind, 0) < 0
	for _, row := range r.rows[listed.Rows] {
		if listed.Ranked != 0 && (int(r.tiers[listed.Ranked][r.getCode(row, listed.Ranked)]) >= listed.EndTier || hasHashes && !row[listed.Ranked-1].Valid) {
			continue
		}
		var key []byte
		for _, column := range listed.Columns[:listed.SortColumnCount] {
			if column.Kind != dayfile.SoleClusterKind {
				key = value.AppendIntKey(key, r.getGroupValue(row, column))
			}
		}
		groups[string(key)] = append(groups[string(key)], row)
	}
	for _, key := range slices.Sorted(maps.Keys(groups)) {
		var cell []int64
		for _, column := range listed.Columns {
			cell = append(cell, r.computeColumn(groups[key], column, listed.Ranked))
		}
		cells = append(cells, cell)
	}
	return cells
}

func (r *reference) computeColumn(rows []segmenttest.Row, column dayfile.Column, ranked schema.ColumnID) (result int64) {
	totalsByKey, values := map[value.Value]int64{}, []int64{}
	switch column.Kind {
	case dayfile.SoleClusterKind:
		if slices.ContainsFunc(rows, func(row segmenttest.Row) bool { return row[column.Source-1] != rows[0][column.Source-1] }) {
			return dayfile.SeveralClusters
		}
		return r.getCode(rows[0], column.Source)
	case dayfile.MinKind, dayfile.MaxKind:
		for _, row := range rows {
			values = append(values, r.getGroupValue(row, dayfile.Column{Kind: dayfile.ValueKind, Source: column.Source}))
		}
		return map[dayfile.Kind]int64{dayfile.MinKind: slices.Min(values), dayfile.MaxKind: slices.Max(values)}[column.Kind]
	case dayfile.MaxCountKind, dayfile.MaxSumKind:
		for _, row := range rows {
			totalsByKey[row[ranked-1]] += getTerm(row, column)
			result = max(result, totalsByKey[row[ranked-1]])
		}
		return result
	case dayfile.CountKind, dayfile.ValueCountKind, dayfile.SumKind:
		for _, row := range rows {
			result += getTerm(row, column)
		}
		return result
	default:
		return r.getGroupValue(rows[0], column)
	}
}

// getTerm returns what row adds to an aggregate.
func getTerm(row segmenttest.Row, column dayfile.Column) int64 {
	switch {
	case column.Source != 0 && !row[column.Source-1].Valid:
		return 0
	case column.Source == 0 || column.Kind == dayfile.ValueCountKind:
		return 1
	case column.Kind == dayfile.SumKind:
		return row[column.Source-1].Key.Int()
	case column.Kind == dayfile.MaxSumKind:
		return max(row[column.Source-1].Key.Int(), 0)
	}
	panic(fmt.Sprintf("the column %v is not a sum", column))
}

// listLiveSpans retracts each batch for which isRetracted is true.
func listLiveSpans(batchCount int, isRetracted func() bool) []snapshot.Span {
	var retracted []snapshot.Span
	for sequence := range snapshot.Sequence(batchCount) {
		if isRetracted() {
			retracted = append(retracted, snapshot.Span{Start: sequence, End: sequence + 1})
		}
	}
	return snapshot.AppendLiveSpans([]snapshot.Span{}, snapshot.Sequence(batchCount), retracted)
}
