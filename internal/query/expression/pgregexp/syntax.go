package pgregexp

import (
	"cmp"
	"fmt"
	"regexp"
	"regexp/syntax"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/shardstat/shardstat/internal/base/errcode"
)

const (
	// maxPatternBytes bounds the work per byte of text, which is proportional to the size of the pattern.
	maxPatternBytes = 16 << 10
	maxRepeatCount  = 1000
	// unboundedCount is the maxCount of the quantifiers * and +.
	unboundedCount = -1
)

type regexpKind uint8

const (
	regexpSequence regexpKind = iota
	regexpAlternation
	regexpCharacter
	regexpAssertion
	regexpGroup
	regexpRepetition
)

// lengthPreference is what PostgreSQL's manual calls the greediness attribute, under "Regular Expression Matching Rules".
type lengthPreference uint8

const (
	noPreference lengthPreference = iota
	prefersLongest
	prefersShortest
)

// regexpAttributes decide how a match is divided among the parts of a pattern.
type regexpAttributes struct {
	preference                     lengthPreference
	hasMixedPreferences, hasGroups bool
}

// combineWith returns the attributes of a part with a, followed by one with next.
func (a regexpAttributes) combineWith(next regexpAttributes) regexpAttributes {
	return regexpAttributes{
		preference:          cmp.Or(a.preference, next.preference),
		hasMixedPreferences: a.hasMixedPreferences || next.hasMixedPreferences || a.preference|next.preference == prefersLongest|prefersShortest,
		hasGroups:           a.hasGroups || next.hasGroups,
	}
}

// isUniform reports whether PostgreSQL chooses only the total length of a part, and no boundary within it.
func (a regexpAttributes) isUniform() bool { return !a.hasMixedPreferences && !a.hasGroups }

// regexpNode is a part of a pattern as it is written. Package regexp/syntax cannot supply it: that has other
// escapes and brackets, and it factors alternatives, which changes the text that PostgreSQL gives each group.
type regexpNode struct {
	kind regexpKind
	regexpAttributes
	children           []*regexpNode
	characters         characterSet
	assertion          syntax.EmptyOp
	groupNumber        int
	minCount, maxCount int
}

// regexpParser reads PostgreSQL's advanced regular expressions. Back references and lookaround need backtracking, and are refused.
// It also reads some Perl forms that are errors in PostgreSQL, such as [\w-.] and \x{41}, which a stored generated column may use.
type regexpParser struct {
	pattern, rest string
	ignoresCase   bool
	groupCount    int
	err           error
}

func parseRegexp(pattern string, ignoresCase bool) (tree *regexpNode, groupCount int, _ error) {
	if len(pattern) > maxPatternBytes {
		return nil, 0, errcode.New(errcode.InvalidInput, "the regular expression has %d bytes; the limit is %d", len(pattern), maxPatternBytes)
	}
	p := &regexpParser{pattern: pattern, rest: pattern}
	p.ignoresCase = p.acceptPrefix(IgnoreCasePrefix) || ignoresCase
	if tree = p.parseAlternation(); p.rest != "" {
		p.failInvalid(syntax.ErrUnexpectedParen)
	}
	return tree, p.groupCount, p.err
}

// failInvalid and failUnsupported keep the first error, and drop the rest of the pattern.
func (p *regexpParser) failInvalid(code syntax.ErrorCode) {
	p.rest, p.err = "", cmp.Or(p.err, errcode.New(errcode.InvalidInput, "invalid regular expression %.80q: %s", p.pattern, code))
}

func (p *regexpParser) failUnsupported(construct string) {
	p.rest, p.err = "", cmp.Or(p.err, errcode.New(errcode.Unsupported, "%s in the regular expression %.80q is not supported", construct, p.pattern))
}

func (p *regexpParser) acceptPrefix(prefix string) (found bool) {
	p.rest, found = strings.CutPrefix(p.rest, prefix)
	return found
}

func (p *regexpParser) readCharacter() rune {
	character, size := utf8.DecodeRuneInString(p.rest)
	p.rest = p.rest[size:]
	return character
}

func (p *regexpParser) isAtBranchEnd() bool {
	return p.rest == "" || p.rest[0] == '|' || p.rest[0] == ')'
}

func (n *regexpNode) addChild(child *regexpNode) {
	n.children, n.regexpAttributes = append(n.children, child), n.combineWith(child.regexpAttributes)
}

