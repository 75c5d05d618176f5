package consensus

import (
	"encoding/binary"
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/shardstat/shardstat/internal/errcode"
	"github.com/shardstat/shardstat/internal/wire"
)

// putEntries encodes consecutive entries: their count, the first index, then each term and data.
func putEntries(writer *wire.Writer, entries []*raftpb.Entry) {
	writer.PutCount(len(entries))
	for offset, entry := range entries {
		if offset == 0 {
			writer.PutUint(entry.GetIndex())
		}
		writer.PutUint(entry.GetTerm())
		writer.PutBytes(entry.GetData())
	}
}

func readEntries(reader *wire.Reader) []*raftpb.Entry {
	entries := make([]*raftpb.Entry, reader.ReadCount())
	var firstIndex uint64
	for offset := range entries {
		if offset == 0 {
			firstIndex = reader.ReadUint()
		}
		entries[offset] = &raftpb.Entry{Index: new(firstIndex + uint64(offset)), Term: new(reader.ReadUint()), Data: reader.ReadBytes()}
	}
	return entries
}

func putNonce(writer *wire.Writer, nonce uint64) {
	writer.Buffer = binary.LittleEndian.AppendUint64(writer.Buffer, nonce)
}

func readNonce(reader *wire.Reader) uint64 {
	if encoded := reader.ReadFixed(8); encoded != nil {
		return binary.LittleEndian.Uint64(encoded)
	}
	return 0
}

// The data of an entry is empty (a new leader's first entry), or starts with its kind.
const (
	// kindBatch is followed by a batchID and the commands.
	kindBatch = 1
	// kindGeneration is followed by the generation that starts at this entry.
	kindGeneration = 2
)

// batchID identifies a batch of commands. proposer is the nonce of one replica,
// whose batches have increasing sequence numbers.
type batchID struct{ proposer, sequence uint64 }

func encodeBatch(id batchID, commands [][]byte) []byte {
	writer := wire.Writer{Buffer: []byte{kindBatch}}
	putNonce(&writer, id.proposer)
	writer.PutUint(id.sequence)
	writer.PutCount(len(commands))
	for _, command := range commands {
		writer.PutBytes(command)
	}
	return writer.Buffer
}

func encodeGeneration(generation uint64) []byte {
	return binary.AppendUvarint([]byte{kindGeneration}, generation)
}

// entryContent is the decoded data of an entry. Fields of other kinds are zero.
type entryContent struct {
	batch      batchID
	commands   [][]byte
	generation uint64
}

func decodeEntry(data []byte) (entryContent, error) {
	var content entryContent
	if len(data) == 0 {
		return content, nil
	}
	reader := wire.NewReader(data[1:])
	switch data[0] {
	case kindBatch:
		content.batch = batchID{proposer: readNonce(reader), sequence: reader.ReadUint()}
		content.commands = make([][]byte, reader.ReadCount())
		for index := range content.commands {
			content.commands[index] = reader.ReadBytes()
		}
	case kindGeneration:
		content.generation = reader.ReadUint()
	default:
		return content, fmt.Errorf("log entry has unknown kind %d", data[0])
	}
	return content, reader.Finish()
}

// envelope carries Raft messages from one member to another. Its varint encoding
// omits the fields that this package never uses.
type envelope struct {
	clusterID, generation uint64
	from, to              uint64
	messages              []*raftpb.Message
}

func (e *envelope) encode() []byte {
	writer := &wire.Writer{Buffer: make([]byte, 0, 128)}
	writer.PutUint(formatVersion)
	putNonce(writer, e.clusterID)
	writer.PutUint(e.generation)
	writer.PutUint(e.from)
	writer.PutUint(e.to)
	writer.PutCount(len(e.messages))
	for _, message := range e.messages {
		index, logTerm := message.GetIndex(), message.GetLogTerm()
		if snapshot := message.GetSnapshot().GetMetadata(); snapshot != nil {
			index, logTerm = snapshot.GetIndex(), snapshot.GetTerm()
		}
		for _, field := range [...]uint64{uint64(message.GetType()), message.GetTerm(), logTerm, index, message.GetCommit(), message.GetRejectHint()} {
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
	e := &envelope{clusterID: readNonce(reader), generation: reader.ReadUint(), from: reader.ReadUint(), to: reader.ReadUint()}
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
