package collective

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/shardstat/shardstat/internal/base/clock"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/rpc"
	"github.com/shardstat/shardstat/internal/rpc/liveness"
)

// The silent workers of a zone are one event. Hedges would find them one by one, at every level of a tree, and
// within a budget. So a node that finds a sample of a zone silent while other workers answer routes around all of it.

const (
	// ZoneCheckInterval separates the checks of a node, and is also the timeout of their pings.
	ZoneCheckInterval = liveness.DefaultInterval
	// A check pings firstSampleSize workers of each zone, and zoneSampleSize if one is silent. Three quarters
	// of those are too many for a busy moment or the failure of a few machines, and allow for a few survivors.
	firstSampleSize, zoneSampleSize = 2, 8
)

// ZoneNumber identifies a zone within a Directory. Zero stands for all zones whose loss the hedges of a query cover.
type ZoneNumber = uint8

// NumberZones returns Directory.Zones for workers. It is nil unless some zone needs a number and has workers outside it.
func NumberZones(workers []snapshot.Worker) []ZoneNumber {
	workerCounts := map[string]int{}
	for _, worker := range workers {
		workerCounts[worker.Zone]++
	}
	numbers, zones := map[string]ZoneNumber{}, make([]ZoneNumber, len(workers))
	for index, worker := range workers {
		if count := workerCounts[worker.Zone]; numbers[worker.Zone] == 0 && count > max(1, len(workers)/hedgeDivisor) && count < len(workers) {
			numbers[worker.Zone] = ZoneNumber(len(numbers) + 1)
		}
		zones[index] = numbers[worker.Zone]
	}
	if len(numbers) == 0 {
		return nil
	}
	return zones
}

// groupByZone returns the workers that are not in the sorted list down, indexed by ZoneNumber.
func (d *Directory) groupByZone(down []snapshot.WorkerID) (members [hedgeDivisor][]snapshot.WorkerID) {
	for index, zone := range d.Zones {
		if _, isDown := slices.BinarySearch(down, snapshot.WorkerID(index)); !isDown && int(zone) < len(members) {
			members[zone] = append(members[zone], snapshot.WorkerID(index))
		}
	}
	return members
}

// FindSilentZones returns, in ascending order, the workers of the zones in whose sample three quarters are silent, provided that most
// of another sample answer. It ignores the workers in the sorted list down. While all is well it takes one round trip.
func (d *Directory) FindSilentZones(ctx context.Context, table *liveness.Table, down []snapshot.WorkerID) (silent []snapshot.WorkerID) {
	members := d.groupByZone(down)
	if samples := d.pingZones(ctx, table, members[:], firstSampleSize); !slices.ContainsFunc(samples[1:], func(sample zoneSample) bool { return sample.silentCount > 0 }) {
		return nil
	}
	samples := d.pingZones(ctx, table, members[:], zoneSampleSize)
	if !slices.ContainsFunc(samples, func(sample zoneSample) bool { return 2*sample.answerCount > sample.size }) {
		return nil
	}
	for zone := 1; zone < len(samples); zone++ {
		if 4*samples[zone].silentCount >= 3*samples[zone].size {
			silent = append(silent, members[zone]...)
		}
	}
	slices.Sort(silent)
	return silent
}

// zoneSample counts the workers of one zone that were pinged, and their outcomes.
type zoneSample struct{ size, answerCount, silentCount int }

// pingZones pings up to sampleSize workers, spread over each of members.
func (d *Directory) pingZones(ctx context.Context, table *liveness.Table, members [][]snapshot.WorkerID, sampleSize int) []zoneSample {
	samples := make([]zoneSample, len(members))
	var peers []rpc.Peer
	var zones []int
	for zone, workers := range members {
		samples[zone].size = min(sampleSize, len(workers))
		for position := range samples[zone].size {
			peers, zones = append(peers, d.Peers[workers[position*len(workers)/samples[zone].size]]), append(zones, zone)
		}
	}
	// The answers must be new. A node that was paused itself then finds no zone that answers while another is silent.
	for index, state := range table.ProbePeers(ctx, peers, time.Now(), ZoneCheckInterval) {
		if state == liveness.Responsive {
			samples[zones[index]].answerCount++
		} else if state >= liveness.Silent {
			samples[zones[index]].silentCount++
		}
	}
	return samples
}

// errSilentZone ends a try of a round, which the root repeats without the zone.
var errSilentZone = errors.New("a zone has stopped answering")

// watchZones returns a context that ends with errSilentZone once a zone with workers outside down is silent.
// A round that ends within ZoneCheckInterval sends no ping.
func (r *Root) watchZones(ctx context.Context, down []snapshot.WorkerID) (_ context.Context, stop func()) {
	if len(r.directory.Zones) == 0 {
		return ctx, func() {}
	}
	ctx, cancel := context.WithCancelCause(ctx)
	timer := time.AfterFunc(ZoneCheckInterval, func() {
		for ctx.Err() == nil {
			if r.checkZones(ctx, down) {
				cancel(errSilentZone)
			}
			_ = clock.Sleep(ctx, ZoneCheckInterval)
		}
	})
	return ctx, func() {
		timer.Stop()
		cancel(nil)
	}
}

func (r *Root) listDownWorkers() []snapshot.WorkerID {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.mu.down
}

// checkZones reports whether it has found silent zones, whose workers the root then treats as down.
func (r *Root) checkZones(ctx context.Context, down []snapshot.WorkerID) bool {
	silent := r.directory.FindSilentZones(ctx, r.node.detector.GetTable(), down)
	if ctx.Err() != nil {
		return false
	}
	if r.node.hasSilentZone.Store(len(silent) > 0); len(silent) == 0 {
		return false
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.mu.down, r.mu.assignedTasks = computeUnion(r.mu.down, silent), nil
	r.addSuspectsLocked(silent)
	return true
}

// recheckZones spares a query the wait for a zone that an earlier one has found silent. The coordinator may still reach that zone.
func (r *Root) recheckZones(ctx context.Context) {
	r.zoneCheck.Do(func() {
		if r.node.hasSilentZone.Load() {
			r.checkZones(ctx, r.listDownWorkers())
		}
	})
}
