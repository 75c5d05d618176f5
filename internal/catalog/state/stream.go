package state

import (
	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/kv"
	"github.com/shardstat/shardstat/internal/model/schema"
)

// newNamedKey includes the length of name, so that no key is a prefix of the keys of another name.
func newNamedKey(prefix keyPrefix, table schema.TableID, name string) []byte {
	return append(newKey(prefix, uint64(table), uint64(len(name))), name...)
}

func getPosition(store kv.Reader, table schema.TableID, stream string) catalog.Position {
	if position := getRecord[catalog.Position](store, newNamedKey(streamPrefix, table, stream)); position != nil {
		return *position
	}
	return 0
}

// hasMoved reports whether the compare-and-set of advance, which may be nil, fails.
func (tx *transaction) hasMoved(table schema.TableID, advance *catalog.Advance) bool {
	return advance != nil && getPosition(tx.store, table, advance.Stream) != advance.From
}

func (tx *transaction) advanceStream(table schema.TableID, advance *catalog.Advance) {
	if advance != nil {
		tx.store.Put(newNamedKey(streamPrefix, table, advance.Stream), wire.Marshal(advance.To))
	}
}
