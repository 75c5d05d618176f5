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
	FirstID   uint64       `cbor:"5,keyasint,omitempty"`
	Addresses addressTable `cbor:"6,keyasint"`
	// Predecessor, if not nil, is a member that the group removes. Source first copies its log, which is the freshest.
	Predecessor *report `cbor:"7,keyasint,omitempty"`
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
	if current.isEqual(target) {
		return false, nil
	}
	if err := s.checkNonce(request.Recipient, request.Nonce); err != nil {
		return false, err
	}
	if !s.isSupersededBy(target.ClusterID, target.Generation) {
		return false, errcode.New(errcode.Conflict, "member %s already belongs to cluster %x generation %d",
			request.Recipient, current.ClusterID, current.Generation)
	}
	return true, nil
}

// checkNonce fails unless nonce is from a report of this storage, which belongs to the named member.
func (s *storage) checkNonce(name string, nonce uint64) error {
	if nonce != s.nonce {
		return errcode.New(errcode.CatalogUnavailable, "member %s has restarted since it was probed", name)
	}
	return nil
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
	if isNeeded, err := n.storage.checkAdoption(request); !isNeeded {
		return false, err
	}
	addresses := addressTable{ClusterID: request.Identity.ClusterID, Entries: request.Addresses.Entries}
	if err := n.mergeAddresses(ctx, addresses); err != nil {
		return false, err
	}
	if err := n.adoptLog(ctx, request); err != nil {
		return false, err
	}
	n.withLock(func() {
		// A delayed request that was made with the same probe must not undo this one.
		n.storage.nonce = DrawNonce()
		n.needsRecovery = !n.isSameEpoch(addresses, n.addresses.Load().table)
	})
	return true, nil
}

func (n *Node) adoptLog(ctx context.Context, request *adoptRequest) error {
	if request.Source != n.config.Name {
		return n.copyMember(ctx, &copyPlan{source: n.getMembers().findPeer(request.Source), identity: request.Identity})
	}
	if removed := request.Predecessor; removed != nil {
		plan := &copyPlan{source: removed.Members.findPeer(removed.Name), identity: removed.Identity, minimumLast: removed.Last}
		if err := n.copyMember(ctx, plan); err != nil {
			return err
		}
	}
	return n.seedGroup(request.Identity, request.FirstID)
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
