package daybuild

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"github.com/shardstat/shardstat/internal/base/intpack"
	"github.com/shardstat/shardstat/internal/storage/pagefile"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// run is the tag of a section with sorted records. A page is a count (2 bytes), and an intpack sequence for each word.
type run = pagefile.Tag

// writeRun writes the sorted records of produce, and combines those with equal keys.
func (b *builder) writeRun(output *pagefile.Writer, index int, layout *recordLayout, produce func(emit func(*recordBatch))) run {
	section := output.AddSection(run(index))
	var encoder intpack.Encoder
	var page []byte
	combined := newCombiner(layout, func(records *recordBatch) {
		page = binary.LittleEndian.AppendUint16(page[:0], uint16(records.count))
		for _, words := range records.words {
			page = encoder.Append(page, words, records.count)
		}
		section.AddPage(page)
	})
	produce(combined.addBatch)
	combined.finish()
	section.Flush()
	segment.RaiseReadError(output.Err())
	return run(index)
}

// mergeAllRuns merges in as many passes as the memory requires, and removes file.
func (b *builder) mergeAllRuns(file *scratchFile, runs []run, layout *recordLayout, emit func(*recordBatch)) {
	// A cursor has a buffer for each word, and the page index of its run.
	_, cursorBytes := b.divideSortMemory()
	maxFanIn := cmp.Or(b.options.MaxFanIn, max(cursorBytes/(8*intpack.MaxCount*(layout.countWords()+2)), 2))
	for len(runs) > maxFanIn {
		var longerRuns []run
		merged := b.writeScratchFile(func(output *pagefile.Writer) {
			for group := range slices.Chunk(runs, maxFanIn) {
				longerRuns = append(longerRuns, b.writeRun(output, len(longerRuns), layout, func(emit func(*recordBatch)) { b.mergeRuns(file, group, layout, emit) }))
			}
		})
		b.removeScratchFile(file)
		file, runs = merged, longerRuns
	}
	b.mergeRuns(file, runs, layout, emit)
	b.removeScratchFile(file)
}

type runCursor struct {
	section   *pagefile.Section
	nextPage  int
	records   *recordBatch
	position  int
	isDrained bool
}

// runMerger is a loser tree. nodes[0] is the winner, nodes[i] the loser between the subtrees 2i and 2i+1, and leaf len(cursors)+i is cursor i.
type runMerger struct {
	*builder
	keyWordCount int
	cursors      []runCursor
	nodes        []contender
	decoder      intpack.Decoder
	reads        pagefile.Batch
}

// contender has a copy of its record's first word, which decides most matches.
type contender struct {
	key         uint64
	cursorIndex int
}

func (b *builder) mergeRuns(file *scratchFile, runs []run, layout *recordLayout, emit func(*recordBatch)) {
	m := &runMerger{builder: b, keyWordCount: layout.keyWordCount, cursors: make([]runCursor, len(runs)), nodes: make([]contender, len(runs))}
	for index, tag := range runs {
		m.cursors[index] = runCursor{section: file.FindSection(tag), records: layout.newBatch(), position: -1}
	}
	m.nodes[0] = m.playSubtree(1)
	output := layout.newBatch()
	for !m.cursors[m.nodes[0].cursorIndex].isDrained {
		for output.count = 0; output.count < intpack.MaxCount; output.count++ {
			cursor := &m.cursors[m.nodes[0].cursorIndex]
			if cursor.isDrained {
				break
			}
			for word, words := range cursor.records.words {
				output.words[word][output.count] = words[cursor.position]
			}
			m.replaceWinner()
		}
		emit(output)
		b.yield()
	}
	output.release()
	for _, cursor := range m.cursors {
		cursor.records.release()
	}
}

func (m *runMerger) playSubtree(node int) contender {
	if node >= len(m.cursors) {
		return m.advance(node - len(m.cursors))
	}
	winner, loser := m.playSubtree(2*node), m.playSubtree(2*node+1)
	if loser.key < winner.key || loser.key == winner.key && m.breakTie(loser, winner) {
		winner, loser = loser, winner
	}
	m.nodes[node] = loser
	return winner
}

func (m *runMerger) replaceWinner() {
	winner, nodes := m.advance(m.nodes[0].cursorIndex), m.nodes
	for node := uint(len(nodes)+winner.cursorIndex) / 2; node > 0; node /= 2 {
		loser := nodes[node]
		if loser.key == winner.key {
			if m.breakTie(loser, winner) {
				winner, nodes[node] = loser, winner
			}
			continue
		}
		// Either outcome is as likely, so this is written to compile to conditional moves.
		if loser.key < winner.key {
			winner, loser = loser, winner
		}
		nodes[node] = loser
	}
	nodes[0] = winner
}

// breakTie reports whether a precedes b, which has the same first word.
func (m *runMerger) breakTie(a, b contender) bool {
	first, second := &m.cursors[a.cursorIndex], &m.cursors[b.cursorIndex]
	if first.isDrained || second.isDrained {
		return !first.isDrained
	}
	for word := 1; word < m.keyWordCount; word++ {
		if x, y := first.records.words[word][first.position], second.records.words[word][second.position]; x != y {
			return uint64(x) < uint64(y)
		}
	}
	return false
}

// advance moves a cursor to its next record.
func (m *runMerger) advance(cursorIndex int) contender {
	cursor := &m.cursors[cursorIndex]
	if cursor.position++; cursor.position == cursor.records.count && !m.loadPage(cursor) {
		return contender{math.MaxUint64, cursorIndex}
	}
	return contender{uint64(cursor.records.words[0][cursor.position]), cursorIndex}
}

func (m *runMerger) loadPage(cursor *runCursor) bool {
	if cursor.isDrained = cursor.nextPage == cursor.section.CountPages(); cursor.isDrained {
		return false
	}
	defer m.reads.Reset()
	m.reads.Add(cursor.section, cursor.nextPage)
	segment.RaiseReadError(m.reads.ReadUncached(m.access))
	page := m.reads.GetPage(0)
	cursor.records.count, page = int(binary.LittleEndian.Uint16(page)), page[2:]
	for _, words := range cursor.records.words {
		page = m.decoder.Decode(page, cursor.records.count, words)
	}
	cursor.nextPage, cursor.position = cursor.nextPage+1, 0
	return true
}
