package service

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/shardstat/shardstat/internal/base/clock"
	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/catalog/consensus"
	"github.com/shardstat/shardstat/internal/catalog/leader"
	"github.com/shardstat/shardstat/internal/rpc"
)

// redirectionTimeout is how long SetAddresses waits for the workers.
const redirectionTimeout = 15 * time.Second

// listOutdatedWorkersProcedure announces the coordinators' addresses, and describes each worker that has not stored them.
var listOutdatedWorkersProcedure = leader.Procedure[struct{}, outdatedWorkers]{Method: 52}

// listRefusedWorkersProcedure returns the workers whose start the recipient has refused because they have seen later commits.
var listRefusedWorkersProcedure = rpc.Procedure[struct{}, []string]{Method: 50}

const outdatedCopyRemedy = "the moved directories are an outdated copy, and a worker that follows it loses the later batches, so do not restart or remove the workers; " +
	"stop these coordinators, move the current directories of the stopped previous coordinators instead, and repeat the command"

// outdatedWorkers is the reply of listOutdatedWorkersProcedure.
type outdatedWorkers struct {
	Descriptions []string `cbor:"1,keyasint,omitempty"`
	// HasLaterCommits means that a worker has seen a commit that the moved directories lack.
	HasLaterCommits bool `cbor:"2,keyasint,omitempty"`
}

func (w *outdatedWorkers) getRemedy() string {
	if w.HasLaterCommits {
		return outdatedCopyRemedy
	}
	return "unless this cluster is a copy, start each with the new --join or remove it, and repeat the command"
}

// SetAddresses is consensus.SetAddresses. After a move of a majority at once, it also fails until every worker has stored
// the move, because a worker without it cannot tell the quorum of the previous processes from its cluster.
func SetAddresses(ctx context.Context, transport rpc.Transport, peers []rpc.Peer) error {
	if err := checkRefusedWorkers(ctx, transport, peers); err != nil {
		return err
	}
	if err := consensus.SetAddresses(ctx, transport, peers); err != nil {
		return err
	}
	if hasMoved, err := consensus.HasMajorityMoved(ctx, transport, peers); !hasMoved {
		return err
	}
	if err := waitForWorkers(ctx, transport, peers); err != nil {
		return cmp.Or(checkRefusedWorkers(ctx, transport, peers), err) // A worker may have started meanwhile.
	}
	return nil
}

// checkRefusedWorkers fails if one of peers that answers has refused a worker. The copy of a directory
// without an address table, as of release 0.4.0, shows no other sign of a move.
func checkRefusedWorkers(ctx context.Context, transport rpc.Transport, peers []rpc.Peer) error {
	var names []string
	for _, peer := range peers {
		callContext, cancel := context.WithTimeout(ctx, announcementTimeout)
		refused, err := listRefusedWorkersProcedure.Call(callContext, transport, peer, new(struct{}))
		cancel()
		if err == nil {
			names = append(names, *refused...)
		}
	}
	if len(names) == 0 {
		return nil
	}
	slices.Sort(names)
	return errcode.New(errcode.Conflict, "the coordinators have refused the workers %s, which have seen entries that the moved directories lack:\n%s",
		strings.Join(slices.Compact(names), ", "), outdatedCopyRemedy)
}

// waitForWorkers fails unless every worker stores the addresses of peers within redirectionTimeout.
func waitForWorkers(ctx context.Context, transport rpc.Transport, peers []rpc.Peer) error {
	client := leader.NewClient(transport, peers)
	for deadline := time.Now().Add(redirectionTimeout); ; {
		outdated, err := listOutdatedWorkersProcedure.CallLongRunning(ctx, client, new(struct{}))
		if err != nil {
			return fmt.Errorf("the coordinators use the new addresses, but the workers may lack them; repeat the command: %w", err)
		}
		if len(outdated.Descriptions) == 0 {
			return nil
		}
		if time.Now().After(deadline) || clock.Sleep(ctx, announcementInterval) != nil {
			return errcode.New(errcode.Conflict, "the coordinators use the new addresses, but these workers have not stored them, and would commit to "+
				"the previous coordinators if those ran:\n%s\n%s", strings.Join(outdated.Descriptions, "\n"), outdated.getRemedy())
		}
	}
}

func (s *Service) listOutdatedWorkers(ctx context.Context, _ *struct{}) (*outdatedWorkers, error) {
	// A new leader may not have applied every registration yet.
	if err := s.node.WaitForBarrier(ctx); err != nil {
		return nil, err
	}
	results, err := s.announceCoordinators(ctx, nil)
	var outdated outdatedWorkers
	for _, result := range results {
		if result.hasLaterCommits() {
			outdated.HasLaterCommits = true
		}
		if result.err != nil {
			outdated.Descriptions = append(outdated.Descriptions, fmt.Sprintf("%s: %v", result.worker.Name, result.err))
		} else if *result.workerEpoch < result.epoch {
			outdated.Descriptions = append(outdated.Descriptions, result.worker.Name+": the leader's --join has an address that this command has not named")
		}
	}
	return &outdated, err
}
