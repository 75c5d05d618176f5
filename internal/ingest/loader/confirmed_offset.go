package loader

import (
	"context"
	"slices"
	"strings"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/model/schema"
)

// confirmedOffset is an offset that the catalog has reported for a load. Only a rollback decreases it.
type confirmedOffset struct {
	tableID schema.TableID
	loadID  string
	// offset is 0 for a gap, of which only the existence is confirmed.
	offset uint64
	// digest and firstRowTag identify the content, because a rollback frees the IDs of the files with one fingerprint.
	digest, firstRowTag string
}

func newConfirmedOffset(tableID schema.TableID, load client.Load) confirmedOffset {
	return confirmedOffset{tableID: tableID, loadID: load.ID, offset: load.Offset, digest: load.Digest, firstRowTag: findTag(load.Tags, firstRowTagPrefix)}
}

func (f *fileLoad) getConfirmedOffset() confirmedOffset {
	if f.stored.Offset == 0 {
		return confirmedOffset{}
	}
	return newConfirmedOffset(f.table.ID, f.stored)
}

func getFingerprint(loadID string) string { return loadID[:strings.LastIndex(loadID, "-")+1] }

// isContainedIn reports whether load, which has the fingerprint of c, reaches c.offset and is not known to have other content.
func (c confirmedOffset) isContainedIn(load client.Load) bool {
	if c.offset == 0 {
		return load.ID == c.loadID
	}
	if tag := findTag(load.Tags, firstRowTagPrefix); load.Offset < c.offset || (tag != "" && c.firstRowTag != "" && tag != c.firstRowTag) {
		return false
	}
	// A malformed digest has no checkpoints here, and fails the identification of its file.
	confirmed, _ := decodeDigest(c.digest, c.offset)
	current, _ := decodeDigest(load.Digest, load.Offset)
	return !slices.ContainsFunc(confirmed, func(own checkpoint) bool {
		return slices.ContainsFunc(current, func(other checkpoint) bool {
			return other.offset == own.offset && other.sum[:checkpointSumBytes] != own.sum[:checkpointSumBytes]
		})
	})
}

// isRolledBack reports whether the catalog lacks a part of confirmed, although its load was not retracted and its table not dropped.
func (l *Loader) isRolledBack(ctx context.Context, confirmed confirmedOffset) (bool, error) {
	if confirmed.loadID == "" {
		return false, nil
	}
	// The first prefix usually suffices. All loads of a log with a banner have the second.
	for _, idPrefix := range []string{confirmed.loadID, getFingerprint(confirmed.loadID)} {
		loads, err := l.config.Cluster.ListLoads(ctx, l.config.Table, idPrefix)
		if err != nil || slices.ContainsFunc(loads, confirmed.isContainedIn) {
			return false, err
		}
		loads, err = l.config.Cluster.ListRetractedLoads(ctx, l.config.Table, idPrefix)
		if err != nil || slices.ContainsFunc(loads, func(load client.Load) bool { return load.ID == confirmed.loadID }) {
			return false, err
		}
	}
	table, err := l.getTable(ctx)
	return err == nil && !l.tables.wasDropped(confirmed.tableID, table), err
}

func (l *Loader) getTableID(ctx context.Context) (schema.TableID, error) {
	table, err := l.getTable(ctx)
	if err != nil {
		return 0, err
	}
	return schema.TableID(table.ID), nil
}
