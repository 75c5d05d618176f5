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

// AddSharedProbeTargets adds some of passedWorkers to list.OtherZones. Different writers get different ones.
func (m *Machine) AddSharedProbeTargets(list *catalog.ProbeTargetList, writer snapshot.WorkerID, passedWorkers []snapshot.WorkerID) {
	for offset := range min(len(passedWorkers), maxSharedProbeTargets) {
		id := passedWorkers[(int(writer)+offset)%len(passedWorkers)]
		if int(id) >= len(m.workers) || m.workers[id].Zone == m.workers[writer].Zone || !m.workers[id].toPlacement().AcceptsCopies() {
			continue
		}
		if target := (catalog.Replica{Worker: id, Peer: m.workers[id].Peer}); !slices.Contains(list.OtherZones, target) {
			list.OtherZones = append(list.OtherZones, target)
		}
	}
}
