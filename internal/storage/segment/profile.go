package segment

import "github.com/shardstat/shardstat/internal/model/schema"

// ColumnProfile is what a sample tells about a column. A wrong guess costs only time.
type ColumnProfile struct {
	// IsIdentifier reports whether the column is used as a key, not as a ranked or summed value.
	IsIdentifier bool
	// Entropy is that of the non-NULL values, in bits.
	Entropy float64
}

// ComputeProfile samples a column of a segment that has a row, as the choice of a segment's layout does.
func (s *Segment) ComputeProfile(id schema.ColumnID) ColumnProfile {
	sample := sliceSource{{Slice: s.SliceAll()}}.drawSample(&draftColumn{columnHeader: &columnHeader{id: id}}, maxSampleRows)
	computed := computeProfile(s.GetColumn(id).GetType(), sample)
	return ColumnProfile{IsIdentifier: computed.isIdentifier, Entropy: computed.entropy}
}

// GetFileSize returns the size of the segment's file in bytes.
func (s *Segment) GetFileSize() int64 { return s.file.GetSize() }
