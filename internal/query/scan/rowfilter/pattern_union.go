package rowfilter

import (
	"fmt"
	"slices"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// A union is a plan.Like or plan.NotLike leaf whose pattern matches the texts that the pattern of any of its Children matches. Its matcher has
// one set of codes for all of them, and does not use the term index. Its Pattern only identifies it. Unions are never part of a plan.

// maxUnionSize bounds the patterns that are evaluated on a group of texts between two yields.
const maxUnionSize = 32

// MergePatterns returns a predicate with the same matches, in which unions replace
// the NOT LIKE operands of each conjunction and the LIKE operands of each disjunction. predicate may be nil.
func MergePatterns(predicate *plan.Predicate) *plan.Predicate {
	if predicate == nil || predicate.Operator != plan.And && predicate.Operator != plan.Or {
		return predicate
	}
	operator := plan.Like
	if predicate.Operator == plan.And {
		operator = plan.NotLike
	}
	merged := &plan.Predicate{Operator: predicate.Operator}
	var columns []plan.Column
	members := map[plan.Column][]plan.Predicate{}
	for _, child := range predicate.Children {
		if child.Operator != operator || len(child.Children) > 0 {
			merged.Children = append(merged.Children, *MergePatterns(&child))
			continue
		}
		if members[child.Column] == nil {
			columns = append(columns, child.Column)
		}
		members[child.Column] = append(members[child.Column], child)
	}
	for _, column := range columns {
		for chunk := range slices.Chunk(members[column], maxUnionSize) {
			merged.Children = append(merged.Children, newUnion(chunk))
		}
	}
	return merged
}

// newUnion requires that members have the same operator and column.
func newUnion(members []plan.Predicate) plan.Predicate {
	if len(members) == 1 {
		return members[0]
	}
	var identifier []byte
	for index := range members {
		identifier = fmt.Appendf(identifier, "%t%q", members[index].IsRegexp, members[index].Pattern)
	}
	return plan.Predicate{Operator: members[0].Operator, Column: members[0].Column, Children: members, Pattern: string(identifier)}
}

// patternUnion is the compiled patterns of a union.
type patternUnion []*TextPattern

func compileUnion(predicate *plan.Predicate) patternUnion {
	union := make(patternUnion, len(predicate.Children))
	for index := range union {
		union[index] = new(CompileTextPattern(&predicate.Children[index]))
	}
	return union
}

func (u patternUnion) matchText(text []byte) bool {
	return slices.ContainsFunc(u, func(member *TextPattern) bool { return member.MatchText(text) })
}

func (u patternUnion) classifyPrefix(prefix []byte) Coverage {
	known := MatchesNone
	for _, member := range u {
		known = max(known, member.classifyPrefix(prefix))
	}
	return known
}

func (u patternUnion) matchBlock(block segment.TextBlock, report func(code int)) {
	var words [segment.TextBlockSize / 64]uint64
	matches := bitpack.Set(words[:])
	addMatch := func(code int) { matches.Add(uint32(code - block.FirstCode)) }
	for _, member := range u {
		member.matchBlock(block, addMatch)
	}
	for index := range matches.ScanValues() {
		report(block.FirstCode + index)
	}
}

// restrictToGroup returns a pattern with the same matches in a group of column. It omits the members of a union that the trigram filter excludes.
func (p *TextPattern) restrictToGroup(column *segment.Column, group int) *TextPattern {
	if p.union == nil {
		return p
	}
	return &TextPattern{union: slices.DeleteFunc(slices.Clone(p.union), func(member *TextPattern) bool { return !member.mayMatchGroup(column, group) })}
}
