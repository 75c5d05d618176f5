package sql

import (
	"slices"

	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/expression"
)

// TypeModifiers are the n of varchar(n), or the p and s of numeric(p, s). They only describe a column. The zero value means none.
type TypeModifiers struct {
	// Size is the length or the precision.
	Size, Scale int32
}

// intersect returns the modifiers of a column whose values have either m or other.
func (m TypeModifiers) intersect(other TypeModifiers) TypeModifiers {
	if m != other {
		return TypeModifiers{}
	}
	return m
}

// findTypeModifiers returns what PostgreSQL's exprTypmod does for node, which has been bound as a part of a select item of resultType.
// The modifiers of an array are those of its elements.
func (s *scope) findTypeModifiers(node *syntaxNode, resultType value.Type) TypeModifiers {
	var results []*syntaxNode
	elementType := resultType
	if resultType.IsArray() {
		elementType = resultType.GetElementType()
	}
	switch {
	case s.Err != nil || elementType != value.Varchar && elementType != value.Numeric:
	case node.kind == columnReference:
		if modifiers, isOuter := s.subqueryModifiers[node]; isOuter {
			return modifiers
		}
		return s.source.findColumnModifiers(node)
	case node.kind == subquery:
		return s.subqueryModifiers[node]
	case node.kind == cast && len(node.castType.modifiers) > 0:
		modifiers := append(slices.Clip(node.castType.modifiers), 0)
		return TypeModifiers{Size: int32(modifiers[0]), Scale: int32(modifiers[1])}
	case node.isCall(expression.Coalesce, "greatest", "least"):
		results = node.operands
	case node.isCall(expression.Array):
		return s.findCommonModifiers(node.operands, elementType)
	case node.isCall("subscript", expression.Slice):
		return s.findTypeModifiers(node.operands[0], elementType.GetArrayType())
	case node.isCall("nullif") && resultType != value.Varchar: // Its comparison converts a varchar to text.
		results = node.operands[:1]
	case node.isCall(expression.Case):
		for pair := range slices.Chunk(node.operands, 2) { // The last one has only the default result.
			results = append(results, pair[len(pair)-1])
		}
	}
	return s.findCommonModifiers(results, resultType)
}

func (s *scope) findCommonModifiers(nodes []*syntaxNode, resultType value.Type) (common TypeModifiers) {
	for index, node := range nodes {
		if modifiers := s.findTypeModifiers(node, resultType); index == 0 {
			common = modifiers
		} else {
			common = common.intersect(modifiers)
		}
	}
	return common
}

func (r *relation) findColumnModifiers(reference *syntaxNode) TypeModifiers {
	for _, column := range r.columns {
		if column.name == reference.name && column.isVisibleAs(reference.qualifier) {
			return column.modifiers
		}
	}
	return TypeModifiers{}
}
