package driver

import (
	"fmt"
	"slices"
	"sort"

	"github.com/zeebo/xxh3"

	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/model/snapshot"
)

// ViewDelta turns the view with digest Base into the one with digest Result.
type ViewDelta struct {
	_            struct{} `cbor:",toarray"`
	Base, Result uint64
	// Changes is an encoded changeList, with one change per changed extent, in ID order.
	Changes []byte
}

// The kinds of change.
const (
	extentGrown = iota
	extentReplaced
	extentRemoved
	changeKindCount = 4
)

// computeDigest overwrites the buffer of writer, which all extents of a delta share.
func (e *extentView) computeDigest(writer *wire.Writer) uint64 {
	writer.Buffer = writer.Buffer[:0]
	writer.PutUint(uint64(e.id))
	writer.PutUint(uint64(e.token))
	wire.PutList(writer, e.replicas)
	writer.PutBool(e.hasIncompleteCopy)
	snapshot.PutSpans(writer, e.retracted)
	writer.PutUint(uint64(e.batchCount))
	writer.PutUint(e.recordCount)
	writer.PutInt(e.minTick)
	writer.PutInt(e.maxTick)
	return xxh3.Hash(writer.Buffer)
}

// ComputeViewDigest returns the digest of the view of extents. The digests of disjoint views add up to that of their union.
func ComputeViewDigest(extents []*snapshot.Extent) (digest uint64) {
	var scratch wire.Writer
	for _, extent := range extents {
		digest += newExtentView(extent).computeDigest(&scratch)
	}
	return digest
}

// NewViewDelta returns the changes from base, whose view has baseDigest, to next.
// It does work only for the extents whose pointers differ.
func NewViewDelta(base []*snapshot.Extent, baseDigest uint64, next []*snapshot.Extent) ViewDelta {
	builder := deltaBuilder{digest: baseDigest}
	for len(base) > 0 || len(next) > 0 {
		switch {
		case len(base) > 0 && len(next) > 0 && base[0] == next[0]:
			base, next = base[1:], next[1:]
		case len(next) == 0 || len(base) > 0 && base[0].ID < next[0].ID:
			builder.addChange(newExtentView(base[0]), nil)
			base = base[1:]
		case len(base) == 0 || next[0].ID < base[0].ID:
			builder.addChange(nil, newExtentView(next[0]))
			next = next[1:]
		default:
			builder.addChange(newExtentView(base[0]), newExtentView(next[0]))
			base, next = base[1:], next[1:]
		}
	}
	return ViewDelta{Base: baseDigest, Result: builder.digest, Changes: builder.changes.encode()}
}

type deltaBuilder struct {
	changes    changeList
	digest     uint64
	previousID snapshot.ExtentID
	scratch    wire.Writer
}

// addChange records that before became after. Either may be nil.
func (b *deltaBuilder) addChange(before, after *extentView) {
	writeKind := func(id snapshot.ExtentID, kind uint64) {
		b.changes.putField(fieldHeader, int64(uint64(id-b.previousID)*changeKindCount+kind))
		b.previousID = id
	}
	previousDigest := b.digest
	if before != nil {
		b.digest -= before.computeDigest(&b.scratch)
	}
	if after != nil {
		b.digest += after.computeDigest(&b.scratch)
	}
	switch {
	case b.digest == previousDigest:
	case after == nil:
		writeKind(before.id, extentRemoved)
	case before != nil && before.token == after.token && before.minTick == after.minTick && slices.Equal(before.replicas, after.replicas) &&
		before.hasIncompleteCopy == after.hasIncompleteCopy && slices.Equal(before.retracted, after.retracted):
		writeKind(after.id, extentGrown)
		b.changes.putGrowth(before, after)
	default:
		writeKind(after.id, extentReplaced)
		b.changes.putExtent(after)
	}
}

// apply returns the view that delta describes, after checking its digest.
func (v *view) apply(delta ViewDelta) (*view, error) {
	next := &view{digest: v.digest, extents: make([]*extentView, 0, len(v.extents))}
	remaining := v.extents
	changes, err := decodeChangeList(delta.Changes)
	if err != nil {
		return nil, fmt.Errorf("view delta: %w", err)
	}
	var scratch wire.Writer
	for id := snapshot.ExtentID(0); changes.hasMore(); {
		change := uint64(changes.readField(fieldHeader))
		id += snapshot.ExtentID(change / changeKindCount)
		unchangedCount := sort.Search(len(remaining), func(index int) bool { return remaining[index].id >= id })
		next.extents, remaining = append(next.extents, remaining[:unchangedCount]...), remaining[unchangedCount:]
		var extent extentView
		if len(remaining) > 0 && remaining[0].id == id {
			extent, remaining = *remaining[0], remaining[1:]
			next.digest -= extent.computeDigest(&scratch)
		}
		switch change % changeKindCount {
		case extentRemoved:
			continue
		case extentReplaced:
			extent = changes.readExtent(id)
		case extentGrown:
			changes.readGrowth(&extent)
		}
		next.extents = append(next.extents, &extent)
		next.digest += extent.computeDigest(&scratch)
	}
	next.extents = append(next.extents, remaining...)
	if changes.isTruncated || next.digest != delta.Result {
		return nil, fmt.Errorf("view delta gives digest %d, expected %d: %w", next.digest, delta.Result, wire.ErrMalformed)
	}
	next.summarizeBlocks(v)
	return next, nil
}
