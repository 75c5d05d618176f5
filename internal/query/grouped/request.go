package grouped

import (
	"bytes"
	"encoding/binary"

	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/query/aggregate"
	"github.com/shardstat/shardstat/internal/query/keyed"
	"github.com/shardstat/shardstat/internal/query/nullsums"
)

// Kind selects the meaning of a request's subrequests.
type Kind uint8

const (
	kindNumberBracket Kind = iota + 1
	kindTextBracket
	kindBound
	kindVerify
	kindNullSums
)

// Request is one round's question to every task.
type Request struct {
	Kind Kind `cbor:"1,keyasint"`
	// FirstIndex is the index of the first subrequest among those of all the round's requests.
	FirstIndex int `cbor:"2,keyasint,omitempty"`
	// Subrequests is a count, and for each subrequest: twice the length of its body, plus 1 if
	// a groupSequence predicts its group | otherwise the front-coded group | the body.
	Subrequests []byte `cbor:"3,keyasint"`

	// IsUndivided states that the request has all the subrequests of its round.
	IsUndivided bool `cbor:"9,keyasint,omitempty"`

	// WholeRecordCount is the number of records of all tasks, or 0. A task that has so many is the only one, and finalizes its own report.
	WholeRecordCount uint64 `cbor:"10,keyasint,omitempty"`

	// Seed and Margin apply to brackets. Margin is the half-width of a guess, in standard deviations.
	Seed   uint64  `cbor:"4,keyasint,omitempty"`
	Margin float64 `cbor:"5,keyasint,omitempty"`

	// CommonSubrequest, unless it is empty, is the body of a subrequest that covers those of the large groups in all the round's requests.
	CommonSubrequest []byte `cbor:"11,keyasint,omitempty"`
	// IsPilot states that the round reads only a random sample of the tasks. Its ranks count among pilotRankScale values.
	IsPilot bool `cbor:"12,keyasint,omitempty"`

	// The other fields apply to leaders.
	Ranking      keyed.Ranking `cbor:"6,keyasint,omitzero"`
	SkipsNullKey bool          `cbor:"7,keyasint,omitempty"`
	HashBytes    int           `cbor:"8,keyasint,omitempty"`
	// IsCompressed states that the reports are in the form of wire.CompressQuickly.
	IsCompressed bool `cbor:"13,keyasint,omitempty"`
	// IsDeflated goes with IsCompressed, and selects wire.CompressEagerly instead, for keys that are most of a search's bytes.
	IsDeflated bool `cbor:"21,keyasint,omitempty"`
	// SkipsNullSums lets a part omit from a verification the keys for which it has no value.
	SkipsNullSums bool `cbor:"22,keyasint,omitempty"`
	// Tasks restricts the round to some tasks. Only the driver reads it.
	Tasks nullsums.TaskRange `cbor:"-"`
	// Step is zero unless the request has all subrequests of its round. It cannot change a report.
	Step Step `cbor:"20,keyasint,omitzero"`
}

// subrequest is the part of a Request that concerns one group. The Kind of the request determines the encoding of its body.
type subrequest struct {
	group aggregate.GroupKey
	body  []byte
	// Only the driver knows these estimates: the size of the subrequest's sections from all tasks, and of their merge.
	taskBytes, mergedBytes float64
}

// groupSequence predicts that the last word of a key advances by the same step as before, as in consecutive time buckets.
type groupSequence struct {
	previous       []byte
	lastWord, step uint64
}

func (s *groupSequence) advance(key []byte) {
	if s.previous = key; len(key) >= wordBytes {
		word := binary.BigEndian.Uint64(key[len(key)-wordBytes:])
		s.lastWord, s.step = word, word-s.lastWord
	}
}

func (s *groupSequence) isNext(key []byte) bool {
	start := len(key) - wordBytes
	return start >= 0 && len(key) == len(s.previous) && binary.BigEndian.Uint64(key[start:]) == s.lastWord+s.step && bytes.Equal(key[:start], s.previous[:start])
}

func (s *groupSequence) appendNext(buffer []byte) []byte {
	return binary.BigEndian.AppendUint64(append(buffer, s.previous[:max(0, len(s.previous)-wordBytes)]...), s.lastWord+s.step)
}

func encodeSubrequests(subrequests []subrequest) []byte {
	var writer wire.Writer
	writer.PutCount(len(subrequests))
	var groups groupSequence
	for index := range subrequests {
		group, body := subrequests[index].group, subrequests[index].body
		if groups.isNext(group) {
			writer.PutCount(len(body)<<1 | 1)
		} else {
			writer.PutCount(len(body) << 1)
			putFrontCoded(&writer, groups.previous, group)
		}
		writer.Buffer = append(writer.Buffer, body...)
		groups.advance(group)
	}
	return writer.Buffer
}

// subrequestList is the memory of decoded subrequests. arena has their groups.
type subrequestList struct {
	subrequests []subrequest
	arena       []byte
	groupEnds   []int
}

// decodeSubrequests returns subrequests that are valid until the next call.
func (l *subrequestList) decodeSubrequests(encoded []byte) ([]subrequest, error) {
	reader := wire.NewReader(encoded)
	subrequests, arena := resize(l.subrequests, reader.ReadCount()), l.arena[:0]
	l.groupEnds = resize(l.groupEnds, len(subrequests))
	var groups groupSequence
	for index := range subrequests {
		start, header := len(arena), reader.ReadUint()
		if header&1 != 0 {
			arena = groups.appendNext(arena)
		} else {
			arena = appendFrontCoded(arena, reader, groups.previous)
		}
		groups.advance(arena[start:])
		subrequests[index], l.groupEnds[index] = subrequest{body: reader.ReadFixed(int(header >> 1))}, len(arena)
	}
	// A group that pointed into arena before its last growth would keep the earlier array alive.
	start := 0
	for index, end := range l.groupEnds {
		subrequests[index].group, start = arena[start:end], end
	}
	l.subrequests, l.arena = subrequests, arena
	return subrequests, reader.Finish()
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
