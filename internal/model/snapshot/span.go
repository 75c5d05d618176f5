package snapshot

import "github.com/shardstat/shardstat/internal/base/wire"

// Span is the batches with Start <= sequence < End.
type Span struct {
	_          struct{} `cbor:",toarray"`
	Start, End Sequence
}

// AppendLiveSpans appends to spans the first batchCount batches without the retracted ones.
func AppendLiveSpans(spans []Span, batchCount Sequence, retracted []Span) []Span {
	start := Sequence(0)
	for _, gap := range retracted {
		if start < gap.Start {
			spans = append(spans, Span{Start: start, End: gap.Start})
		}
		start = gap.End
	}
	if start < batchCount {
		spans = append(spans, Span{Start: start, End: batchCount})
	}
	return spans
}

// PutSpans appends a count and the bounds of that many spans.
func PutSpans(writer *wire.Writer, spans []Span) {
	writer.PutCount(len(spans))
	for _, span := range spans {
		writer.PutUint(uint64(span.Start))
		writer.PutUint(uint64(span.End))
	}
}

// ReadSpans reads what PutSpans wrote.
func ReadSpans(reader *wire.Reader) []Span {
	spans := make([]Span, reader.ReadCount())
	for index := range spans {
		spans[index] = Span{Start: Sequence(reader.ReadUint()), End: Sequence(reader.ReadUint())}
	}
	return spans
}
