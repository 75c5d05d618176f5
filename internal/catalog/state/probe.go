package state

import "github.com/shardstat/shardstat/internal/catalog"

// ListProbeTargets returns the workers that a writer should probe. It leaves IntervalMilliseconds zero.
func (m *Machine) ListProbeTargets(request *catalog.ProbeTargetRequest) (*catalog.ProbeTargetList, error) {
	writer, err := m.findIncarnation(request.Incarnation)
	if err != nil {
		return nil, err
	}
	list := &catalog.ProbeTargetList{}
	for _, id := range m.topology.ListProbeTargets(writer.ID, int(request.SampleIndex)) {
		if target := (catalog.Replica{Worker: id, Peer: m.workers[id].Peer}); m.workers[id].Zone == writer.Zone {
			list.SameZone = append(list.SameZone, target)
		} else {
			list.OtherZones = append(list.OtherZones, target)
		}
	}
	return list, nil
}
