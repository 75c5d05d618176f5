package daybuild

import (
	"slices"

	"github.com/shardstat/shardstat/internal/base/intpack"
	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/storage/dayfile"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// hashKeys returns the hash, the code and the sole cluster of each non-NULL key in weights.
func (b *builder) hashKeys(weights *table, source *dayfile.Source) stream {
	soleCluster := listColumns(dayfile.SoleClusterKind, b.listRole(dayfile.ClusterRole)...)
	cells := stream{Projection: newProjection("key hashes", listColumns(dayfile.HashKind, source), listColumns(dayfile.CodeKind, source), soleCluster)}
	cells.CellCount, cells.groupColumnCount, cells.SortColumnCount = weights.CellCount, cells.SortColumnCount, 0
	cells.produce = func(emit func(cellBatch)) {
		hasher, buffers := keyHasher{dictionary: b.openDictionary(source)}, intpack.TakeBuffers(2)
		defer intpack.ReleaseBuffers(buffers...)
		b.scanTable(weights, nil).produce(func(batch cellBatch) {
			codes := batch.ReadColumn(0)
			if codes[len(codes)-1] == int64(source.DistinctCount) {
				codes = codes[:len(codes)-1]
			}
			output := columnBatch{buffers[0][:len(codes)], codes, buffers[1][:len(codes)]}
			for index, code := range codes {
				output[0][index] = int64(hasher.getHash(int(code)))
			}
			if len(soleCluster) > 0 {
				lowest, highest := batch.ReadColumn(len(weights.Columns)-2), batch.ReadColumn(len(weights.Columns)-1)
				for index := range codes {
					if output[2][index] = lowest[index]; lowest[index] != highest[index] {
						output[2][index] = dayfile.SeveralClusters
					}
				}
			}
			emit(output)
		})
	}
	return cells
}

// keyHasher hashes the values of mostly ascending codes, a group at a time. The code of NULL gets 0.
type keyHasher struct {
	dictionary *segment.Dictionary
	firstCode  int
	digests    []segment.Digest
}

func (h *keyHasher) getHash(code int) keyhash.Hash {
	if code == h.dictionary.DistinctCount {
		return 0
	}
	if code < h.firstCode || code >= h.firstCode+len(h.digests) {
		chunk := h.dictionary.FindChunk(code)
		reader, start := chunk.Column.NewDigestReader(), code-chunk.FirstCode
		h.firstCode, h.digests = code, reader.AppendDigests(h.digests[:0], start, min(start+segment.DigestChunkSize, chunk.Column.DistinctCount))
	}
	return h.digests[code-h.firstCode].GetHash()
}

// addHashColumns adds a table that target, whose last sort columns are hashes, can be derived from. For each of
// those it sorts the cells by the identifier, so that they meet the dictionary in its order. A leading tier stays first.
func (b *builder) addHashColumns(target dayfile.Projection) {
	for position, hash := range target.Columns[:target.SortColumnCount] {
		if hash.Kind != dayfile.HashKind {
			continue
		}
		code := dayfile.Column{Kind: dayfile.CodeKind, Source: hash.Source}
		leading := columns{code}
		if target.Columns[0].Kind == dayfile.TierKind {
			leading = columns{target.Columns[0], code}
		}
		others := slices.DeleteFunc(slices.Clone(target.Columns[:position]), func(column dayfile.Column) bool { return slices.Contains(leading, column) })
		byCode := newRankedProjection(target.Name+" by code", target.Ranked, target.EndTier, leading, others, target.Columns[target.SortColumnCount:])
		byCode.Rows = target.Rows
		sorted := b.computeStream(byCode)
		hashed := stream{Projection: sorted.Projection, groupColumnCount: position + 1}
		hashed.Columns, hashed.SortColumnCount = slices.Insert(slices.Clone(sorted.Columns), position, hash), position+1
		hashed.produce = func(emit func(cellBatch)) {
			hasher, hashes := keyHasher{dictionary: b.openDictionary(b.FindSource(hash.Source))}, new(intpack.Buffer)
			sorted.produce(func(batch cellBatch) {
				var output columnBatch
				for column := range sorted.Columns {
					output = append(output, batch.ReadColumn(column))
				}
				for index, each := range output[len(leading)-1] {
					if hashes[index] = int64(hasher.getHash(int(each))); index%16 == 0 {
						b.yield()
					}
				}
				emit(slices.Insert(output, position, hashes[:len(output[0])]))
			})
		}
		b.tables = append(b.tables, b.writeTable(hashed))
	}
}

// omitNeedlessClusters sets a column of sole clusters to SeveralClusters in the tiers whose key cells a lookup finds by the key alone. That
// holds if the keys are in the order of their clusters, as URLs that start with the customer are. The clusters are then a fifth of the index.
func (b *builder) omitNeedlessClusters(cells stream, column int) stream {
	// A lookup with a cluster also reads the pages at the cluster's ends.
	const maxPagesPerLookup = 2
	ranked := b.FindSource(cells.Ranked)
	keyCells := b.tables[slices.IndexFunc(b.tables, func(each *table) bool { return each.Ranked == ranked.ID && each.Name == keyCellsName })]
	tierColumn, keyColumn := keyCells.FindColumn(dayfile.TierKind, ranked.ID), keyCells.FindColumn(dayfile.CodeKind, ranked.ID)
	// coveredCounts[tier] adds up the codes within the bounds of each page.
	var coveredCounts [dayfile.TierCount]int64
	for pages, index := keyCells.reader.FindPages(b.ctx, nil), 0; index < pages.CountPages(); index++ {
		bounds := pages.GetBounds(index)
		// A page that spans several tiers has wide bounds, but a lookup meets at most two of those.
		if bounds[tierColumn].Min == bounds[tierColumn].Max {
			coveredCounts[bounds[tierColumn].Min] += bounds[keyColumn].Max - bounds[keyColumn].Min
		}
	}
	produce := cells.produce
	cells.produce = func(emit func(cellBatch)) {
		output, clusters := make(columnBatch, len(cells.Columns)), new(intpack.Buffer)
		produce(func(batch cellBatch) {
			for index := range output {
				output[index] = batch.ReadColumn(index)
			}
			output[column] = clusters[:copy(clusters[:], output[column])]
			for index, tier := range output[cells.FindColumn(dayfile.TierKind, ranked.ID)] {
				if coveredCounts[tier] <= maxPagesPerLookup*int64(ranked.DistinctCount) {
					clusters[index] = dayfile.SeveralClusters
				}
			}
			emit(output)
		})
	}
	return cells
}
