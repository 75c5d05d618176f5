package consensus

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/shardstat/shardstat/internal/base/clock"
	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/rpc"
)

const (
	transferCallTimeout = 3 * time.Second
	minChunkAttempts    = 5
	chunkRetryDelay     = 250 * time.Millisecond
)

// copyPlan says whose log a member copies, and what the copy must satisfy.
type copyPlan struct {
	source   rpc.Peer
	identity identity
	// minimumLast guards against a source that was rolled back after it reported.
	minimumLast position
	// term is the least term that the member takes.
	term         uint64
	needsBarrier bool
}

// copyMember replaces the member's log with the source's. It fetches only the
// entries after a shared position if there is one, and the whole state otherwise.
//
// Within one identity it accepts only a log that is at least as fresh as its own.
// By Raft's leader completeness such a log has every committed entry of the old one.
//
// Even if it fails, it updates plan with each offer that it has accepted.
func (n *Node) copyMember(ctx context.Context, plan *copyPlan) error {
	s := n.storage
	log, err := n.fetchLog(ctx, plan)
	if err == nil {
		err = n.installLog(log)
	}
	n.withLock(func() {
		if s.isStateMachineStaged {
			err = cmp.Or(wrapDiskError(s.restoreStateLocked(n.config.StateMachine)), err)
		}
	})
	return err
}

// fetchLog returns the source's log, as a continuation of the member's own log or of its staged checkpoint.
// Staging can take hours, so the log comes from a transfer that is opened afterwards.
func (n *Node) fetchLog(ctx context.Context, plan *copyPlan) (raftLog, error) {
	s := n.storage
	for {
		download := download{node: n, source: plan.source, id: DrawNonce(), startTime: time.Now()}
		offer, err := download.openTransfer(ctx, *plan)
		if err != nil {
			return raftLog{}, err
		}
		// A log that is as fresh as the offer has its barrier. The others may have no quorum for another.
		plan.minimumLast, plan.term, plan.needsBarrier = offer.Last, max(plan.term, offer.Term), false
		if offer.HasState {
			if err := download.stageCheckpoint(ctx, plan.identity, offer); err != nil {
				return raftLog{}, err
			}
			continue
		}
		log := s.log
		if !log.identity.isEqual(plan.identity) || !log.hasPosition(offer.Start) {
			log = s.stagedLog
		}
		log.entries = slices.Clip(log.entries[:offer.Start.Index-log.start.Index])
		log.term = plan.term
		err = download.appendEntries(ctx, &log, offer.Last)
		return log, err
	}
}

// download is the requester's side of a transfer.
type download struct {
	node      *Node
	source    rpc.Peer
	id        uint64
	startTime time.Time
}

// openTransfer returns the source's offer, if that satisfies plan.
func (d *download) openTransfer(ctx context.Context, plan copyPlan) (*transferOffer, error) {
	s := d.node.storage
	request := &openTransferRequest{
		Recipient: plan.source.Name, Requester: d.node.config.Name, TransferID: d.id,
		Identity: plan.identity, NeedsBarrier: plan.needsBarrier, AddressDigest: d.node.addresses.Load().digest,
	}
	if s.log.identity.isEqual(plan.identity) {
		request.Known = []position{s.log.getLast(), s.applied}
		plan.minimumLast = slices.MaxFunc([]position{plan.minimumLast, s.log.getLast()}, position.compare)
	}
	if s.stagedLog.identity.isEqual(plan.identity) {
		request.Known = append(request.Known, s.stagedLog.start)
	}
	offer, err := callSource(ctx, d, openTransferProcedure, request)
	if err == nil && offer.Last.compare(plan.minimumLast) < 0 {
		return nil, fmt.Errorf("the log of member %s ends at %v, before %v", plan.source.Name, offer.Last, plan.minimumLast)
	}
	return offer, err
}

