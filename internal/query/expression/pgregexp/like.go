package pgregexp

import (
	"regexp/syntax"
	"slices"
	"strings"
	"unicode/utf8"
)

// This file derives LIKE patterns from a regular expression, because indexes and vector kernels can search for their literals.

// maxAlternatives bounds the searches in one text.
const maxAlternatives = 8

// literalSequence matches its literals in order, with any text between adjacent ones. It has at least one, which may be empty.
type literalSequence struct {
	literals           []string
	isAtStart, isAtEnd bool
}

// approximation is a union of one or more sequences that matches whatever a part of a pattern does, and nothing else if isExact.
type approximation struct {
	sequences []literalSequence
	isExact   bool
}

func newApproximation(isExact bool, literals ...string) approximation {
	return approximation{[]literalSequence{{literals: literals}}, isExact}
}

// approximateByAnyText returns the approximation that matches every text.
func approximateByAnyText(isExact bool) approximation { return newApproximation(isExact, "", "") }

// listLikePatterns returns Table.LikePatterns and Table.AreLikePatternsExact.
func listLikePatterns(tree *regexpNode, ignoresCase bool) (patterns []string, areExact bool) {
	whole, escaper := approximateNode(tree, ignoresCase), strings.NewReplacer(`\`, `\\`, `%`, `\%`, `_`, `\_`)
	for _, sequence := range whole.sequences {
		literals := sequence.literals
		if !sequence.isAtStart {
			literals = slices.Concat([]string{""}, literals)
		}
		if !sequence.isAtEnd {
			literals = slices.Concat(literals, []string{""})
		}
		var escaped []string
		for index, literal := range literals {
			if literal != "" || index == 0 || index == len(literals)-1 {
				escaped = append(escaped, escaper.Replace(literal))
			}
		}
		patterns = append(patterns, strings.Join(escaped, "%"))
	}
	slices.Sort(patterns)
	return slices.Compact(patterns), whole.isExact
}

func approximateNode(node *regexpNode, ignoresCase bool) approximation {
	switch node.kind {
	case regexpCharacter:
		return approximateCharacters(node.characters, ignoresCase)
	case regexpAssertion:
		sequence := literalSequence{[]string{""}, node.assertion == syntax.EmptyBeginText, node.assertion == syntax.EmptyEndText}
		return approximation{[]literalSequence{sequence}, sequence.isAtStart || sequence.isAtEnd}
	case regexpRepetition:
		switch atom := node.children[0]; {
		case node.minCount > 0:
			return approximateNode(atom, ignoresCase).concatenate(approximateByAnyText(false))
		case node.maxCount == 1:
			return approximateNode(atom, ignoresCase).unite(newApproximation(true, ""))
		default:
			return approximateByAnyText(node.maxCount == unboundedCount && slices.Equal(atom.characters, characterSet{}.getComplement()))
		}
	case regexpAlternation:
		union := approximation{isExact: true}
		for _, child := range node.children {
			union = union.unite(approximateNode(child, ignoresCase))
		}
		return union
	case regexpSequence, regexpGroup:
	}
	product := newApproximation(true, "")
	for _, child := range node.children {
		product = product.concatenate(approximateNode(child, ignoresCase))
	}
	return product
}

// approximateCharacters omits the uppercase letters if ignoresCase. The parser has then added the lowercase ones.
func approximateCharacters(set characterSet, ignoresCase bool) approximation {
	const maxListedCharacters = 3
	var characters []rune
	for _, each := range set {
		for character := each.first; character <= each.last; character++ {
			if (!ignoresCase || character < 'A' || character > 'Z') && !slices.Contains(characters, character) {
				characters = append(characters, character)
			}
			// The replacement character also matches invalid UTF-8.
			if len(characters) > maxListedCharacters || character == utf8.RuneError || !utf8.ValidRune(character) {
				return approximateByAnyText(false)
			}
		}
	}
	if len(characters) == 0 {
		return approximateByAnyText(false)
	}
	union := approximation{isExact: true}
	for _, character := range characters {
		union = union.unite(newApproximation(true, string(character)))
	}
	return union
}

func (a approximation) unite(other approximation) approximation {
	if len(a.sequences)+len(other.sequences) > maxAlternatives {
		return approximateByAnyText(false)
	}
	return approximation{slices.Concat(a.sequences, other.sequences), a.isExact && other.isExact}
}

func (a approximation) concatenate(next approximation) approximation {
	if len(a.sequences)*len(next.sequences) > maxAlternatives {
		next = approximateByAnyText(false)
	}
	product := approximation{isExact: a.isExact && next.isExact}
	for _, first := range a.sequences {
		for _, second := range next.sequences {
			last := len(first.literals) - 1
			product.sequences = append(product.sequences, literalSequence{
				literals:  slices.Concat(first.literals[:last], []string{first.literals[last] + second.literals[0]}, second.literals[1:]),
				isAtStart: first.isAtStart || first.isEmpty() && second.isAtStart,
				isAtEnd:   second.isAtEnd || second.isEmpty() && first.isAtEnd,
			})
			// An anchor between two parts that are not empty has been dropped.
			product.isExact = product.isExact && (!second.isAtStart || first.isEmpty()) && (!first.isAtEnd || second.isEmpty())
		}
	}
	return product
}

func (s literalSequence) isEmpty() bool { return len(s.literals) == 1 && s.literals[0] == "" }
