package state

import (
	"math"
	"slices"
	"strings"

	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/kv"
	"github.com/shardstat/shardstat/internal/model/loadtag"
	"github.com/shardstat/shardstat/internal/model/schema"
)

// The keys of this file depend only on a load's record. The migration, an import and the commands of every
// format version derive them, so the members agree whenever they migrate.

// newFreshnessKey sorts the loads of a source by descending newest time. Those without one come last, by descending commit time.
func newFreshnessKey(table schema.TableID, load *catalog.Load) []byte {
	commitTime := load.Freshness.CommitTime
	if load.Freshness.NewestTime != 0 {
		commitTime = 0
	}
	prefix := newNamedKey(freshnessPrefix, table, load.Attributes.Source)
	return append(appendNumbers(prefix, ^uint64(load.Freshness.NewestTime), ^uint64(commitTime)), load.ID...)
}

// listFreshestLoads returns the first load of each source in the order of newFreshnessKey, sorted by source. It reads one key per source.
func listFreshestLoads(store kv.Reader, table schema.TableID) (loads []catalog.Load) {
	const sourceOffset = 1 + 2*keyNumberBytes
	end := newKey(freshnessPrefix, uint64(table)+1)
	for start := newKey(freshnessPrefix, uint64(table)); start != nil; {
		keys := store.Scan(start, end)
		start = nil
		for key := range keys {
			timesOffset := sourceOffset + int(getLastNumber(key[:sourceOffset]))
			loadID := string(key[timesOffset+2*keyNumberBytes:])
			loads = append(loads, getRecord[loadRecord](store, newLoadKey(table, loadID)).Load)
			// No key of the source follows this one, because no load has both times 0.
			start = appendNumbers(slices.Clone(key[:timesOffset]), math.MaxUint64, math.MaxUint64)
			break
		}
	}
	slices.SortFunc(loads, func(a, b catalog.Load) int { return strings.Compare(a.Attributes.Source, b.Attributes.Source) })
	return loads
}

func listDerivedKeys(table schema.TableID, load *catalog.Load) (keys []string) {
	attributes := &load.Attributes
	if attributes.Source != "" && attributes.Replaces == "" && load.Freshness.CommitTime != 0 {
		keys = append(keys, string(newFreshnessKey(table, load)))
	}
	if tag := findObjectDigestTag(load); tag != "" {
		keys = append(keys, string(newLoadTagPrefix(table, tag))+load.ID)
	}
	return keys
}

// findObjectDigestTag returns "" unless load is a whole object without a tag of its content.
func findObjectDigestTag(load *catalog.Load) string {
	attributes := &load.Attributes
	isWholeObject := attributes.Feed != "" && load.Offset > 0 && attributes.State != catalog.LoadIncomplete
	if !isWholeObject || slices.ContainsFunc(attributes.Tags, loadtag.IsObjectContentTag) {
		return ""
	}
	return loadtag.FormatObjectDigestTag(attributes.Source, loadtag.GetTextHash(load.Digest))
}

// updateDerivedKeys replaces the keys of before by those of after.
func updateDerivedKeys(store kv.Writer, table schema.TableID, before, after *catalog.Load) {
	oldKeys, newKeys := listDerivedKeys(table, before), listDerivedKeys(table, after)
	for _, key := range oldKeys {
		if !slices.Contains(newKeys, key) {
			store.Delete([]byte(key))
		}
	}
	for _, key := range newKeys {
		if !slices.Contains(oldKeys, key) {
			store.Put([]byte(key), []byte{})
		}
	}
}

// addDerivedKeys converts a load record of a format version before 5.
func addDerivedKeys(store kv.Writer, key, encoded []byte) {
	updateDerivedKeys(store, schema.TableID(getFirstNumber(key)), &catalog.Load{}, &decodeRecord[loadRecord](encoded).Load)
}
