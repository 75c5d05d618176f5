package state

import (
	"bytes"
	"iter"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/kv"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/snapshot"
)

// The time index lists loads by group and by their newest time, so a follower's commit reads only the loads that reach
// the present. The groups keep it from reading those of the other followed logs, of which one source can have a thousand.
// Times are rounded to hours, so a load that grows changes its keys once an hour and not with each commit.

// indexedLoadsPerCommand bounds the time for which one command indexes the loads of earlier releases.
const indexedLoadsPerCommand = 1000

// version1NameLength is the length to which release 0.1.0 cut the name of a load, by removing its start.
const version1NameLength = 200

// loadGroup is a hash. A collision only adds candidates, which getIntersectingLoad checks against their records.
type loadGroup uint64

func getUnfollowedGroup(source string) loadGroup { return loadGroup(xxh3.HashString("u" + source)) }

func getFollowedGroup(source string) loadGroup { return loadGroup(xxh3.HashString("f" + source)) }

func getLogGroup(source, log string) loadGroup {
	return loadGroup(xxh3.HashString(catalog.FormatLogTag(source, log)))
}

// encodeHour returns a number that ascends with the time, also before 1970.
func encodeHour(microseconds int64) uint64 {
	return (uint64(microseconds) ^ 1<<63) / uint64(time.Hour.Microseconds())
}

// loadTimeEntry has what excludes most loads without a read of their records.
type loadTimeEntry struct {
	_          struct{} `cbor:",toarray"`
	OldestHour uint64
	Lineage    string
}

// listTimeEntries returns the pairs that the time index has for load, by their keys.
func listTimeEntries(table schema.TableID, load *catalog.Load) map[string][]byte {
	if load.Times == nil {
		return nil
	}
	attributes, entries := &load.Attributes, map[string][]byte{}
	groups := []loadGroup{getUnfollowedGroup(attributes.Source)}
	if attributes.IsFollowed && attributes.Log != "" {
		groups = []loadGroup{getFollowedGroup(attributes.Source), getLogGroup(attributes.Source, attributes.Log)}
	}
	for _, group := range groups {
		key := append(newKey(loadTimePrefix, uint64(table), uint64(group), encodeHour(load.Times.Newest)), load.ID...)
		entries[string(key)] = wire.Marshal(loadTimeEntry{OldestHour: encodeHour(load.Times.Oldest), Lineage: attributes.Lineage})
	}
	return entries
}

// updateTimeIndex replaces the entries of before by those of after.
func updateTimeIndex(store kv.Writer, table schema.TableID, before, after *catalog.Load) {
	oldEntries, newEntries := listTimeEntries(table, before), listTimeEntries(table, after)
	for key := range oldEntries {
		if newEntries[key] == nil {
			store.Delete([]byte(key))
		}
	}
	for key, entry := range newEntries {
		if !bytes.Equal(entry, oldEntries[key]) {
			store.Put([]byte(key), entry)
		}
	}
}

// hasSource reports whether load may be from source. Release 0.1.0 recorded the source only at the start of the name.
func hasSource(load *catalog.Load, source string) bool {
	if attributes := &load.Attributes; attributes.Source != "" || attributes.Log != "" {
		return attributes.Source == source
	}
	return strings.HasPrefix(load.Name, source+":") || len(load.Name) == version1NameLength
}

// findCandidateLoads yields the ID of every load that getIntersectingLoad accepts, and few others. It reads only the index.
func findCandidateLoads(store kv.Reader, table schema.TableID, claim *catalog.Claim) iter.Seq[string] {
	own := &claim.Attributes
	groups := []loadGroup{getFollowedGroup(own.Source), getUnfollowedGroup(own.Source)}
	if own.IsFollowed {
		groups[0] = getLogGroup(own.Source, own.Log)
	}
	if own.Source != "" {
		groups = append(groups, getUnfollowedGroup(""))
	}
	return func(yield func(string) bool) {
		for _, group := range groups {
			start := newKey(loadTimePrefix, uint64(table), uint64(group), encodeHour(claim.Times.Oldest))
			for key, encoded := range store.Scan(start, newKey(loadTimePrefix, uint64(table), uint64(group), 1<<63)) {
				id, entry := string(key[len(start):]), decodeRecord[loadTimeEntry](encoded)
				isExcluded := id == claim.LoadID || entry.OldestHour > encodeHour(claim.Times.Newest) || own.Lineage != "" && own.Lineage == entry.Lineage
				if !isExcluded && !yield(id) {
					return
				}
			}
		}
	}
}