// stageCheckpoint writes a recent committed state of the source to the unused slot, and sets storage.stagedLog.
func (d *download) stageCheckpoint(ctx context.Context, group identity, offer *transferOffer) error {
	n, s := d.node, d.node.storage
	n.withLock(func() { n.publishWaitingLocked(fmt.Errorf("copying the state of member %s", d.source.Name)) })
	s.stagedLog = raftLog{}
	pending := &backlog{
		download: d, lastIndex: offer.Start.Index, loader: backlogSlot.newLoader(s.store),
		stagedLog: raftLog{identity: group, slot: s.log.slot.getOther(), start: offer.Start},
	}
	if err := cmp.Or(pending.stagedLog.slot.deleteKeys(s.store), backlogSlot.deleteKeys(s.store)); err != nil {
		return wrapDiskError(err)
	}
	if err := d.stageState(ctx, pending); err != nil {
		return err
	}
	if err := pending.replayEntries(ctx); err != nil {
		return err
	}
	s.stagedLog = pending.stagedLog
	return nil
}

// stageState writes the source's state as the checkpoint of pending.stagedLog, and fetches pending between its chunks.
func (d *download) stageState(ctx context.Context, pending *backlog) error {
	store, log := d.node.storage.store, &pending.stagedLog
	loader := log.slot.newLoader(store)
	for request := (readTransferRequest{IsState: true}); ; {
		chunk, err := d.readChunk(ctx, request)
		if err != nil {
			return err
		}
		// A source that has restarted takes a duplicate of the openTransferRequest for a new transfer with the same ID.
		if chunk.AppliedIndex != log.start.Index {
			return fmt.Errorf("member %s sent the state at index %d, expected %d", d.source.Name, chunk.AppliedIndex, log.start.Index)
		}
		if err := pending.maybeFetchEntries(ctx); err != nil {
			return err
		}
		if len(chunk.Pairs) == 0 {
			break
		}
		for _, pair := range chunk.Pairs {
			if err := loader.Put(pair.Key, pair.Value); err != nil {
				return wrapDiskError(err)
			}
		}
		request.StartKey = slices.Concat(chunk.Pairs[len(chunk.Pairs)-1].Key, []byte{0})
	}
	if err := loader.Flush(); err != nil {
		return wrapDiskError(err)
	}
	record := &checkpointRecord{ClusterID: log.identity.ClusterID, Applied: log.start}
	return wrapDiskError(log.slot.commitRecord(store, record))
}

func (d *download) appendEntries(ctx context.Context, log *raftLog, last position) error {
	for log.getLast() != last {
		afterIndex := log.getLast().Index
		chunk, err := d.readChunk(ctx, readTransferRequest{AfterIndex: afterIndex})
		if err != nil {
			return err
		}
		entries, err := d.decodeEntries(chunk.Entries, afterIndex)
		if err != nil {
			return err
		}
		log.appendEntries(entries)
	}
	return nil
}

// decodeEntries returns the entries of a chunk: at least one, and the first has the index afterIndex+1.
func (d *download) decodeEntries(encoded []byte, afterIndex uint64) ([]*raftpb.Entry, error) {
	reader := wire.NewReader(encoded)
	entries := readEntries(reader)
	if reader.Finish() != nil || len(entries) == 0 || entries[0].GetIndex() != afterIndex+1 {
		return nil, fmt.Errorf("member %s sent no entries after index %d", d.source.Name, afterIndex)
	}
	return entries, nil
}

// readChunk retries, because one lost message should not restart a long transfer.
// It waits for the source at most as long as the transfer has run, since another member may be available.
func (d *download) readChunk(ctx context.Context, request readTransferRequest) (chunk *transferChunk, err error) {
	request.Recipient, request.Requester, request.TransferID = d.source.Name, d.node.config.Name, d.id
	deadline := time.Now().Add(min(time.Since(d.startTime), transferLifetime))
	for attemptCount := 1; ; attemptCount++ {
		chunk, err = callSource(ctx, d, readTransferProcedure, &request)
		if code := errcode.Get(err); code != errcode.Unreachable && code != errcode.Timeout {
			return chunk, err
		}
		if attemptCount >= minChunkAttempts && (!time.Now().Before(deadline) || clock.Sleep(ctx, chunkRetryDelay) != nil) {
			return nil, err
		}
	}
}

func callSource[Request, Reply any](
	ctx context.Context, d *download, procedure rpc.Procedure[Request, Reply], request *Request,
) (*Reply, error) {
	ctx, cancel := context.WithTimeout(ctx, transferCallTimeout)
	defer cancel()
	reply, err := procedure.Call(ctx, d.node.config.Transport, d.source, request)
	if err != nil {
		return nil, fmt.Errorf("copy the log of member %s: %w", d.source.Name, err)
	}
	return reply, nil
}
