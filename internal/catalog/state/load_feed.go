package state

import (
	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/kv"
	"github.com/shardstat/shardstat/internal/model/schema"
)

// newFeedKey returns the key of a change. The numbers of changes begin at 1, and the key with 0 holds the last one.
func newFeedKey(table schema.TableID, feed string, number uint64) []byte {
	return appendNumbers(newNamedKey(loadFeedPrefix, table, feed), number)
}

func getLastChangeNumber(store kv.Reader, table schema.TableID, feed string) uint64 {
	if number := getRecord[uint64](store, newFeedKey(table, feed, 0)); number != nil {
		return *number
	}
	return 0
}

func appendLoadChange(store kv.Writer, table schema.TableID, feed string, change catalog.LoadChange) (number uint64) {
	number = getLastChangeNumber(store, table, feed) + 1
	store.Put(newFeedKey(table, feed, 0), wire.Marshal(number))
	store.Put(newFeedKey(table, feed, number), wire.Marshal(change))
	return number
}

// updateFeed replaces the change of the load, which still has its old attributes, by one for next. It sets r.ChangeNumber.
func (r *loadRecord) updateFeed(store kv.Writer, table schema.TableID, next *catalog.LoadAttributes) {
	if feed := r.Load.Attributes.Feed; feed != "" {
		store.Delete(newFeedKey(table, feed, r.ChangeNumber))
		if r.ChangeNumber = 0; feed != next.Feed {
			appendLoadChange(store, table, feed, catalog.LoadChange{LoadID: r.Load.ID, IsRemoved: true})
		}
	}
	if next.Feed != "" {
		change := catalog.LoadChange{LoadID: r.Load.ID}
		if next.State == catalog.LoadComplete {
			change.Options = next.Options
		}
		r.ChangeNumber = appendLoadChange(store, table, next.Feed, change)
	}
}

// ReadLoadFeed returns the page that request selects.
func (m *Machine) ReadLoadFeed(store kv.Reader, request *catalog.LoadFeedRequest) (*catalog.LoadFeedPage, error) {
	t, err := m.findTable(request.Table)
	if err != nil {
		return nil, err
	}
	page, lastNumber := &catalog.LoadFeedPage{LastNumber: request.AfterNumber}, getLastChangeNumber(store, t.getID(), request.Feed)
	if request.AfterNumber >= lastNumber {
		return page, nil
	}
	for key, encoded := range store.Scan(newFeedKey(t.getID(), request.Feed, request.AfterNumber+1), newFeedKey(t.getID(), request.Feed, lastNumber+1)) {
		page.Changes, page.LastNumber = append(page.Changes, *decodeRecord[catalog.LoadChange](encoded)), getLastNumber(key)
		if len(page.Changes) == catalog.MaxListedLoads {
			break
		}
	}
	return page, nil
}