func (p *regexpParser) parseAlternation() *regexpNode {
	alternation := &regexpNode{kind: regexpAlternation, regexpAttributes: regexpAttributes{preference: prefersLongest}}
	for hasBranch := true; hasBranch; hasBranch = p.acceptPrefix("|") {
		alternation.addChild(p.parseSequence())
	}
	if len(alternation.children) == 1 {
		return alternation.children[0]
	}
	return alternation
}

func (p *regexpParser) parseSequence() *regexpNode {
	sequence := &regexpNode{kind: regexpSequence}
	for !p.isAtBranchEnd() {
		atom, repetition := p.parseAtom(), p.maybeParseQuantifier()
		switch {
		case repetition == nil:
			sequence.addChild(atom)
		case repetition.maxCount != 0:
			repetition.addChild(atom)
			// PostgreSQL drops the preference of a {1,1} that is a part of its own at the end of a branch.
			if repetition.minCount == 1 && repetition.maxCount == 1 && atom.preference == noPreference && p.isAtBranchEnd() {
				if parts := splitSequence(append(sequence.children, repetition)); parts[len(parts)-1] == repetition {
					repetition = atom
				}
			}
			sequence.addChild(repetition)
		}
	}
	return sequence
}

var regexpAssertions = map[string]syntax.EmptyOp{
	"^": syntax.EmptyBeginText, `\A`: syntax.EmptyBeginText, "$": syntax.EmptyEndText, `\Z`: syntax.EmptyEndText,
	`\y`: syntax.EmptyWordBoundary, `\Y`: syntax.EmptyNoWordBoundary,
}

func (p *regexpParser) parseAtom() *regexpNode {
	for text, assertion := range regexpAssertions {
		if p.acceptPrefix(text) {
			return &regexpNode{kind: regexpAssertion, assertion: assertion}
		}
	}
	switch {
	case p.maybeParseQuantifier() != nil:
		p.failInvalid(syntax.ErrMissingRepeatArgument)
	case p.acceptPrefix("(?:"):
		return p.parseParenthesized()
	case strings.HasPrefix(p.rest, "(?"):
		p.failUnsupported(fmt.Sprintf("the lookaround or option %.3s", p.rest))
	case p.acceptPrefix("("):
		p.groupCount++
		group := &regexpNode{kind: regexpGroup, regexpAttributes: regexpAttributes{hasGroups: true}, groupNumber: p.groupCount}
		group.addChild(p.parseParenthesized())
		return group
	}
	return &regexpNode{kind: regexpCharacter, characters: p.parseCharacterSet()}
}

func (p *regexpParser) parseParenthesized() *regexpNode {
	inner := p.parseAlternation()
	if !p.acceptPrefix(")") {
		p.failInvalid(syntax.ErrMissingParen)
	}
	return inner
}

var repeatCountPattern = regexp.MustCompile(`^\{(\d+)(,(\d*))?\}`)

// maybeParseQuantifier returns a repetition without its child, or nil.
func (p *regexpParser) maybeParseQuantifier() *regexpNode {
	repetition := &regexpNode{kind: regexpRepetition, regexpAttributes: regexpAttributes{preference: prefersLongest}, maxCount: unboundedCount}
	switch counts := repeatCountPattern.FindStringSubmatch(p.rest); {
	case p.acceptPrefix("*"):
	case p.acceptPrefix("+"):
		repetition.minCount = 1
	case p.acceptPrefix("?"):
		repetition.maxCount = 1
	case counts == nil:
		return nil
	default:
		p.rest = p.rest[len(counts[0]):]
		if repetition.minCount = p.parseRepeatCount(counts[1], 0); counts[2] == "" {
			repetition.maxCount, repetition.preference = repetition.minCount, noPreference
		} else if counts[3] != "" {
			repetition.maxCount = p.parseRepeatCount(counts[3], repetition.minCount)
		}
	}
	if p.acceptPrefix("?") && repetition.preference != noPreference {
		repetition.preference = prefersShortest
	}
	return repetition
}

func (p *regexpParser) parseRepeatCount(digits string, minCount int) int {
	count, err := strconv.Atoi(digits)
	if err != nil || count < minCount || count > maxRepeatCount {
		p.failInvalid(syntax.ErrInvalidRepeatSize)
	}
	return count
}
