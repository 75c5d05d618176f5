package summary

import (
	"github.com/shardstat/shardstat/internal/base/wire"
)

// listClusters returns the complete list of the cluster column's values. The totals have all that it needs, so it is not stored.
func (s *Summary) listClusters(metric Metric) (*KeyList, error) {
	return s.clusterLists[metric].Load(s.file.GetOwner(), s.access, func() (*KeyList, int, error) {
		clusters, err := s.ReadClusters()
		if err != nil {
			return nil, 0, err
		}
		draft := &listDraft{isComplete: true, groupTotals: s.newPeriodTotals(), nullKeyTotals: s.newPeriodTotals()}
		groups, totalsByGroup := []Group{AllRecords}, [][]int64{draft.groupTotals}
		for index, cluster := range clusters {
			totals := draft.nullKeyTotals
			if cluster.Valid {
				totals = s.newPeriodTotals()
				draft.keys = append(draft.keys, &listedKey{key: cluster.Key, hash: hashKey([]byte(cluster.Key), s.IsTextCluster), totals: totals})
			}
			groups, totalsByGroup = append(groups, Group(index+1)), append(totalsByGroup, totals)
		}
		for periodIndex := range s.Periods {
			err := s.ScanTotals(periodIndex, PeriodLevel, groups, func(group Group, _ int, totals Totals) {
				copy(s.getTotals(totalsByGroup[group], periodIndex), totals)
			})
			if err != nil {
				return nil, 0, err
			}
		}
		list, costBytes := s.decodeKeyList(wire.NewReader(s.encodeKeyList(draft, metric)), s.IsTextCluster)
		return list, costBytes, nil
	})
}
