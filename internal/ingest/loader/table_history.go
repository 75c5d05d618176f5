package loader

import (
	"context"
	"sync"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/model/schema"
)

// tableHistory tells a table that was dropped from one that a restore has lost. It is safe for concurrent use.
type tableHistory struct {
	mutex sync.Mutex
	// restoreTimeByID has the latest result of getRestoreTime for each table that the loader has seen.
	restoreTimeByID map[schema.TableID]int64
}

// getRestoreTime returns the time of the catalog's last restore in Unix microseconds, or 0.
func getRestoreTime(table *client.Table) int64 {
	if len(table.Restores) == 0 {
		return 0
	}
	return table.Restores[len(table.Restores)-1].Time.UnixMicro()
}

func (h *tableHistory) recordTable(table *client.Table) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.restoreTimeByID == nil {
		h.restoreTimeByID = map[schema.TableID]int64{}
	}
	id := schema.TableID(table.ID)
	h.restoreTimeByID[id] = max(h.restoreTimeByID[id], getRestoreTime(table))
}

// wasDropped reports whether current has taken the name of the table with id, and no restore has happened since that was last seen.
func (h *tableHistory) wasDropped(id schema.TableID, current *client.Table) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return id != schema.TableID(current.ID) && getRestoreTime(current) <= h.restoreTimeByID[id]
}

// getTable returns the destination, and records it in l.tables.
func (l *Loader) getTable(ctx context.Context) (*client.Table, error) {
	table, err := l.config.Cluster.GetTable(ctx, l.config.Table)
	if err == nil {
		l.tables.recordTable(table)
	}
	return table, err
}
