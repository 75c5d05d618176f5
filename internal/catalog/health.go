package catalog

import "github.com/shardstat/shardstat/internal/model/snapshot"

// Health is what a worker reports about itself in each heartbeat.
type Health struct {
	// IsDiskFull excludes the worker from new extents and from repairs. A worker sets it while
	// its disk is below the reserve, and for some seconds after a write has failed for any reason.
	IsDiskFull         bool      `cbor:"1,keyasint,omitempty"`
	PendingCompactions int       `cbor:"2,keyasint,omitempty"`
	Disk               DiskSpace `cbor:"3,keyasint,omitzero"`
	// Version is the release of the worker's executable.
	Version string `cbor:"4,keyasint,omitempty"`
	// LacksRepairSpace means that a copy did not fit the disk lately, although appends may.
	LacksRepairSpace bool `cbor:"9,keyasint,omitempty"`
	// RefusedExtents lists the copies that the worker has lately refused, for that reason or to keep room for appends.
	RefusedExtents []snapshot.ExtentID `cbor:"14,keyasint,omitempty"`
	// IsDiskFailing means that the cause of IsDiskFull is a disk that hangs or returns errors.
	IsDiskFailing bool `cbor:"10,keyasint,omitempty"`
	// IsPartlyHung means that the only cause of IsDiskFailing is a hung call, while the worker's probe file passes.
	IsPartlyHung bool `cbor:"13,keyasint,omitempty"`
	// RepairProgressBytes grows whenever a fetch of this process comes further than its earlier attempts.
	RepairProgressBytes int64 `cbor:"11,keyasint,omitempty"`
	// StoredBytes is the size of the files of the worker's copies, without their logs.
	StoredBytes int64 `cbor:"120,keyasint,omitempty"`
	// DerivedBytes is the part of StoredBytes in day files that the worker removes if it needs the space.
	DerivedBytes int64 `cbor:"121,keyasint,omitempty"`
}

// DiskSpace describes the file system of a worker's data directory. The zero DiskSpace is unknown.
type DiskSpace struct {
	_                     struct{} `cbor:",toarray"`
	FreeBytes, TotalBytes int64
}

// getReserveBytes returns the space that appends must leave free, so that
// logs can still be turned into segments, which are several times smaller.
func (d DiskSpace) getReserveBytes() int64 {
	const reserveDivisor, maxReserveBytes = 50, 1 << 30
	return min(d.TotalBytes/reserveDivisor, maxReserveBytes)
}

// IsBelowReserve reports whether the disk counts as full.
func (d DiskSpace) IsBelowReserve() bool { return d.FreeBytes < d.getReserveBytes() }

// GetUsableBytes returns how much the disk can store before Health.NeedsSpace is true. It is negative from then on.
func (d DiskSpace) GetUsableBytes() int64 { return d.FreeBytes - 2*d.getReserveBytes() }

// NeedsSpace reports whether deleting data would let the worker resume writes, or keep it from
// stopping them. It is false for a disk that fails for another reason while it has room.
func (h Health) NeedsSpace() bool {
	const lowSpaceDivisor = 10
	isRefusingData := h.IsDiskFull && !h.IsDiskFailing || h.LacksRepairSpace
	return h.Disk.GetUsableBytes() < 0 || isRefusingData && h.Disk.FreeBytes < h.Disk.TotalBytes/lowSpaceDivisor
}
