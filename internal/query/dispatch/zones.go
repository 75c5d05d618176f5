package dispatch

import (
	"context"
	"slices"
	"time"

	"github.com/shardstat/shardstat/internal/base/clock"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/query/collective"
)

// zoneCheckLifetime ends the result of a check on a dispatcher that does not run MonitorZones.
const zoneCheckLifetime = 10 * time.Second

// zoneCheck lists the workers of the zones that were silent at checkTime.
type zoneCheck struct {
	silent    []snapshot.WorkerID
	checkTime time.Time
	// marked is original, with the silent workers down.
	original, marked *snapshot.Roster
}

// MonitorZones checks the zones until ctx ends. The catalog marks a lost zone down only after many seconds, and must first
// elect a leader if that was in the zone. The queries that have waited for the election then avoid the zone from their first round.
func (d *Dispatcher) MonitorZones(ctx context.Context) {
	for clock.Sleep(ctx, collective.ZoneCheckInterval) == nil {
		d.checkZones(ctx)
	}
}

func (d *Dispatcher) checkZones(ctx context.Context) {
	roster := d.config.GetRoster()
	if roster == nil {
		return
	}
	var check *zoneCheck
	if silent := d.drivers.getDirectory(roster).FindSilentZones(ctx, d.zoneTable, listDownWorkers(roster)); len(silent) > 0 {
		check = &zoneCheck{silent: silent, checkTime: time.Now()}
	}
	d.zoneCheck.Store(check)
}

// getRoster returns the catalog's roster, in which the workers of silent zones are down too. It is nil before a worker has one.
func (d *Dispatcher) getRoster() *snapshot.Roster {
	roster, check := d.config.GetRoster(), d.zoneCheck.Load()
	if check == nil || time.Since(check.checkTime) > zoneCheckLifetime {
		return roster
	}
	if check.original != roster {
		updated := &zoneCheck{check.silent, check.checkTime, roster, &snapshot.Roster{Version: roster.Version, Workers: slices.Clone(roster.Workers)}}
		for _, worker := range check.silent {
			if int(worker) < len(roster.Workers) {
				updated.marked.Workers[worker].Down = true
			}
		}
		d.zoneCheck.CompareAndSwap(check, updated)
		check = updated
	}
	return check.marked
}
