package replication

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"time"

	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/rpc"
	"github.com/shardstat/shardstat/internal/storage/store"
)

// appendMessage is the same for all replicas of an extent.
type appendMessage struct {
	store.Group
	// MergeSource, if set, is the replica from which the others fetch their merged segments.
	MergeSource *rpc.Peer `cbor:"4,keyasint,omitempty"`
}

type appendReply struct {
	_ struct{} `cbor:",toarray"`
	// WriteTime is the time that the replica's disk took, without the link and any backpressure.
	WriteTime time.Duration
	// RequiresAdmission applies to the writer's next groups for any extent of the replica's worker.
	RequiresAdmission bool
}

// encodeAppend puts the batches after the other fields, where a replica can use them without the copy that wire.Unmarshal makes.
func encodeAppend(message appendMessage) []byte {
	var writer wire.Writer
	batches, byteCount := message.Batches, 0
	message.Batches = nil
	writer.PutBytes(wire.Marshal(&message))
	for _, encoded := range batches {
		byteCount += binary.MaxVarintLen64 + len(encoded)
	}
	writer.Grow(byteCount)
	for _, encoded := range batches {
		writer.PutBytes(encoded)
	}
	return writer.Buffer
}

// decodeAppend returns a message whose batches are parts of request.
func decodeAppend(request []byte) (*appendMessage, error) {
	message, reader := new(appendMessage), wire.NewReader(request)
	err := wire.Unmarshal(reader.ReadBytes(), message)
	for reader.HasMore() {
		message.Batches = append(message.Batches, reader.ReadBytes())
	}
	return message, cmp.Or(err, reader.Finish())
}

// handleAppends registers serve for the results of encodeAppend. The transport reserves their memory before it reads them.
func (n *Node) handleAppends(mux *rpc.Mux, serve func(context.Context, *appendMessage) (*appendReply, error)) {
	mux.SetRequestReserver(appendProcedure.Method, n.store.ReserveAppend)
	mux.Handle(appendProcedure.Method, func(ctx context.Context, request []byte) ([]byte, error) {
		message, err := decodeAppend(request)
		if err != nil {
			return nil, fmt.Errorf("append request: %w", err)
		}
		reply, err := serve(ctx, message)
		if err != nil {
			return nil, err
		}
		return wire.Marshal(reply), nil
	})
}
