package grouped

import (
	"cmp"
	"math"

	"github.com/shardstat/shardstat/internal/base/quickselect"
	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/query/narrowing"
)

// bracketSubrequest asks for the exact counts around a bracket, and for one in stride of the values inside it.
//
// A section is the bracketCounts, possibly a Histogram of some values inside, and the samples of the others.
// A finalized section is the counts and, for each of ranks that lies inside the bracket, a bracketOutcome.
type bracketSubrequest[V cmp.Ordered] struct {
	narrowing.Bracket[V]
	stride uint64
	// ranks count from 1, among all the group's values.
	ranks []uint64
}

func (p *bracketSubrequest[V]) write(writer *wire.Writer, values codec[V]) {
	if writeBracket(writer, p.Bracket, values, p.stride > 1); p.stride > 1 {
		writer.PutUint(p.stride)
	}
	for _, rank := range p.ranks {
		writer.PutUint(rank)
	}
}

func (p *bracketSubrequest[V]) read(reader *wire.Reader, values codec[V]) {
	var hasStride bool
	p.stride, p.ranks = 1, p.ranks[:0]
	if p.Bracket, hasStride = readBracket(reader, values); hasStride {
		p.stride = max(reader.ReadUint(), 1)
	}
	for reader.HasMore() {
		p.ranks = append(p.ranks, reader.ReadUint())
	}
}

// bracketCounts are exact numbers of values, in ascending order of the values.
type bracketCounts struct {
	below, atLow, inside, atHigh uint64
}

const (
	flagHasBoundCounts = 1 << iota
	flagHasHistogram
	countFlagBits = iota
)

// write leaves out the counts at the bounds where they are zero, as they are in most tasks. histogram may be nil.
func (c bracketCounts) write(writer *wire.Writer, histogram *Histogram) {
	hasBoundCounts, hasHistogram := c.atLow+c.atHigh > 0, histogram != nil && len(histogram.Buckets) > 0
	writer.PutUint(c.below)
	if writer.PutUint(c.inside<<countFlagBits | getFlag(hasBoundCounts, flagHasBoundCounts) | getFlag(hasHistogram, flagHasHistogram)); hasBoundCounts {
		writer.PutUint(c.atLow)
		writer.PutUint(c.atHigh)
	}
	if hasHistogram {
		histogram.write(writer)
	}
}

func (c *bracketCounts) addEncoded(reader *wire.Reader, histogram *Histogram) {
	c.below += reader.ReadUint()
	header := reader.ReadUint()
	if c.inside += header >> countFlagBits; header&flagHasBoundCounts != 0 {
		c.atLow, c.atHigh = c.atLow+reader.ReadUint(), c.atHigh+reader.ReadUint()
	}
	if header&flagHasHistogram != 0 {
		histogram.addEncoded(reader)
	}
}

// findInsideRank returns rank as a rank among the values inside the bracket, if it is one.
func (c bracketCounts) findInsideRank(rank uint64) (insideRank uint64, isInside bool) {
	insideRank = rank - c.below - c.atLow
	return insideRank, rank > c.below+c.atLow && insideRank <= c.inside
}

// bracketOutcome is the answer, as guess.Low, or else a narrower bracket that probably holds it.
type bracketOutcome[V cmp.Ordered] struct {
	isAnswer bool
	guess    narrowing.Bracket[V]
	// guessCount estimates the number of values in guess.
	guessCount uint64
}

func (o *bracketOutcome[V]) write(writer *wire.Writer, values codec[V]) {
	writeBracket(writer, o.guess, values, o.isAnswer)
	writer.PutUint(o.guessCount)
}

func readBracketOutcome[V cmp.Ordered](reader *wire.Reader, values codec[V]) bracketOutcome[V] {
	guess, isAnswer := readBracket(reader, values)
	return bracketOutcome[V]{isAnswer: isAnswer, guess: guess, guessCount: reader.ReadUint()}
}

type bracketHandler[V cmp.Ordered] struct {
	codec codec[V]
	*Request
	subrequest bracketSubrequest[V]
	samples    []V
	histogram  Histogram
	encoded    wire.Writer
	scan       bracketScan[V]
	pilot      pilotSample[V]
}

