package grouped

import (
	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/query/aggregate"
	"github.com/shardstat/shardstat/internal/query/keyed"
)

// Kind selects the meaning of a request's probes.
type Kind uint8

const (
	kindNumberBracket Kind = iota + 1
	kindTextBracket
	kindBound
	kindVerify
)

// Request is one round's question to every task.
type Request struct {
	Kind Kind `cbor:"1,keyasint"`
	// FirstIndex is the index of the first probe among those of all the round's requests.
	FirstIndex int `cbor:"2,keyasint,omitempty"`
	// Probes is a count, and for each probe its front-coded group and its length-prefixed body.
	Probes []byte `cbor:"3,keyasint"`

	// IsUndivided states that the request has all the probes of its round.
	IsUndivided bool `cbor:"9,keyasint,omitempty"`

	// WholeRecordCount is the number of records of all tasks, or 0. A task that has so many is the only one, and finalizes its own report.
	WholeRecordCount uint64 `cbor:"10,keyasint,omitempty"`

	// Seed and Margin apply to brackets. Margin is the half-width of a guess, in standard deviations.
	Seed   uint64  `cbor:"4,keyasint,omitempty"`
	Margin float64 `cbor:"5,keyasint,omitempty"`

	// The other fields apply to leaders.
	Ranking      keyed.Ranking `cbor:"6,keyasint,omitzero"`
	SkipsNullKey bool          `cbor:"7,keyasint,omitempty"`
	HashBytes    int           `cbor:"8,keyasint,omitempty"`
}

// probe is the question about one group.
type probe struct {
	group aggregate.GroupKey
	body  []byte
	// Only the driver knows these estimates: the size of the probe's sections from all tasks, and of their merge.
	taskBytes, mergedBytes float64
}

func encodeProbes(probes []probe) []byte {
	var writer wire.Writer
	writer.PutCount(len(probes))
	var previous []byte
	for index := range probes {
		putFrontCoded(&writer, previous, probes[index].group)
		writer.PutBytes(probes[index].body)
		previous = probes[index].group
	}
	return writer.Buffer
}

// probeList is the memory of decoded probes. arena has their groups.
type probeList struct {
	probes []probe
	arena  []byte
}

// decodeProbes returns probes that are valid until the next call.
func (l *probeList) decodeProbes(encoded []byte) ([]probe, error) {
	reader := wire.NewReader(encoded)
	probes, arena := resize(l.probes, reader.ReadCount()), l.arena[:0]
	var previous []byte
	for index := range probes {
		start := len(arena)
		arena = appendFrontCoded(arena, reader, previous)
		previous = arena[start:]
		probes[index] = probe{group: previous, body: reader.ReadBytes()}
	}
	l.probes, l.arena = probes, arena
	return probes, reader.Finish()
}

// putFrontCoded writes the first byte of key, the length of the prefix that the other bytes share with those
// of previous, and the rest. The first byte is left out of the prefix, because it is the length of a cell.
func putFrontCoded(writer *wire.Writer, previous, key []byte) {
	end := min(1, len(key))
	for end < min(len(previous), len(key)) && previous[end] == key[end] {
		end++
	}
	if writer.PutCount(end); end > 0 {
		writer.Buffer = append(writer.Buffer, key[0])
		writer.PutBytes(key[end:])
	}
}

// appendFrontCoded appends what putFrontCoded wrote to buffer, which may be previous[:0].
func appendFrontCoded(buffer []byte, reader *wire.Reader, previous []byte) []byte {
	end := reader.ReadUint()
	if end == 0 {
		return buffer
	}
	if end > uint64(max(len(previous), 1)) {
		reader.Fail()
		return buffer
	}
	if buffer = append(buffer, reader.ReadFixed(1)...); end > 1 {
		buffer = append(buffer, previous[1:end]...)
	}
	return append(buffer, reader.ReadBytes()...)
}
