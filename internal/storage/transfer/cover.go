package transfer

import (
	"slices"

	"github.com/shardstat/shardstat/internal/model/snapshot"
)

// Piece is consecutive batches that one file, here or on another worker, is believed to hold intact.
type Piece struct {
	snapshot.Span
	// ByteCount is the size of those batches, and FetchCost what it takes to get them, in bytes to download.
	ByteCount, FetchCost int64
	// IsSegment means that the file can serve as it is, if all its batches are used.
	IsSegment bool
}

// Step takes the batches of Span from the piece at PieceIndex.
type Step struct {
	snapshot.Span
	PieceIndex int
}

// estimateCost counts a byte that is rebuilt like one that is downloaded. Rebuilding takes longer, but uses idle
// cores instead of the link, and a higher price makes one damaged segment fetch all that follow it if the boundaries differ.
func (p Piece) estimateCost(span snapshot.Span) float64 {
	cost := float64(p.FetchCost)
	if !p.IsSegment || span != p.Span {
		cost += float64(p.ByteCount) * float64(span.End-span.Start) / float64(p.End-p.Start)
	}
	return cost
}

// FindCheapestCover returns adjacent steps from batch 0 to batchCount. If some batch is in
// no piece, it returns the steps up to the first such batch, and isComplete is false.
//
// The copies of an extent merge their segments independently, so pieces overlap in any way.
// A cover is a shortest path whose vertices are the boundaries of the pieces.
func FindCheapestCover(pieces []Piece, batchCount snapshot.Sequence) (steps []Step, isComplete bool) {
	boundaries := []snapshot.Sequence{0, batchCount}
	for _, piece := range pieces {
		boundaries = append(boundaries, min(piece.Start, batchCount), min(piece.End, batchCount))
	}
	slices.Sort(boundaries)
	boundaries = slices.Compact(boundaries)

	type path struct {
		cost     float64
		lastStep Step
	}
	paths, reachedEnd := map[snapshot.Sequence]path{0: {}}, snapshot.Sequence(0)
	for startIndex, start := range boundaries {
		prefix, isReached := paths[start]
		if !isReached {
			break
		}
		reachedEnd = start
		for pieceIndex, piece := range pieces {
			for endIndex := startIndex + 1; piece.Start <= start && endIndex < len(boundaries) && boundaries[endIndex] <= piece.End; endIndex++ {
				span := snapshot.Span{Start: start, End: boundaries[endIndex]}
				// The constant breaks ties in favor of fewer steps.
				cost := prefix.cost + piece.estimateCost(span) + 1
				if known, isKnown := paths[span.End]; !isKnown || cost < known.cost {
					paths[span.End] = path{cost, Step{span, pieceIndex}}
				}
			}
		}
	}
	for end := reachedEnd; end > 0; end = paths[end].lastStep.Start {
		steps = append(steps, paths[end].lastStep)
	}
	slices.Reverse(steps)
	return steps, reachedEnd == batchCount
}
