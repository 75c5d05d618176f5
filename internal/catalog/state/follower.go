package state

import (
	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/kv"
)

// newFollowerPrefix has the table's name, because the log's first line may create the table.
func newFollowerPrefix(tableName string) []byte {
	return append(newKey(followerPrefix, uint64(len(tableName))), tableName...)
}

// UpdateFollower has no result.
type UpdateFollower struct {
	Update catalog.FollowerUpdate `cbor:"1,keyasint"`
}

func (c *UpdateFollower) apply(tx *transaction) (any, error) {
	follower := c.Update.Follower
	key := append(newFollowerPrefix(follower.Table), follower.ID...)
	stored := getRecord[catalog.Follower](tx.store, key)
	switch {
	case c.Update.IsDeletion:
		tx.store.Delete(key)
	case !c.Update.IsStart || stored == nil:
		// A heartbeat that was sent before the restore may be retried after it.
		follower.IsRestored = stored != nil && stored.IsRestored && c.Update.Epoch != tx.LastEpoch
		follower.HeartbeatTime, follower.IsStarting = tx.now, c.Update.IsStart
		tx.store.Put(key, wire.Marshal(&follower))
	}
	return nil, nil
}

// ListFollowers returns the followers of all tables, sorted by table, then ID.
func (m *Machine) ListFollowers(store kv.Reader) (followers []catalog.Follower) {
	for _, t := range m.listTables() {
		for _, encoded := range kv.ScanPrefix(store, newFollowerPrefix(t.getName())) {
			followers = append(followers, *decodeRecord[catalog.Follower](encoded))
		}
	}
	return followers
}
