package bucket

import (
	"context"
	"hash/maphash"
	"strings"
	"sync"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/ingest/loader"
)

// keyHash is 128 bits of a loader.FormatKeyID, because a collision could hide an object with the same content as another.
type keyHash [2]uint64

var hashSeeds = [2]maphash.Seed{maphash.MakeSeed(), maphash.MakeSeed()}

func hashKeyID(keyID string) keyHash {
	return keyHash{maphash.String(hashSeeds[0], keyID), maphash.String(hashSeeds[1], keyID)}
}

// hashVersion covers what a listing has of version.
func hashVersion(version loader.ObjectVersion) uint64 {
	version.ID = ""
	return maphash.Comparable(hashSeeds[0], version)
}

// severalLoads is the loadHash of a key for which the feed has shown two loads at once. Only loader.LoadObject relates those.
const severalLoads = 1

// indexEntry describes one key.
type indexEntry struct {
	// versionHash is that of the version that needs no work, or 0.
	versionHash uint64
	// loadHash is a hash of the ID of the key's only load in the feed, 0 if it has none, or severalLoads.
	loadHash uint64
}

// index caches the version of each key that needs no work. That depends only on the key's loads, whose changes the
// catalog records in the bucket's feed. The index is valid for one table ID and one epoch, as the feed's numbers are.
// Only checkVersion and setVersion are safe for concurrent use.
type index struct {
	tableID          uint32
	epoch            uint64
	lastChangeNumber uint64
	// hasKeyRange is set if the feed has shown a load that is a range of failed keys.
	hasKeyRange bool
	// failedKeys is nil until those ranges have been fetched.
	failedKeys *loader.FailedKeyRanges

	mu         sync.Mutex
	entryByKey map[keyHash]indexEntry
}

func newIndex(table *client.Table) *index {
	return &index{tableID: table.ID, epoch: table.Epoch, entryByKey: map[keyHash]indexEntry{}}
}

func (i *index) isValidFor(table *client.Table) bool {
	return i != nil && i.tableID == table.ID && i.epoch == table.Epoch
}

// readChanges applies the changes of the loads of bucket since the last call. It calls onRemoval with the key of each removed load.
func (i *index) readChanges(ctx context.Context, cluster *client.Client, table, bucket string, onRemoval func(keyHash)) error {
	for {
		page, err := cluster.ReadLoadFeed(ctx, table, loader.FormatBucketID(bucket), i.lastChangeNumber)
		if client.GetErrorCode(err) == "not_found" { // An access log creates its table.
			return nil
		} else if err != nil || len(page.Changes) == 0 {
			return err
		}
		i.applyChanges(page.Changes)
		i.lastChangeNumber = page.LastNumber
		for _, change := range page.Changes {
			if change.IsRemoved {
				onRemoval(hashKeyID(loader.GetKeyID(change.LoadID)))
			} else if !strings.HasPrefix(change.LoadID, loader.FormatBucketID(bucket)) {
				i.hasKeyRange = true
			}
		}
	}
}

// applyChanges applies the removals first, so that a replacement is the only load of its key, and its object is not opened again.
func (i *index) applyChanges(changes []client.LoadChange) {
	for _, isRemoved := range []bool{true, false} {
		for _, change := range changes {
			if change.IsRemoved == isRemoved {
				i.applyChange(change)
			}
		}
	}
}

func (i *index) applyChange(change client.LoadChange) {
	key, loadHash := hashKeyID(loader.GetKeyID(change.LoadID)), maphash.String(hashSeeds[0], change.LoadID)
	knownLoadHash := i.entryByKey[key].loadHash
	switch hasOtherLoad := knownLoadHash != 0 && knownLoadHash != loadHash; {
	case change.IsRemoved && hasOtherLoad:
		i.entryByKey[key] = indexEntry{loadHash: knownLoadHash}
	case change.IsRemoved:
		delete(i.entryByKey, key)
	case hasOtherLoad:
		i.entryByKey[key] = indexEntry{loadHash: severalLoads}
	case change.Options == "":
		i.entryByKey[key] = indexEntry{loadHash: loadHash}
	default:
		i.entryByKey[key] = indexEntry{versionHash: hashVersion(loader.DecodeObjectVersion(change.Options)), loadHash: loadHash}
	}
}

// checkVersion reports whether the index has version. It removes any other version, which a replacement is about to outdate.
func (i *index) checkVersion(key keyHash, version loader.ObjectVersion) bool {
	i.mu.Lock()
	defer i.mu.Unlock()
	entry := i.entryByKey[key]
	if entry.versionHash == hashVersion(version) {
		return true
	}
	i.entryByKey[key] = indexEntry{loadHash: entry.loadHash}
	return false
}

func (i *index) setVersion(key keyHash, version loader.ObjectVersion) {
	i.mu.Lock()
	defer i.mu.Unlock()
	i.entryByKey[key] = indexEntry{versionHash: hashVersion(version), loadHash: i.entryByKey[key].loadHash}
}
