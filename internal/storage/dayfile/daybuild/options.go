package daybuild

import (
	"context"

	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/storage/dayfile"
	"github.com/shardstat/shardstat/internal/storage/pagefile"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// Storage holds the parts of one day file, and the temporary files of its build. Calls are nested, but never concurrent.
type Storage interface {
	// OpenPart returns nil if the part is missing. The reader's cache need only hold a few pages.
	OpenPart(index int) (*pagefile.Reader, error)
	// WritePart creates or replaces a part atomically.
	WritePart(ctx context.Context, index int, encode func(*pagefile.Writer) error) error
	// WriteScratchFile returns a reader of what encode writes, and the function that removes it.
	WriteScratchFile(encode func(*pagefile.Writer) error) (_ *pagefile.Reader, remove func(), _ error)
}

// Input is the records of a sealed extent.
type Input struct {
	// Segments holds all batches, in order. The build reads single values too, so they need a small cache.
	Segments []*segment.Segment
	// Spans holds the batches that the projections are to cover, in ascending order.
	Spans []snapshot.Span
}

// Options controls a build. No option changes an answer.
type Options struct {
	// MemoryBytes is what the build may allocate, apart from cached pages. See EstimateMemory.
	MemoryBytes int64
	// DiskShare limits the size of all projections, as a multiple of that of the segments. Those of the
	// columns that the table includes explicitly are kept even if they exceed it.
	DiskShare float64
	// OnProjection, if set, receives each projection when it has been computed, whether or not it is kept.
	OnProjection func(dayfile.Projection)

	// The other fields let small tests reach what only large extents would.

	// Roles, unless it is nil, replaces the choice from the data. A role that a column's type or values rule out is ignored.
	Roles map[schema.ColumnID]dayfile.Role
	// MinReduction is the least number of records per cell of an optional projection.
	MinReduction int
	// Each tier's keys weigh 1<<TierBits times as much as those of the next. 0 leaves the choice to the number of records.
	TierBits int
	// PageCells and ChunkPages are those of projection.Format.
	PageCells, ChunkPages int
	// DictionaryChunkSize is segment.DictionaryOptions.ChunkSize.
	DictionaryChunkSize int
	// MinZoneKeys is the least mean number of keys in a zone.
	MinZoneKeys int
	// MaxHotKeys limits the keys of whole tiers that have a hot copy.
	MaxHotKeys int
	// MaxSortRecords, unless it is 0, limits the length of a sorted run, and MaxFanIn the number of runs that are merged at once.
	MaxSortRecords, MaxFanIn int
	// Hasher decides which keys collide, and so share a tier. The stored hashes are always those of the zero Hasher.
	Hasher keyhash.Hasher
}

// DefaultOptions are the production Options, without MemoryBytes. See journal/day-file-format.md.
var DefaultOptions = Options{DiskShare: 1.5, MinReduction: 4, DictionaryChunkSize: 1 << 21, MinZoneKeys: 32, MaxHotKeys: 1 << 16}