// getIntersectingLoad returns a candidate if it is of the claim's source, intersects its range and is not exempt from it, and otherwise nil.
func getIntersectingLoad(store kv.Reader, table schema.TableID, claim *catalog.Claim, id string) *catalog.Load {
	load := &getRecord[loadRecord](store, newLoadKey(table, id)).Load
	if !hasSource(load, claim.Attributes.Source) || !load.Times.Intersects(claim.Times) || isExempt(claim, id, &load.Attributes) {
		return nil
	}
	return load
}

// addRecords adds the records of next to the counts and the time range of load.
func (c *identityCheck) addRecords(load *catalog.Load, next *catalog.LoadRange, recordCount uint64) {
	if next.Times != nil {
		maybeBoundTimes(&c.pending, c.extents, c.table, load)
		load.Times = new(next.Times.Extend(load.Times))
	} else if recordCount > 0 && load.Times != nil { // A worker of an earlier release has stored this early range.
		load.Times, load.IsTimeRangeEstimated = new(catalog.UnboundedTimes), true
	}
	if load.RecordCount += recordCount; next.HasLineHashes {
		load.HashedRecordCount += recordCount
	}
}

// maybeBoundTimes gives a load of an earlier release the time range of its extents. That is
// usually a day, so that few of these loads intersect a later file and have to be measured.
func maybeBoundTimes(store kv.Reader, extents map[snapshot.ExtentID]*extent, table schema.TableID, load *catalog.Load) {
	if load.Times != nil || load.RecordCount == 0 {
		return
	}
	for key := range kv.ScanPrefix(store, newLoadExtentPrefix(table, load.ID)) {
		e := extents[snapshot.ExtentID(getLastNumber(key))]
		if e == nil || e.Table != table {
			continue
		}
		bound := catalog.TimeRange{Oldest: e.Totals.MinTime, Newest: e.Totals.MaxTime}
		if bound.Oldest > bound.Newest {
			bound = catalog.UnboundedTimes
		}
		load.Times, load.IsTimeRangeEstimated = new(bound.Extend(load.Times)), true
	}
}

// loadIndexCursor says that the time index has every load of a table up to LastID, or all of them.
type loadIndexCursor struct {
	LastID     string `cbor:"1,keyasint,omitempty"`
	IsComplete bool   `cbor:"2,keyasint,omitempty"`
}

func getLoadIndexCursor(store kv.Reader, table schema.TableID) *loadIndexCursor {
	return getRecord[loadIndexCursor](store, newKey(loadIndexCursorPrefix, uint64(table)))
}

// indexEarlierLoads indexes some loads of earlier releases, and reports whether none remains. It is part of a command and not of the
// migration, because the members must bound each load at the same revision, and because a restored backup then needs no conversion.
func (tx *transaction) indexEarlierLoads(t *table) bool {
	table, cursor := t.getID(), getLoadIndexCursor(tx.store, t.getID())
	if cursor == nil {
		cursor = new(loadIndexCursor)
	} else if cursor.IsComplete {
		return true
	}
	loadCount := 0
	for id, encoded := range scanLoadIDs(tx.store, newLoadKey(table, ""), catalog.LoadFilter{AfterID: cursor.LastID, Limit: indexedLoadsPerCommand}) {
		if record := decodeRecord[loadRecord](encoded); record.Load.Times == nil {
			maybeBoundTimes(tx.store, tx.extents, table, &record.Load)
			updateTimeIndex(tx.store, table, &catalog.Load{}, &record.Load)
			tx.store.Put(newLoadKey(table, id), wire.Marshal(record))
		}
		cursor.LastID, loadCount = id, loadCount+1
	}
	cursor.IsComplete = loadCount < indexedLoadsPerCommand
	tx.store.Put(newKey(loadIndexCursorPrefix, uint64(table)), wire.Marshal(cursor))
	return cursor.IsComplete
}

// SetLoadTimes has no result. It has no effect on a load that has grown since it was measured, or whose range is exact.
type SetLoadTimes struct {
	Update catalog.LoadTimesUpdate `cbor:"1,keyasint"`
}

func (c *SetLoadTimes) apply(tx *transaction) (any, error) {
	t, err := tx.findTable(c.Update.Table)
	if err != nil {
		return nil, err
	}
	key := newLoadKey(t.getID(), c.Update.LoadID)
	if record := getRecord[loadRecord](tx.store, key); record != nil && record.Load.IsTimeRangeEstimated && record.Load.Offset == c.Update.Offset {
		before := record.Load
		record.Load.Times, record.Load.IsTimeRangeEstimated = c.Update.Times, false
		updateTimeIndex(tx.store, t.getID(), &before, &record.Load)
		tx.store.Put(key, wire.Marshal(record))
	}
	return nil, nil
}
