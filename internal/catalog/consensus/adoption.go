package consensus

import (
	"context"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/shardstat/shardstat/internal/base/errcode"
)

// adoptRequest moves a member into a new group, which starts from the log of Source.
//
// The member skips the restart rule: Nonce proves that it has been running since
// before the group existed, so it cannot have forgotten anything about the group.
type adoptRequest struct {
	Recipient string   `cbor:"1,keyasint"`
	Nonce     uint64   `cbor:"2,keyasint"`
	Identity  identity `cbor:"3,keyasint"`
	Source    string   `cbor:"4,keyasint"`
	// FirstID is the argument of StateMachine.StartGeneration, or 0 for a new cluster.
	FirstID uint64 `cbor:"5,keyasint,omitempty"`
}

// adoption hands an adoptRequest to Node.run.
type adoption struct {
	request *adoptRequest
	outcome chan error
}

func (n *Node) serveAdopt(ctx context.Context, request *adoptRequest) (*struct{}, error) {
	pending, err := withStorage(n, request.Recipient, func(s *storage) (*adoption, error) {
		if isNeeded, err := s.checkAdoption(request); !isNeeded {
			return nil, err
		}
		if n.adoption != nil {
			return nil, errcode.New(errcode.Unreachable, "member %s is busy with an earlier request", n.config.Name)
		}
		n.adoption = &adoption{request: request, outcome: make(chan error, 1)}
		n.interrupt()
		return n.adoption, nil
	})
	if pending == nil {
		return new(struct{}), err
	}
	select {
	case err := <-pending.outcome:
		return new(struct{}), err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// checkAdoption reports whether request is valid and has not been carried out yet.
func (s *storage) checkAdoption(request *adoptRequest) (isNeeded bool, err error) {
	current, target := s.log.identity, request.Identity
	switch {
	case current.isEqual(target):
		return false, nil
	case request.Nonce != s.nonce:
		return false, errcode.New(errcode.CatalogUnavailable, "member %s has restarted since it was probed", request.Recipient)
	case !s.isSupersededBy(target.ClusterID, target.Generation):
		return false, errcode.New(errcode.Conflict, "member %s already belongs to cluster %x generation %d",
			request.Recipient, current.ClusterID, current.Generation)
	}
	return true, nil
}

// isSupersededBy reports whether the log may be replaced by that of another group.
func (s *storage) isSupersededBy(clusterID, generation uint64) bool {
	if clusterID == s.log.identity.ClusterID {
		return generation > s.log.identity.Generation
	}
	return s.log.getLast().isBlank()
}

// adoptIdentity carries out request, and reports whether the member's identity changed.
func (n *Node) adoptIdentity(ctx context.Context, request *adoptRequest) (bool, error) {
	isNeeded, err := n.storage.checkAdoption(request)
	switch {
	case !isNeeded:
		return false, err
	case request.Source == n.config.Name:
		err = n.seedGroup(request.Identity, request.FirstID)
	default:
		err = n.copyMember(ctx, &copyPlan{source: n.getMembers().findPeer(request.Source), identity: request.Identity})
	}
	if err == nil {
		// A delayed request that was made with the same probe must not undo this one.
		n.withLock(func() { n.storage.nonce = DrawNonce() })
	}
	return err == nil, err
}

// seedGroup starts a group from this member's log, by appending the entry that starts its generation.
func (n *Node) seedGroup(group identity, firstID uint64) error {
	s := n.storage
	log := s.log
	if log.identity.ClusterID != group.ClusterID {
		log = raftLog{slot: s.log.slot.getOther()}
		if err := log.slot.deleteKeys(s.store); err != nil {
			return wrapDiskError(err)
		}
		if err := log.slot.commitRecord(s.store, &checkpointRecord{ClusterID: group.ClusterID}); err != nil {
			return wrapDiskError(err)
		}
	}
	log.identity = group
	log.term++
	first := &raftpb.Entry{Term: new(log.term), Index: new(log.getLast().Index + 1), Data: encodeGeneration(firstID)}
	log.entries = append(slices.Clip(log.entries), first)
	return n.installLog(log)
}
