package operation

import (
	"context"
	"fmt"

	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/query/collective"
	"github.com/shardstat/shardstat/internal/query/plan"
)

// A round can read its records in pieces, each of which is some batches at some times. The driver keeps the result of
// KeptPiece for later queries, so only the results of the other pieces are merged with each other.
const (
	KeptPiece collective.Piece = iota
	// EdgePiece has the batches of KeptPiece at the times that it leaves out.
	EdgePiece
	// AddedPiece has all other batches.
	AddedPiece
	PieceCount
)

// Windowed is an operation whose result is valid for any division of the records, with the window of its filter apart.
type Windowed struct {
	Filter  plan.WindowedFilter
	kind    uint64
	scope   Scope
	request []byte
}

// DecodeWindowed returns nil for an operation that cannot be read in pieces.
func DecodeWindowed(encoded []byte, timeColumn schema.ColumnID) (*Windowed, error) {
	reader := wire.NewReader(encoded)
	kind, _, scope, request := reader.ReadUint(), reader.ReadBool(), reader.ReadBytes(), reader.ReadBytes()
	if err := reader.Finish(); err != nil || kind != kindAggregate && kind != kindTopK && kind != kindRank {
		return nil, err
	}
	w := &Windowed{kind: kind, request: request}
	err := wire.UnmarshalStrictly(scope, &w.scope)
	w.Filter = plan.SeparateWindow(w.scope.Filter, timeColumn)
	return w, err
}

// Encode returns the operation with windows in place of its own. See plan.WindowedFilter.WithWindows.
func (w *Windowed) Encode(windows ...plan.Window) []byte {
	scope := w.scope
	scope.Filter = w.Filter.WithWindows(windows...)
	return encode(w.kind, &scope, w.request)
}

// EncodePieces returns the operation that applies each of operations to the parts with that collective.Part.Piece. They differ only
// in their windows. That of a piece without parts may be empty, except for AddedPiece. DecodePieceResults reads its results.
func EncodePieces(operations [PieceCount][]byte) []byte {
	var request wire.Writer
	for _, encoded := range operations {
		request.PutBytes(encoded)
	}
	return encode(kindPieces, new(Scope), request.Buffer)
}

// PieceResults has partial results of the operations of EncodePieces.
type PieceResults struct{ Kept, Others [][]byte }

func (r *PieceResults) encode() []byte {
	var writer wire.Writer
	for _, partials := range [][][]byte{r.Kept, r.Others} {
		writer.PutCount(len(partials))
		for _, partial := range partials {
			writer.PutBytes(partial)
		}
	}
	return writer.Buffer
}

// DecodePieceResults returns the union of partial results of EncodePieces.
func DecodePieceResults(partials [][]byte) (results PieceResults, _ error) {
	for _, partial := range partials {
		reader := wire.NewReader(partial)
		for _, list := range []*[][]byte{&results.Kept, &results.Others} {
			for range reader.ReadCount() {
				*list = append(*list, reader.ReadBytes())
			}
		}
		if err := reader.Finish(); err != nil {
			return results, fmt.Errorf("result of pieces: %w", err)
		}
	}
	return results, nil
}

type piecesOperator struct {
	operations [PieceCount][]byte
	decode     func(encoded []byte) (collective.Operator, error)
}

func (e *Executor) decodePieces(ctx context.Context, request []byte) (collective.Operator, error) {
	o := &piecesOperator{decode: func(encoded []byte) (collective.Operator, error) { return e.Decode(ctx, encoded) }}
	reader := wire.NewReader(request)
	for piece := range o.operations {
		o.operations[piece] = reader.ReadBytes()
	}
	return o, reader.Finish()
}

func (o *piecesOperator) RunTask(ctx context.Context, session *collective.Session, ranges []snapshot.BatchRange) ([]byte, uint64, error) {
	return o.RunPieces(ctx, session, [][]snapshot.BatchRange{ranges})
}

// RunPieces implements collective.PieceOperator.
func (o *piecesOperator) RunPieces(
	ctx context.Context, session *collective.Session, rangesByPiece [][]snapshot.BatchRange,
) (_ []byte, totalCount uint64, _ error) {
	if len(rangesByPiece) > len(o.operations) {
		return nil, 0, fmt.Errorf("task has %d pieces, expected at most %d", len(rangesByPiece), len(o.operations))
	}
	var results PieceResults
	for piece, ranges := range rangesByPiece {
		if len(ranges) == 0 {
			continue
		}
		operator, err := o.decode(o.operations[piece])
		if err != nil {
			return nil, 0, err
		}
		partial, recordCount, err := operator.RunTask(ctx, session, ranges)
		if err != nil {
			return nil, 0, err
		}
		if totalCount += recordCount; collective.Piece(piece) == KeptPiece {
			results.Kept = append(results.Kept, partial)
		} else {
			results.Others = append(results.Others, partial)
		}
	}
	return results.encode(), totalCount, nil
}

func (o *piecesOperator) Merge(partials [][]byte) ([]byte, error) {
	results, err := DecodePieceResults(partials)
	if err != nil {
		return nil, err
	}
	operator, err := o.decode(o.operations[AddedPiece])
	for _, list := range []*[][]byte{&results.Kept, &results.Others} {
		if err == nil && len(*list) > 0 {
			var merged []byte
			merged, err = operator.Merge(*list)
			*list = [][]byte{merged}
		}
	}
	return results.encode(), err
}
