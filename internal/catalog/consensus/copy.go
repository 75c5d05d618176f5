package consensus

import (
	"context"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/catalog/kv"
	"github.com/shardstat/shardstat/internal/rpc"
)

const (
	transferCallTimeout = 3 * time.Second
	maxChunkAttempts    = 5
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
func (n *Node) copyMember(ctx context.Context, plan copyPlan) error {
	log := n.storage.log
	download := download{node: n, source: plan.source, id: DrawNonce()}
	request := &openTransferRequest{
		Recipient: plan.source.Name, Requester: n.config.Name, TransferID: download.id,
		Identity: plan.identity, NeedsBarrier: plan.needsBarrier,
	}
	if log.identity.isEqual(plan.identity) {
		request.Known = []position{log.getLast(), n.storage.applied}
		plan.minimumLast = slices.MaxFunc([]position{plan.minimumLast, log.getLast()}, position.compare)
	}
	offer, err := callSource(ctx, &download, openTransferProcedure, request)
	if err != nil {
		return err
	}
	if offer.Last.compare(plan.minimumLast) < 0 {
		return fmt.Errorf("the log of member %s ends at %v, before %v", plan.source.Name, offer.Last, plan.minimumLast)
	}
	if offer.HasState {
		log = raftLog{identity: plan.identity, slot: log.slot.getOther(), start: offer.Start}
		if err := download.stageState(ctx, &log); err != nil {
			return err
		}
	} else {
		log.entries = slices.Clip(log.entries[:offer.Start.Index-log.start.Index])
	}
	if err := download.appendEntries(ctx, &log, offer.Last); err != nil {
		return err
	}
	log.term = max(plan.term, offer.Term)
	return n.installLog(log)
}

// download is the requester's side of a transfer.
type download struct {
	node   *Node
	source rpc.Peer
	id     uint64
}

// stageState writes the source's state to the slot of log, as the checkpoint at log.start.
func (d *download) stageState(ctx context.Context, log *raftLog) error {
	store := d.node.storage.store
	if err := log.slot.deleteKeys(store); err != nil {
		return wrapDiskError(err)
	}
	loader := kv.NewLoader(func(changes iter.Seq2[[]byte, []byte]) error { return log.slot.commitChanges(store, changes, nil) })
	for request := (readTransferRequest{IsState: true}); ; {
		chunk, err := d.readChunk(ctx, request)
		if err != nil {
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
		reader := wire.NewReader(chunk.Entries)
		entries := readEntries(reader)
		if reader.Finish() != nil || len(entries) == 0 || entries[0].GetIndex() != afterIndex+1 {
			return fmt.Errorf("member %s sent no entries after index %d, expected up to %d", d.source.Name, afterIndex, last.Index)
		}
		log.appendEntries(entries)
	}
	return nil
}

// readChunk retries, because one lost message should not restart a long transfer.
func (d *download) readChunk(ctx context.Context, request readTransferRequest) (chunk *transferChunk, err error) {
	request.Recipient, request.Requester, request.TransferID = d.source.Name, d.node.config.Name, d.id
	for range maxChunkAttempts {
		chunk, err = callSource(ctx, d, readTransferProcedure, &request)
		if code := errcode.Get(err); code != errcode.Unreachable && code != errcode.Timeout {
			break
		}
	}
	return chunk, err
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
