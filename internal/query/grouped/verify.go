package grouped

import (
	"slices"

	"github.com/shardstat/shardstat/internal/base/keyindex"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/aggregate"
	"github.com/shardstat/shardstat/internal/query/keyed"
)

// verifyHandler computes exact totals by full keys. A subrequest is flags. Unless they
// ask for all of the group's keys, the hashes of those that it asks for follow.
//
// A section is a zero byte and a list of totals with front-coded keys. A finalized section lists only the leaders.
type verifyHandler struct {
	*Request
	key, previousKey aggregate.GroupKey
	keys             keyindex.Index
	totals           []keyed.KeyTotal
	mergedKeyBytes   int64
	scan             verifyScan
	memory           *bufferMemory
}

const flagAllKeys = 1

func (h *verifyHandler) startSection(output *wire.Writer) {
	output.PutUint(0)
	h.previousKey = h.previousKey[:0]
}

// The kinds of total. Any other header is a positive sum plus headerLarge.
const (
	headerNull = iota
	headerLarge
)

func (h *verifyHandler) putTotal(output *wire.Writer, total *keyed.KeyTotal) {
	putFrontCoded(output, h.previousKey, total.Key)
	h.previousKey = append(h.previousKey[:0], total.Key...)
	switch {
	case !total.Valid:
		output.PutUint(headerNull)
	case total.Sum.High == 0 && int64(total.Sum.Low) > 0:
		output.PutUint(total.Sum.Low + headerLarge)
	default:
		output.PutUint(headerLarge)
		output.PutInt(total.Sum.High)
		output.PutInt(int64(total.Sum.Low))
	}
}

// addEncodedTotal reads what putTotal has written after the key.
func addEncodedTotal(total *keyed.KeyTotal, reader *wire.Reader) {
	switch header := reader.ReadUint(); header {
	case headerNull:
	case headerLarge:
		total.Sum, total.Valid = total.Sum.Add(value.Int128{High: reader.ReadInt(), Low: uint64(reader.ReadInt())}), true
	default:
		total.Sum, total.Valid = total.Sum.Add(value.Int128{Low: header - headerLarge}), true
	}
}

// addSections sets h.totals to the sum of sections. Their keys are valid until the next call. It stops early if h.memory refuses them.
func (h *verifyHandler) addSections(sections []wire.Reader) {
	h.keys.Reset(0)
	h.totals, h.mergedKeyBytes = h.totals[:0], 0
	for index := range sections {
		reader := &sections[index]
		reader.ReadUint()
		for h.key = h.key[:0]; reader.HasMore(); {
			h.key = appendFrontCoded(h.key[:0], reader, h.key)
			number, isNew := h.keys.Add(h.key)
			if isNew {
				if h.mergedKeyBytes += int64(len(h.key)); !h.memory.coverKeys(h.countMergedBytes()) {
					h.totals = h.totals[:0]
					return
				}
				h.totals = append(h.totals, keyed.KeyTotal{})
			}
			addEncodedTotal(&h.totals[number], reader)
		}
	}
	for number := range h.totals {
		h.totals[number].Key = h.keys.GetKey(number)
	}
}

// countMergedBytes returns the memory of the keys and totals so far, and of a keyed.Leaders of them.
func (h *verifyHandler) countMergedBytes() int64 {
	const indexBytesPerKey = 32
	return h.mergedKeyBytes + int64(len(h.totals))*indexBytesPerKey + memory.CountElementBytes[keyed.KeyTotal](2*len(h.totals))
}

func (h *verifyHandler) putSection(output *wire.Writer, totals []keyed.KeyTotal) {
	h.startSection(output)
	for index := range totals {
		h.putTotal(output, &totals[index])
	}
}

func (h *verifyHandler) mergeSections(output *wire.Writer, _ *wire.Reader, sections []wire.Reader) {
	h.addSections(sections)
	h.putSection(output, h.totals)
}

func (h *verifyHandler) finalizeSections(output *wire.Writer, _ *wire.Reader, sections []wire.Reader) {
	h.addSections(sections)
	var leaders keyed.Leaders
	for _, total := range h.totals {
		leaders.Add(&h.Ranking, total)
	}
	h.putSection(output, leaders.ListTotals(&h.Ranking))
}

// decodeLeaders reads a finalized section, whose keys are distinct, and adds the memory of its result to allowance.
func decodeLeaders(section []byte, allowance *memory.Allowance) (leaders []keyed.KeyTotal, err error) {
	reader := wire.NewReader(section)
	reader.ReadUint()
	var key aggregate.GroupKey
	for reader.HasMore() {
		key = appendFrontCoded(key[:0], reader, key)
		if err := allowance.Add(int64(len(key))); err != nil {
			return nil, err
		}
		if leaders, err = memory.GrowSlice(allowance, leaders, 1); err != nil {
			return nil, err
		}
		leaders = append(leaders, keyed.KeyTotal{Key: slices.Clone(key)})
		addEncodedTotal(&leaders[len(leaders)-1], reader)
	}
	return leaders, reader.Finish()
}
