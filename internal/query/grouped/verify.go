package grouped

import (
	"slices"

	"github.com/shardstat/shardstat/internal/base/keyindex"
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
	scan             verifyScan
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

// addSections sets h.totals to the sum of sections. Their keys are valid until the next call.
func (h *verifyHandler) addSections(sections []wire.Reader) {
	h.keys.Reset(0)
	h.totals = h.totals[:0]
	for index := range sections {
		reader := &sections[index]
		reader.ReadUint()
		for h.key = h.key[:0]; reader.HasMore(); {
			h.key = appendFrontCoded(h.key[:0], reader, h.key)
			number, isNew := h.keys.Add(h.key)
			if isNew {
				h.totals = append(h.totals, keyed.KeyTotal{})
			}
			total := &h.totals[number]
			switch header := reader.ReadUint(); header {
			case headerNull:
			case headerLarge:
				total.Sum, total.Valid = total.Sum.Add(value.Int128{High: reader.ReadInt(), Low: uint64(reader.ReadInt())}), true
			default:
				total.Sum, total.Valid = total.Sum.Add(value.Int128{Low: header - headerLarge}), true
			}
		}
	}
	for number := range h.totals {
		h.totals[number].Key = h.keys.GetKey(number)
	}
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

// decodeLeaders reads a finalized section.
func (h *verifyHandler) decodeLeaders(section []byte) ([]keyed.KeyTotal, error) {
	readers := []wire.Reader{*wire.NewReader(section)}
	h.addSections(readers)
	leaders := slices.Clone(h.totals)
	for index := range leaders {
		leaders[index].Key = slices.Clone(leaders[index].Key)
	}
	return leaders, readers[0].Finish()
}
