package placement

import "github.com/shardstat/shardstat/internal/model/snapshot"

const (
	// maxProbeTargets bounds the calls of one round of probes, so that a partition does not make all workers call each other at once.
	maxProbeTargets = 64
	// maxProbedZones leaves each zone of a sample more than maxRemoteFailures targets.
	maxProbedZones = 16
	// maxProbesPerZone leaves a slow uplink to the appends.
	maxProbesPerZone = 8
)

// ListProbeTargets returns a sample of the workers other than writer that accept copies, with an equal quota for each zone.
// It includes the writer's zone. Successive values of sampleIndex cover the others, and different writers start at different workers.
func (t *Topology) ListProbeTargets(writer snapshot.WorkerID, sampleIndex int) (targets []snapshot.WorkerID) {
	writerZone, workersByZone := t.workers[writer].Zone, map[string][]snapshot.WorkerID{}
	var otherZones []string
	for index := range t.workers {
		if id, candidate := snapshot.WorkerID(index), &t.workers[index]; id != writer && candidate.AcceptsCopies() {
			if workersByZone[candidate.Zone] == nil && candidate.Zone != writerZone {
				otherZones = append(otherZones, candidate.Zone)
			}
			workersByZone[candidate.Zone] = append(workersByZone[candidate.Zone], id)
		}
	}
	zoneCount := min(len(otherZones), maxProbedZones-1)
	quota := min(maxProbeTargets/(zoneCount+1), maxProbesPerZone)
	addTargets := func(zone string, visitCount int) {
		workers := workersByZone[zone]
		for offset := range min(quota, len(workers)) {
			targets = append(targets, workers[(int(writer)+visitCount*quota+offset)%len(workers)])
		}
	}
	addTargets(writerZone, 0)
	for offset := range zoneCount {
		position := sampleIndex*zoneCount + offset
		addTargets(otherZones[(int(writer)+position)%len(otherZones)], position/len(otherZones))
	}
	return targets
}
