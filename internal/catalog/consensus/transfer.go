package consensus

import (
	"context"
	"time"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/catalog/kv"
)

const (
	// chunkBytes occupies a 10 Mbit/s link for 50 ms, so heartbeats pass between chunks.
	chunkBytes = 64 << 10
	// transferLifetime is how long after its last use a transfer still defers compaction,
	// so that the requester finds the entries that were appended during the copy.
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
}

// transferChunk has no pairs at the end of the state.
type transferChunk struct {
	Pairs   []kv.Pair `cbor:"1,keyasint"`
	Entries []byte    `cbor:"2,keyasint"`
}

// transfer is an immutable copy of a member's log and checkpoint, which another member reads in chunks.
type transfer struct {
	id         uint64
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
	if request.NeedsBarrier {
		_, err := withStorage(n, request.Recipient, func(s *storage) (*struct{}, error) {
			return nil, s.checkIdentityLocked(request.Identity)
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
	if previous := s.transfers[request.TransferID]; previous != nil {
		previous.close()
	}
	s.transfers[request.TransferID] = opened
	return offer, nil
}

func (n *Node) serveReadTransfer(_ context.Context, request *readTransferRequest) (*transferChunk, error) {
	return withStorage(n, request.Recipient, func(s *storage) (*transferChunk, error) {
		opened := s.transfers[request.TransferID]
		if opened == nil {
			return nil, errcode.New(errcode.Expired, "transfer %x to member %s has ended", request.TransferID, request.Requester)
		}
		opened.lastUse = time.Now()
		return opened.readChunk(request)
	})
}

func (t *transfer) readChunk(request *readTransferRequest) (*transferChunk, error) {
	if request.IsState && t.checkpoint != nil {
		pairs, err := readPairs(t.checkpoint, request.StartKey)
		return &transferChunk{Pairs: pairs}, err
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
