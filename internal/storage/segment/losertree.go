package segment

import (
	"encoding/binary"
	"math"

	"github.com/shardstat/shardstat/internal/base/textpack"
)

// loserTree merges cursors in one comparison per level. It compares their sortKeys, and reads
// their values only if those are equal.
//
// The sortKey of a text is its offset-value code (Conner 1977): the first unit in which it differs from a
// base, below the inverse of that unit's index. Every cursor on the path of the last winner has that winner
// as its base, so their codes order them, however long their common prefixes are.
type loserTree struct {
	cursors []*dictionaryCursor
	// nodes[0] is the winner, and nodes[i] the loser of the match between the subtrees 2i and 2i+1.
	// Leaf len(cursors)+i is cursor i.
	nodes []contender
}

type contender struct {
	sortKey     uint64
	cursorIndex int
}

const (
	unitBytes = 5
	// duplicateKey is the sortKey of a text that equals its base.
	duplicateKey = 0
	finishedKey  = math.MaxUint64
)

// newLoserTree takes at least one cursor, each before its first value.
func newLoserTree(cursors []*dictionaryCursor) loserTree {
	tree := loserTree{cursors: cursors, nodes: make([]contender, len(cursors))}
	var playSubtree func(node int) contender
	playSubtree = func(node int) (winner contender) {
		if index := node - len(cursors); index >= 0 {
			cursors[index].advance()
			return contender{cursors[index].getSortKey(0), index}
		}
		winner, tree.nodes[node] = tree.playMatch(playSubtree(2*node), playSubtree(2*node+1))
		return winner
	}
	tree.nodes[0] = playSubtree(1)
	return tree
}

// advanceWinner replaces the winner, whose text is previous, with its successor.
func (t loserTree) advanceWinner(previous []byte) {
	index := t.nodes[0].cursorIndex
	cursor := t.cursors[index]
	cursor.advance()
	winner := contender{cursor.getSortKey(textpack.CountCommonPrefix(previous, cursor.text) / unitBytes), index}
	for node := (len(t.cursors) + index) / 2; node > 0; node /= 2 {
		loser := t.nodes[node]
		if loser.sortKey == winner.sortKey {
			winner, t.nodes[node] = t.playMatch(winner, loser)
			continue
		}
		// Either outcome is as likely, so this is written to compile to conditional moves.
		if loser.sortKey < winner.sortKey {
			winner, loser = loser, winner
		}
		t.nodes[node] = loser
	}
	t.nodes[0] = winner
}

// playMatch takes contenders with one base. The loser's sortKey then has the winner as its base.
func (t loserTree) playMatch(a, b contender) (winner, loser contender) {
	first, second := t.cursors[a.cursorIndex], t.cursors[b.cursorIndex]
	switch {
	case a.sortKey < b.sortKey || second.isFinished():
		return a, b
	case a.sortKey > b.sortKey || first.isFinished():
		return b, a
	case !first.isText:
		return a, b
	}
	length := textpack.CountCommonPrefix(first.text, second.text)
	if length == len(first.text) && length == len(second.text) {
		return a, contender{duplicateKey, b.cursorIndex}
	}
	firstKey, secondKey := first.getSortKey(length/unitBytes), second.getSortKey(length/unitBytes)
	if firstKey < secondKey {
		return a, contender{secondKey, b.cursorIndex}
	}
	return b, contender{firstKey, a.cursorIndex}
}

// getSortKey returns the key of the current value, for a base that first differs from a text in the given unit:
//
//	| inverse of unitIndex: 16 bits | unit, padded with zeros: 40 bits | its length: 8 bits |
func (c *dictionaryCursor) getSortKey(unitIndex int) uint64 {
	switch {
	case c.isFinished():
		return finishedKey
	case !c.isText:
		return uint64(c.number) ^ signBit
	}
	var padded [8]byte
	unit := c.text[unitIndex*unitBytes:]
	if len(unit) >= len(padded) {
		padded = [8]byte(unit)
	} else {
		copy(padded[:], unit)
	}
	return uint64(math.MaxInt16-unitIndex)<<48 | binary.BigEndian.Uint64(padded[:])>>24<<8 | uint64(min(len(unit), unitBytes))
}
