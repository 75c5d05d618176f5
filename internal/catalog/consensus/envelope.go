package consensus

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/wire"
)

// envelope carries Raft messages from one member to another. Its varint encoding
// omits the fields that this package never uses.
type envelope struct {
	clusterID, generation uint64
	addressDigest         uint64
	from, to              uint64
	// sequence numbers the envelopes of one sender. isPipelined means that an earlier one was still in flight.
	sequence    uint64
	isPipelined bool
	messages    []*raftpb.Message
}

func (e *envelope) encode() []byte {
	writer := &wire.Writer{Buffer: make([]byte, 0, 128)}
	writer.PutUint(formatVersion)
	putNonce(writer, e.clusterID)
	writer.PutUint(e.generation)
	putNonce(writer, e.addressDigest)
	writer.PutUint(e.from)
	writer.PutUint(e.to)
	writer.PutUint(e.sequence)
	writer.PutBool(e.isPipelined)
	writer.PutCount(len(e.messages))
	for _, message := range e.messages {
		index, logTerm := message.GetIndex(), message.GetLogTerm()
		if snapshot := message.GetSnapshot().GetMetadata(); snapshot != nil {
			index, logTerm = snapshot.GetIndex(), snapshot.GetTerm()
		}
		fields := [...]uint64{uint64(message.GetType()), message.GetTerm(), logTerm, index, message.GetCommit(), message.GetRejectHint()}
		for _, field := range fields {
			writer.PutUint(field)
		}
		writer.PutBool(message.GetReject())
		writer.PutBytes(message.GetContext())
		putEntries(writer, message.GetEntries())
	}
	return writer.Buffer
}

// decodeEnvelope returns the position of a MsgSnap in its LogTerm and Index.
func decodeEnvelope(encoded []byte) (*envelope, error) {
	reader := wire.NewReader(encoded)
	if version := reader.ReadUint(); version != formatVersion {
		return nil, errcode.New(errcode.Unsupported, "consensus message has format version %d, expected %d", version, formatVersion)
	}
	e := &envelope{clusterID: readNonce(reader), generation: reader.ReadUint(), addressDigest: readNonce(reader)}
	e.from, e.to = reader.ReadUint(), reader.ReadUint()
	e.sequence, e.isPipelined = reader.ReadUint(), reader.ReadBool()
	e.messages = make([]*raftpb.Message, reader.ReadCount())
	for index := range e.messages {
		e.messages[index] = &raftpb.Message{
			From: &e.from, To: &e.to,
			Type: new(raftpb.MessageType(reader.ReadUint())), Term: new(reader.ReadUint()),
			LogTerm: new(reader.ReadUint()), Index: new(reader.ReadUint()),
			Commit: new(reader.ReadUint()), RejectHint: new(reader.ReadUint()), Reject: new(reader.ReadBool()),
			Context: reader.ReadBytes(), Entries: readEntries(reader),
		}
	}
	return e, reader.Finish()
}
