package consensus

import (
	"encoding/binary"
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/shardstat/shardstat/internal/base/wire"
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
