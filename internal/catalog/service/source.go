package service

import (
	"context"
	"slices"
	"time"

	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/kv"
	"github.com/shardstat/shardstat/internal/catalog/state"
)

// addSources sets the fields of status that show missing records.
func (s *Service) addSources(store kv.Reader, status *catalog.Status) {
	status.Sources = s.machine.ListSources(store)
	status.Followers = s.machine.ListFollowers(store)
	status.IncompleteLoads = s.machine.ListIncompleteLoads(store, s.getCatalogTime())
	status.Partitions = s.machine.ListPartitions(store)
}

// GetSourceStatus returns the part of GetStatus that request selects.
func (s *Service) GetSourceStatus(ctx context.Context, request *catalog.SourceStatusRequest) (*catalog.Status, error) {
	return readLatest(ctx, s, func(store kv.Reader) (*catalog.Status, error) {
		if _, err := s.machine.ListTables(request.Table, s.getCatalogTime()); err != nil {
			return nil, err
		}
		status := &catalog.Status{Time: time.UnixMicro(s.getCatalogTime())}
		s.addSources(store, status)
		isOfOtherTable := func(listed catalog.IncompleteLoad) bool { return listed.Table != request.Table }
		status.Sources = slices.DeleteFunc(status.Sources, func(source catalog.SourceStatus) bool { return source.Table != request.Table })
		status.Followers = slices.DeleteFunc(status.Followers, func(follower catalog.Follower) bool { return follower.Table != request.Table })
		status.IncompleteLoads = slices.DeleteFunc(status.IncompleteLoads, isOfOtherTable)
		status.Partitions = slices.DeleteFunc(status.Partitions, isOfOtherTable)
		return status, nil
	})
}

// UpdateFollower records a heartbeat, or deletes a follower. A heartbeat records no outcome, because the next one supersedes it.
func (s *Service) UpdateFollower(ctx context.Context, update *catalog.FollowerUpdate) (*struct{}, error) {
	if err := update.Validate(); err != nil {
		return nil, err
	}
	command := &state.UpdateFollower{Update: *update}
	if update.IsDeletion {
		return &struct{}{}, s.execute(ctx, command)
	}
	_, err := retryWhileUnavailable(ctx, func() (any, error) { return proposeOnce[any](ctx, s, 0, command) })
	return &struct{}{}, err
}

func (s *Service) serveFollowerUpdate(ctx context.Context, update *catalog.FollowerUpdate) (*struct{}, error) {
	if err := s.confirmLeadership(ctx); err != nil {
		return nil, err
	}
	return s.UpdateFollower(ctx, update)
}

// AcceptRejects takes quarantined records off the check for missing records.
func (s *Service) AcceptRejects(ctx context.Context, acceptance *catalog.RejectAcceptance) (*struct{}, error) {
	if err := acceptance.Validate(); err != nil {
		return nil, err
	}
	return &struct{}{}, s.execute(ctx, &state.AcceptRejects{Acceptance: *acceptance})
}
