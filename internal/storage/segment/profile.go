package segment

import "github.com/shardstat/shardstat/internal/model/schema"

// ColumnProfile is what a sample tells about a column. A wrong guess costs only time.
type ColumnProfile struct {
	// IsIdentifier reports whether the column is used as a key, not as a ranked or summed value.
	IsIdentifier bool
	// Entropy is that of the non-NULL values, in bits.
	Entropy float64
}

// ComputeProfiles samples the columns of a segment that has a row, as the choice of a segment's layout does.
func (s *Segment) ComputeProfiles() map[schema.ColumnID]ColumnProfile {
	var columns []*draftColumn
	for _, header := range s.columnHeaders {
		columns = append(columns, &draftColumn{columnHeader: &header})
	}
	computeProfiles(columns, s.ReadDeclaredLayout(), func(column *draftColumn) sample {
		return sliceSource{{Slice: s.SliceAll()}}.drawSample(column, maxSampleRows)
	})
	profiles := map[schema.ColumnID]ColumnProfile{}
	for _, column := range columns {
		profiles[column.id] = ColumnProfile{IsIdentifier: column.isIdentifier, Entropy: column.entropy}
	}
	return profiles
}

// GetFileSize returns the size of the segment's file in bytes.
func (s *Segment) GetFileSize() int64 { return s.file.GetSize() }
