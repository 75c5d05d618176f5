package state

import (
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/kv"
)

func newFollowerMarkKey(followerID string) []byte {
	return append(newKey(followerMarkPrefix), followerID...)
}

// GetFollowerMark returns "" if the follower has no mark.
func GetFollowerMark(store kv.Reader, followerID string) string {
	return string(store.Get(newFollowerMarkKey(followerID)))
}

// UpdateFollowerMark returns the follower's mark after the update, as a string.
type UpdateFollowerMark struct {
	Update catalog.FollowerMarkUpdate `cbor:"1,keyasint"`
}

func (c *UpdateFollowerMark) apply(tx *transaction) (any, error) {
	tx.maybeIndexLegacyRetractions() // Only followers need them, and each updates its mark before it stores a file.
	key := newFollowerMarkKey(c.Update.FollowerID)
	switch stored := string(tx.store.Get(key)); {
	case c.Update.IsDeletion && stored == c.Update.Mark:
		tx.store.Delete(key)
	case !c.Update.IsDeletion && stored == c.Update.Previous:
		tx.store.Put(key, []byte(c.Update.Mark))
	}
	return string(tx.store.Get(key)), nil
}
