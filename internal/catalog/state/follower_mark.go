package state

import "github.com/shardstat/shardstat/internal/catalog"

// UpdateFollowerMark returns the follower's mark after the update, as a string.
type UpdateFollowerMark struct {
	Update catalog.FollowerMarkUpdate `cbor:"1,keyasint"`
}

func (c *UpdateFollowerMark) apply(tx *transaction) (any, error) {
	tx.maybeIndexLegacyRetractions() // Only followers need them, and each updates its mark before it stores a file.
	key := append(newKey(followerMarkPrefix), c.Update.FollowerID...)
	switch stored := string(tx.store.Get(key)); {
	case c.Update.IsDeletion && stored == c.Update.Mark:
		tx.store.Delete(key)
	case !c.Update.IsDeletion && stored == "":
		tx.store.Put(key, []byte(c.Update.Mark))
	}
	return string(tx.store.Get(key)), nil
}