// addCounts also sets h.histogram.
func (h *bracketHandler[V]) addCounts(sections []wire.Reader) (counts bracketCounts) {
	h.histogram.Buckets = h.histogram.Buckets[:0]
	for index := range sections {
		counts.addEncoded(&sections[index], &h.histogram)
	}
	return counts
}

// mergeSections concatenates the samples without decoding them, since all have the same stride and base.
func (h *bracketHandler[V]) mergeSections(output *wire.Writer, _ *wire.Reader, sections []wire.Reader) {
	h.addCounts(sections).write(output, &h.histogram)
	appendSamples(output, sections)
}

func appendSamples(output *wire.Writer, sections []wire.Reader) {
	for index := range sections {
		output.Buffer = append(output.Buffer, sections[index].ReadRest()...)
	}
}

func (h *bracketHandler[V]) finalizeSections(output *wire.Writer, body *wire.Reader, sections []wire.Reader) {
	h.subrequest.read(body, h.codec)
	counts := h.addCounts(sections)
	if h.IsPilot {
		h.finalizePilot(output, counts, sections)
		return
	}
	// A section often has only a few samples, and one long list is faster to decode.
	h.encoded.Buffer = h.encoded.Buffer[:0]
	appendSamples(&h.encoded, sections)
	reader := wire.NewReader(h.encoded.Buffer)
	if h.samples = h.codec.appendValues(h.samples[:0], reader, h.subrequest.Low); reader.Finish() != nil {
		sections[0].Fail()
	}
	counts.write(output, nil)
	computeOutcome := func(rank uint64) bracketOutcome[V] { return h.computeOutcome(rank, counts.inside) }
	if numbers, isNumber := any(h).(*bracketHandler[int64]); isNumber && len(h.histogram.Buckets) > 0 {
		guesser := newHistogramGuesser(&h.histogram, numbers.samples, numbers.subrequest.Bracket, counts.inside)
		computeOutcome = func(rank uint64) bracketOutcome[V] {
			return any(guesser.computeOutcome(rank, h.Margin)).(bracketOutcome[V])
		}
	}
	for _, rank := range h.subrequest.ranks {
		if insideRank, isInside := counts.findInsideRank(rank); isInside {
			outcome := computeOutcome(insideRank)
			outcome.write(output, h.codec)
		}
	}
}

// computeOutcome moves at least one bound of the bracket to a sample, if there is one, so that every round excludes a value.
func (h *bracketHandler[V]) computeOutcome(rank, valueCount uint64) bracketOutcome[V] {
	if uint64(len(h.samples)) == valueCount { // No value is sampled twice, so these are all.
		return bracketOutcome[V]{isAnswer: true, guess: narrowing.Bracket[V]{Low: quickselect.Select(h.samples, int(rank-1)), HasLow: true}}
	}
	return h.computeGuess(float64(rank)/float64(valueCount+1), valueCount, 0)
}

// computeGuess brackets a fraction of the valueCount values that h.samples stand for. The
// variance of the number of samples below it is taken to be binomial, or minVariance if that is larger.
func (h *bracketHandler[V]) computeGuess(fraction float64, valueCount uint64, minVariance float64) bracketOutcome[V] {
	outcome, sampleCount := bracketOutcome[V]{guess: h.subrequest.Bracket, guessCount: valueCount}, float64(len(h.samples))
	if len(h.samples) == 0 {
		return outcome
	}
	// The second term covers the skew of the binomial distribution near either end.
	margin := h.Margin*math.Sqrt(max(sampleCount*fraction*(1-fraction), minVariance)) + h.Margin*h.Margin/6
	low, high := int(math.Floor(fraction*sampleCount-margin)), int(math.Ceil(fraction*sampleCount+margin))
	if low < 0 && high >= len(h.samples) {
		low = int(fraction * sampleCount)
	}
	if low >= 0 {
		outcome.guess.Low, outcome.guess.HasLow = quickselect.Select(h.samples, low), true
	}
	if high < len(h.samples) {
		outcome.guess.High, outcome.guess.HasHigh = quickselect.Select(h.samples, high), true
	}
	outcome.guessCount = uint64(float64(valueCount) * float64(min(high, len(h.samples))-max(low, -1)) / (sampleCount + 1))
	return outcome
}
