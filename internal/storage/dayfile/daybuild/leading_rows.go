package daybuild

import (
	"slices"

	"github.com/shardstat/shardstat/internal/base/intpack"
	"github.com/shardstat/shardstat/internal/storage/dayfile"
)

// clusterLeaders is the choice of dayfile.LeadingRows for the key whose part is being built.
type clusterLeaders struct {
	// collidingCodes has the keys that share their hash with another.
	collidingCodes []int64
	// pairs has the leaders in ascending order, each as its cluster above its code.
	pairs []int64
	// otherMaxima has, for each cluster, the largest count and then the largest positive sum of a key that is no leader.
	otherMaxima [2][]int64
	recordCount int64
}

// defineClusterLeaders adds the projections from which a search for the leaders of all clusters usually needs nothing else.
// A whole tier would not do: it has the light keys of the large clusters too, which are most of its cells.
func (p *plan) defineClusterLeaders(f *family, v vocabulary, maxSum columns) {
	if p.FindRole(dayfile.ClusterRole).DistinctCount >= maxLeaderClusters {
		return
	}
	key, hash := listColumns(dayfile.CodeKind, f.subject), listColumns(dayfile.HashKind, f.subject)
	add := func(name string, kept retention, compute func(*builder, dayfile.Projection) stream, groups ...columns) {
		defined := newRankedProjection(name, f.subject.ID, dayfile.TierCount, groups...)
		defined.Rows = dayfile.LeadingRows
		f.add(definition{Projection: defined, retention: kept, compute: compute})
	}
	add("cells of cluster leaders", temporary, (*builder).selectLeadingCells, v.cluster, key, v.dimensions, v.hour, v.count, v.mainSums)
	add("hashed cells of cluster leaders", temporary, (*builder).hashCells, v.cluster, key, v.dimensions, v.hour, hash, v.count, v.mainSums)
	add("bounds beside cluster leaders", optional, (*builder).listOtherMaxima, v.cluster, columns{{Kind: dayfile.MaxCountKind}}, maxSum)
	add("totals of cluster leaders", optional, nil, v.cluster, key, v.dimensions, hash, v.count, v.mainSums)
	add("hourly counts of cluster leaders", optional, nil, v.cluster, key, v.hour, hash, v.count)
	add("counts of cluster leaders", optional, nil, v.cluster, key, hash, v.count)
}

func (b *builder) hashCells(target dayfile.Projection) stream {
	b.addHashColumns(target)
	return b.deriveStream(b.scanBestSource(target), target)
}

// selectLeaders sets b.leaders.
func (b *builder) selectLeaders(key *dayfile.Source) {
	cluster, weights := b.FindRole(dayfile.ClusterRole), columns{countColumn}
	if b.WeightUnit > 0 {
		weights = append(weights, dayfile.Column{Kind: dayfile.PositiveSumKind, Source: b.MainMeasure})
	}
	const clusterColumn, keyColumn, firstWeightColumn = 1, 2, 3
	totals := newRankedProjection("totals for leaders", key.ID, dayfile.TierCount, listColumns(dayfile.TierKind, key), listColumns(dayfile.CodeKind, cluster, key), weights)
	largest := make([]largestWeights, len(weights))
	for index := range largest {
		largest[index], b.leaders.otherMaxima[index] = b.newLargestWeights(maxLeadingKeys), make([]int64, cluster.DistinctCount+1)
	}
	b.computeStream(totals).produce(func(batch cellBatch) {
		clusters := batch.ReadColumn(clusterColumn)
		for index := range largest {
			for cell, weight := range batch.ReadColumn(firstWeightColumn + index) {
				largest[index].addWeight(clusters[cell], weight)
			}
		}
	})
	slices.Sort(b.leaders.collidingCodes)
	b.computeStream(totals).produce(func(batch cellBatch) {
		codes, counts, sums := batch.ReadColumn(keyColumn), batch.ReadColumn(firstWeightColumn), batch.ReadColumn(len(totals.Columns)-1)
		countMaxima, sumMaxima, last := b.leaders.otherMaxima[0], b.leaders.otherMaxima[len(largest)-1], &largest[len(largest)-1]
		for cell, owner := range batch.ReadColumn(clusterColumn) {
			if largest[0].isLeader(owner, counts[cell]) || last.isLeader(owner, sums[cell]) {
				if _, isColliding := slices.BinarySearch(b.leaders.collidingCodes, codes[cell]); !isColliding {
					b.leaders.pairs, b.leaders.recordCount = append(b.leaders.pairs, owner<<32|codes[cell]), b.leaders.recordCount+counts[cell]
					continue
				}
			}
			countMaxima[owner] = max(countMaxima[owner], counts[cell])
			sumMaxima[owner] = max(sumMaxima[owner], sums[cell])
		}
	})
	slices.Sort(b.leaders.pairs)
}

// selectLeadingCells returns the cells of target, whose first columns are the cluster and the key, from those of all records.
func (b *builder) selectLeadingCells(target dayfile.Projection) stream {
	b.selectLeaders(b.FindSource(target.Ranked))
	pairs, ofAllRows := b.leaders.pairs, target
	ofAllRows.Rows = dayfile.AllRows
	all := b.deriveStream(b.scanBestSource(ofAllRows), target)
	selected := all
	selected.produce = func(emit func(cellBatch)) {
		buffers, output := intpack.TakeBuffers(len(target.Columns)), make(columnBatch, len(target.Columns))
		defer intpack.ReleaseBuffers(buffers...)
		var cells []int
		// The first leader from lastPair on is pairs[next].
		lastPair, next := int64(0), 0
		all.produce(func(batch cellBatch) {
			clusters := batch.ReadColumn(0)
			cells = cells[:0]
			for cell, code := range batch.ReadColumn(1) {
				pair := clusters[cell]<<32 | code
				if pair < lastPair || next < len(pairs) && pair > pairs[next] {
					next, _ = slices.BinarySearch(pairs, pair)
				}
				if lastPair = pair; next < len(pairs) && pair == pairs[next] {
					cells = append(cells, cell)
				}
			}
			for column := 0; column < len(output) && len(cells) > 0; column++ {
				input := batch.ReadColumn(column)
				output[column] = buffers[column][:len(cells)]
				for position, cell := range cells {
					output[column][position] = input[cell]
				}
			}
			if len(cells) > 0 {
				emit(output)
			}
		})
	}
	return selected
}

// listOtherMaxima returns a cell of target for each cluster.
func (b *builder) listOtherMaxima(target dayfile.Projection) stream {
	cells := stream{Projection: target, groupColumnCount: 1}
	cells.CellCount = len(b.leaders.otherMaxima[0])
	cells.produce = func(emit func(cellBatch)) {
		for start := 0; start < cells.CellCount; start += intpack.MaxCount {
			end := min(start+intpack.MaxCount, cells.CellCount)
			output := columnBatch{make([]int64, end-start)}
			for index := range output[0] {
				output[0][index] = int64(start + index)
			}
			for _, maxima := range b.leaders.otherMaxima[:len(target.Columns)-1] {
				output = append(output, maxima[start:end])
			}
			emit(output)
		}
	}
	return cells
}
