package state

import (
	"slices"

	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/model/snapshot"
)

// maxSharedProbeTargets bounds the targets of a round beyond its sample.
const maxSharedProbeTargets = 4

// ListProbeTargets returns the workers that a writer should probe, and its zone. It leaves IntervalMilliseconds zero.
func (m *Machine) ListProbeTargets(request *catalog.ProbeTargetRequest) (_ *catalog.ProbeTargetList, writerZone string, _ error) {
	writer, err := m.findIncarnation(request.Incarnation)
	if err != nil {
		return nil, "", err
	}
	list := &catalog.ProbeTargetList{}
	for _, id := range m.topology.ListProbeTargets(writer.ID, int(request.SampleIndex)) {
		if target := (catalog.Replica{Worker: id, Peer: m.workers[id].Peer}); m.workers[id].Zone == writer.Zone {
			list.SameZone = append(list.SameZone, target)
		} else {
			list.OtherZones = append(list.OtherZones, target)
		}
	}
	return list, writer.Zone, nil
}

// AddFollowingProbeSamples adds the sampleCount samples after request.SampleIndex to list.OtherZones. ListProbeTargets must have accepted request.
func (m *Machine) AddFollowingProbeSamples(list *catalog.ProbeTargetList, request *catalog.ProbeTargetRequest, sampleCount int) {
	writer := request.Incarnation.Worker
	for offset := range sampleCount {
		for _, id := range m.topology.ListProbeTargets(writer, int(request.SampleIndex)+1+offset) {
			m.maybeAddProbeTarget(list, writer, id)
		}
	}
}

// AddSharedProbeTargets adds some of passedWorkers to list.OtherZones. Different writers get different ones.
func (m *Machine) AddSharedProbeTargets(list *catalog.ProbeTargetList, writer snapshot.WorkerID, passedWorkers []snapshot.WorkerID) {
	for offset := range min(len(passedWorkers), maxSharedProbeTargets) {
		m.maybeAddProbeTarget(list, writer, passedWorkers[(int(writer)+offset)%len(passedWorkers)])
	}
}

// maybeAddProbeTarget adds id to list.OtherZones once, if it accepts copies and is not in the zone of writer.
func (m *Machine) maybeAddProbeTarget(list *catalog.ProbeTargetList, writer, id snapshot.WorkerID) {
	if int(id) >= len(m.workers) || m.workers[id].Zone == m.workers[writer].Zone || !m.workers[id].toPlacement().AcceptsCopies() {
		return
	}
	if target := (catalog.Replica{Worker: id, Peer: m.workers[id].Peer}); !slices.Contains(list.OtherZones, target) {
		list.OtherZones = append(list.OtherZones, target)
	}
}
