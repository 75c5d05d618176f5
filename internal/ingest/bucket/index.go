package bucket

import (
	"context"
	"hash/maphash"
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

// index caches the version of each key that needs no work. Apart from the case of removeSwappedVersions, only a new table or
// a rollback of the catalog can make an entry wrong, so the index is valid for one table ID and one epoch. It is safe for concurrent use.
type index struct {
	tableID uint32
	epoch   uint64

	mu           sync.Mutex
	versionByKey map[keyHash]uint64
}

// readIndex reads the loads of bucket, 1,000 per request. table is the zero value if it does not exist.
func readIndex(ctx context.Context, cluster *client.Client, table *client.Table, bucket string) (*index, error) {
	created := &index{tableID: table.ID, epoch: table.Epoch, versionByKey: map[keyHash]uint64{}}
	// The loads of one key are consecutive, but may span two pages.
	var loadsOfKey []client.Load
	addLoadsOfKey := func() {
		if version, isFound := loader.FindCompleteVersion(loadsOfKey); isFound {
			created.setVersion(hashKeyID(loader.GetKeyID(loadsOfKey[0])), version)
		}
		loadsOfKey = loadsOfKey[:0]
	}
	for afterID := ""; table.Name != ""; {
		page, err := cluster.ListLoadsWithPrefixAfter(ctx, table.Name, loader.FormatBucketID(bucket), afterID)
		if err != nil {
			return nil, err
		} else if len(page) == 0 {
			break
		}
		for _, load := range page {
			if len(loadsOfKey) > 0 && loader.GetKeyID(load) != loader.GetKeyID(loadsOfKey[0]) {
				addLoadsOfKey()
			}
			loadsOfKey, afterID = append(loadsOfKey, load), load.ID
		}
	}
	addLoadsOfKey()
	return created, nil
}

// removeSwappedVersions removes each entry whose version another loader has replaced. Deleting the newer version
// from the bucket restores the earlier one with its modification time, so a listing may never show the change.
func (i *index) removeSwappedVersions(ctx context.Context, cluster *client.Client, table, bucket string) error {
	versionByKeyID, err := loader.FindSwappedVersions(ctx, cluster, table, bucket)
	for keyID, version := range versionByKeyID {
		i.checkVersion(hashKeyID(keyID), version)
	}
	return err
}

func (i *index) isValidFor(table *client.Table) bool {
	return i != nil && i.tableID == table.ID && i.epoch == table.Epoch
}

// checkVersion reports whether the index has version. It removes any other version, which a replacement is about to outdate.
func (i *index) checkVersion(key keyHash, version loader.ObjectVersion) bool {
	i.mu.Lock()
	defer i.mu.Unlock()
	stored, hasKey := i.versionByKey[key]
	if hasKey && stored == hashVersion(version) {
		return true
	}
	delete(i.versionByKey, key)
	return false
}

func (i *index) setVersion(key keyHash, version loader.ObjectVersion) {
	i.mu.Lock()
	defer i.mu.Unlock()
	i.versionByKey[key] = hashVersion(version)
}
