package consensus

import (
	"cmp"
	"context"
	"time"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/catalog/kv"
)

const (
	// chunkBytes occupies a 10 Mbit/s link for 50 ms, so heartbeats pass between chunks.
	chunkBytes = 64 << 10
	// transferLifetime is how long after its last use a transfer still extends the retention of entries,
	// so that the requester finds those that were appended after its last request.
	transferLifetime = 30 * time.Second
)

type openTransferRequest struct {
	Recipient  string `cbor:"1,keyasint"`
	Requester  string `cbor:"2,keyasint"`
	TransferID uint64 `cbor:"3,keyasint"`
	// Identity is the group whose log the requester expects.
	Identity identity `cbor:"4,keyasint"`
	// Known lists positions of that log which the requester holds, latest first.
	Known []position `cbor:"5,keyasint"`
	// NeedsBarrier makes the recipient commit an entry before it answers.
	NeedsBarrier bool `cbor:"6,keyasint"`
	// AddressDigest identifies the addressTable under which that entry must be committed.
	AddressDigest uint64 `cbor:"7,keyasint,omitempty"`
}

// transferOffer describes a transfer: the entries after Start up to Last, preceded
// by the state at Start if the requester does not hold that position.
type transferOffer struct {
	Term     uint64   `cbor:"1,keyasint"`
	Start    position `cbor:"2,keyasint"`
	Last     position `cbor:"3,keyasint"`
	HasState bool     `cbor:"4,keyasint"`
}

// readTransferRequest asks for the pairs from StartKey on if IsState, and for the
// entries after AfterIndex otherwise. It may be repeated.
type readTransferRequest struct {
	Recipient  string `cbor:"1,keyasint"`
	Requester  string `cbor:"2,keyasint"`
	TransferID uint64 `cbor:"3,keyasint"`
	IsState    bool   `cbor:"4,keyasint"`
	StartKey   []byte `cbor:"5,keyasint"`
	AfterIndex uint64 `cbor:"6,keyasint"`
	// IsCommitted selects the entries that the source has applied by now, instead of those of the offer.
	IsCommitted bool `cbor:"7,keyasint,omitempty"`
}

// transferChunk has no pairs at the end of the state.
type transferChunk struct {
	Pairs   []kv.Pair `cbor:"1,keyasint"`
	Entries []byte    `cbor:"2,keyasint"`
	// AppliedIndex is the last applied log index: of the checkpoint if the request has IsState, and of the source if it has IsCommitted.
	AppliedIndex uint64 `cbor:"3,keyasint,omitempty"`
}

// transfer is a snapshot of a member's log and checkpoint, which another member reads in chunks.
// A compaction drops entries from it too, so that no requester can keep them in memory.
type transfer struct {
	id         uint64
	offer      *transferOffer
	log        raftLog
	checkpoint *checkpoint // nil if the offer has no state
	lastUse    time.Time
}

func (t *transfer) close() {
	if t.checkpoint != nil {
		t.checkpoint.Close()
	}
}

func (n *Node) serveOpenTransfer(ctx context.Context, request *openTransferRequest) (*transferOffer, error) {
	// The barrier must be committed in the expected group. Generations only increase, so a check on each side of it suffices.
	// The address table only grows, and a later one fences no less.
	if request.NeedsBarrier {
		_, err := withStorage(n, request.Recipient, func(s *storage) (*struct{}, error) {
			return nil, cmp.Or(s.checkIdentityLocked(request.Identity), n.checkAddressDigest(request.AddressDigest))
		})
		if err == nil {
			err = n.WaitForBarrier(ctx)
		}
		if err != nil {
			return nil, err
		}
	}
	return withStorage(n, request.Recipient, func(s *storage) (*transferOffer, error) { return s.openTransferLocked(request) })
}

func (s *storage) checkIdentityLocked(expected identity) error {
	if actual := s.log.identity; !actual.isEqual(expected) {
		return errcode.New(errcode.Conflict, "a request for cluster %x generation %d reached cluster %x generation %d",
			expected.ClusterID, expected.Generation, actual.ClusterID, actual.Generation)
	}
	return nil
}

func (s *storage) openTransferLocked(request *openTransferRequest) (*transferOffer, error) {
	if err := s.checkIdentityLocked(request.Identity); err != nil {
		return nil, err
	}
	// A duplicate of the request must not replace the checkpoint that the requester is reading.
	if previous := s.transfers[request.TransferID]; previous != nil {
		return previous.offer, nil
	}
	opened := &transfer{id: request.TransferID, log: s.log, lastUse: time.Now()}
	offer := &transferOffer{Term: s.log.term, Last: s.log.getLast(), HasState: true}
	for _, known := range request.Known {
		if offer.HasState && s.log.hasPosition(known) {
			offer.Start, offer.HasState = known, false
		}
	}
	if offer.HasState {
		var err error
		if opened.checkpoint, err = s.log.slot.openCheckpoint(s.store); err != nil {
			return nil, err
		}
		offer.Start = opened.checkpoint.Applied
	}
	opened.offer, s.transfers[request.TransferID] = offer, opened
	return offer, nil
}

func (n *Node) serveReadTransfer(_ context.Context, request *readTransferRequest) (*transferChunk, error) {
	return withStorage(n, request.Recipient, func(s *storage) (*transferChunk, error) {
		opened := s.transfers[request.TransferID]
		if opened == nil {
			return nil, errcode.New(errcode.Expired, "transfer %x to member %s has ended", request.TransferID, request.Requester)
		}
		opened.lastUse = time.Now()
		if !request.IsCommitted {
			return opened.readChunk(request)
		}
		return s.readCommittedLocked(opened.log.identity, request.AfterIndex)
	})
}

// readCommittedLocked returns the next applied entries of group after afterIndex, if there are any.
func (s *storage) readCommittedLocked(group identity, afterIndex uint64) (*transferChunk, error) {
	if err := s.checkIdentityLocked(group); err != nil {
		return nil, err
	}
	if afterIndex < s.log.start.Index {
		return nil, errcode.New(errcode.Expired, "the copy is slower than the commits: it has reached index %d, and the log is compacted up to %d",
			afterIndex, s.log.start.Index)
	}
	var writer wire.Writer
	if afterIndex < s.applied.Index {
		putEntries(&writer, limitEntries(s.log.listEntriesAfter(afterIndex)[:s.applied.Index-afterIndex], chunkBytes))
	}
	return &transferChunk{Entries: writer.Buffer, AppliedIndex: s.applied.Index}, nil
}

func (t *transfer) readChunk(request *readTransferRequest) (*transferChunk, error) {
	if request.IsState && t.checkpoint != nil {
		pairs, err := readPairs(t.checkpoint, request.StartKey)
		return &transferChunk{Pairs: pairs, AppliedIndex: t.checkpoint.Applied.Index}, err
	}
	if _, ok := t.log.findPosition(request.AfterIndex); !ok || request.IsState {
		return nil, errcode.New(errcode.InvalidInput, "transfer %x does not hold the requested chunk (state %t, index %d)",
			t.id, request.IsState, request.AfterIndex)
	}
	var writer wire.Writer
	putEntries(&writer, limitEntries(t.log.listEntriesAfter(request.AfterIndex), chunkBytes))
	return &transferChunk{Entries: writer.Buffer}, nil
}

// expireTransfersLocked ends the transfers that have been idle for transferLifetime.
func (s *storage) expireTransfersLocked() {
	for id, opened := range s.transfers {
		if time.Since(opened.lastUse) >= transferLifetime {
			opened.close()
			delete(s.transfers, id)
		}
	}
}
