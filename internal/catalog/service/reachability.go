package service

import (
	"context"
	"errors"
	"time"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/panics"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/timesource"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/rpc"
)

// Heartbeats and repairs are calls that a worker makes. They succeed even if no node can call
// that worker, whose copies then serve no query and no repair. So the leader calls it too.
const (
	addressCheckInterval = 10 * time.Second
	addressCheckTimeout  = 5 * time.Second
	// maxParallelAddressChecks keeps the checks from queueing in front of queries on the leader's link.
	maxParallelAddressChecks = 16
	// unreachableCheckCount is the number of consecutive failed checks after which a worker is down.
	unreachableCheckCount = 3
)

// checkAddress fails unless worker answers at its address. It reads the clock, which a worker serves before it registers.
// On a slow link the reply can wait behind a large result, so the bytes of other replies count as an answer.
func (s *Service) checkAddress(ctx context.Context, worker rpc.Peer) error {
	ctx, cancel := context.WithTimeout(ctx, addressCheckTimeout)
	defer cancel()
	transport := s.config.Consensus.Transport
	receivedBytes := rpc.GetReceivedBytes(transport, worker)
	_, err := timesource.ReadProcedure.Call(ctx, transport, worker, &struct{}{})
	if err == nil || errors.Is(err, context.DeadlineExceeded) && rpc.GetReceivedBytes(transport, worker) > receivedBytes {
		return nil
	}
	return errcode.New(errcode.ShardUnavailable, "coordinator %s cannot call worker %q at %s; check its --advertise-host and firewall: %w",
		s.config.Consensus.Name, worker.Name, worker.Address, err)
}

func (s *Service) checkWorkerAddresses(ctx context.Context) error {
	incarnations := s.liveness.listCallingWorkers()
	workers, errs := s.GetRoster().Workers, make([]error, len(incarnations))
	checks := panics.NewErrorGroup()
	checks.SetLimit(maxParallelAddressChecks)
	for index, incarnation := range incarnations {
		if int(incarnation.Worker) < len(workers) {
			checks.Go(func() error {
				errs[index] = s.checkAddress(ctx, workers[incarnation.Worker].Peer)
				return errs[index]
			})
		}
	}
	err := checks.Wait()
	s.liveness.observeAddressChecks(incarnations, errs)
	return err
}

// listCallingWorkers returns the incarnations whose heartbeats arrive in time.
func (l *liveness) listCallingWorkers() (incarnations []catalog.Incarnation) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for id := range l.observations {
		if o := &l.observations[id]; o.hasHeartbeat && !o.isLate(getHeartbeatInterval(len(l.observations))) {
			incarnations = append(incarnations, catalog.Incarnation{Worker: snapshot.WorkerID(id), Revision: o.incarnation})
		}
	}
	return incarnations
}

// observeAddressChecks records the result of each incarnation's check. If most have failed, the
// leader's own network is the likelier cause, so that makes no worker down.
func (l *liveness) observeAddressChecks(incarnations []catalog.Incarnation, errs []error) {
	failureCount := 0
	for _, err := range errs {
		if err != nil {
			failureCount++
		}
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	for index, incarnation := range incarnations {
		switch o := l.getObservationLocked(incarnation); {
		case o == nil:
		case errs[index] == nil:
			o.failedCheckCount = 0
		case o.failedCheckCount == 0 || 2*failureCount <= len(errs):
			o.failedCheckCount++
		}
	}
}

func (o *observation) isUnreachable() bool { return o.failedCheckCount >= unreachableCheckCount }
