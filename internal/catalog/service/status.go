package service

import (
	"context"
	"time"

	"github.com/shardstat/shardstat/internal/base/panics"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/kv"
	"github.com/shardstat/shardstat/internal/rpc"
)

const (
	memberStatusTimeout = time.Second
	unreachableRole     = "unreachable"
)

var memberStatusProcedure = rpc.Procedure[struct{}, memberStatus]{Method: 48}

// memberStatus is the part of one coordinator's state that is not replicated.
type memberStatus struct {
	Role string `cbor:"1,keyasint"`
	// OldestRead is the oldest revision that a running or future query on an
	// unpinned snapshot reads there, or nil if it is unknown.
	OldestRead *catalog.Revision `cbor:"2,keyasint,omitempty"`
	// ClockSkew is the wall clock minus the catalog time there.
	ClockSkew *time.Duration `cbor:"20,keyasint,omitempty"`
	// CheckedColumns lists the columns that its running statements check.
	CheckedColumns []checkedColumn `cbor:"22,keyasint,omitempty"`
}

func (s *Service) getMemberStatus(context.Context, *struct{}) (*memberStatus, error) {
	status := &memberStatus{Role: string(s.node.GetStatus().Role), ClockSkew: new(s.GetClockSkew())}
	status.CheckedColumns = s.runningChecks.listColumns()
	// On a member without usable state, OldestRead stays unknown.
	_ = s.node.View(func(kv.Reader) { status.OldestRead = new(s.leases.getOldest(s.machine.GetRevision())) })
	return status, nil
}

// listMemberStatuses asks every member, in the order of the configuration.
func (s *Service) listMemberStatuses(ctx context.Context) []memberStatus {
	ctx, cancel := context.WithTimeout(ctx, memberStatusTimeout)
	defer cancel()
	members := s.node.ListMembers()
	statuses := make([]memberStatus, len(members))
	var calls panics.WaitGroup
	for index, member := range members {
		calls.Go(func() {
			statuses[index].Role = unreachableRole
			if status, err := memberStatusProcedure.Call(ctx, s.config.Consensus.Transport, member, &struct{}{}); err == nil {
				statuses[index] = *status
			}
		})
	}
	calls.Wait()
	return statuses
}

// GetStatus returns the state of the cluster.
func (s *Service) GetStatus(ctx context.Context) (*catalog.Status, error) {
	status, err := readAfterBarrier(ctx, s, func(store kv.Reader) (*catalog.Status, error) {
		status := s.machine.GetStatus(s.getCatalogTime())
		s.addSources(store, status)
		status.IsRestoring = s.machine.CheckNoRestore() != nil
		return status, nil
	})
	if err != nil {
		return nil, err
	}
	members := s.node.ListMembers()
	for index, member := range s.listMemberStatuses(ctx) {
		status.Coordinators = append(status.Coordinators, catalog.CoordinatorStatus{
			Peer:      members[index],
			Role:      member.Role,
			ClockSkew: member.ClockSkew,
		})
	}
	status.Time = s.GetTime()
	s.addWorkerHealth(ctx, status)
	return status, nil
}

// ListWorkers returns the workers as this coordinator knows them, or nil while it has no usable state.
func (s *Service) ListWorkers() []catalog.WorkerStatus {
	workers, _ := readLocal(s, func(kv.Reader) ([]catalog.WorkerStatus, error) { return s.machine.ListWorkers(), nil })
	return workers
}
