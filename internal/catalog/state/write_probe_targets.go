package state

import (
	"slices"

	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/model/snapshot"
)

// ListProbeTargets answers request with sampleCount samples. It leaves IntervalMilliseconds zero.
//
// A known worker for which isPartlyHung is true stays listed although it accepts no copies. It is the writer's
// evidence of a fault that trial writes do not detect, and that the other workers of its zone may have too.
func (m *Machine) ListProbeTargets(
	request *catalog.ProbeTargetRequest, sampleCount int, isPartlyHung func(snapshot.WorkerID) bool,
) (*catalog.ProbeTargetList, error) {
	writer, err := m.findIncarnation(request.Incarnation)
	if err != nil {
		return nil, err
	}
	targets := slices.Clone(request.Known)
	for offset := range sampleCount {
		targets = append(targets, m.topology.ListProbeTargets(writer.ID, int(request.SampleIndex)+offset)...)
	}
	slices.Sort(targets)
	list := &catalog.ProbeTargetList{Zones: make([][]catalog.Replica, 1), NextSampleIndex: request.SampleIndex + uint32(sampleCount)}
	zoneIndexes := map[string]int{writer.Zone: 0}
	for _, id := range slices.Compact(targets) {
		if int(id) >= len(m.workers) || id == writer.ID || !m.workers[id].toPlacement().AcceptsCopies() && !isPartlyHung(id) {
			continue
		}
		index, isListed := zoneIndexes[m.workers[id].Zone]
		if !isListed {
			index, list.Zones = len(list.Zones), append(list.Zones, nil)
			zoneIndexes[m.workers[id].Zone] = index
		}
		list.Zones[index] = append(list.Zones[index], catalog.Replica{Worker: id, Peer: m.workers[id].Peer})
	}
	return list, nil
}
