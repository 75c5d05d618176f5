package state

import (
	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/model/snapshot"
)

// The catalog remembers every token that it has issued. A copy with another token was written
// in a history that this catalog does not have, so the catalog cannot tell that it is obsolete.

func (tx *transaction) recordToken(token snapshot.Token) {
	if token.IsIssued() && !tx.isKnownToken(token) {
		tx.store.Put(newKey(tokenPrefix, uint64(token)), wire.Marshal(tx.Revision))
	}
}

// isKnownToken also holds for the copies from before release 0.4.0, which precede every token.
func (tx *transaction) isKnownToken(token snapshot.Token) bool {
	return !token.IsIssued() || tx.store.Get(newKey(tokenPrefix, uint64(token))) != nil
}
