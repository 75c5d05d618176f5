package sql

import (
	"slices"

	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/expression"
	"github.com/shardstat/shardstat/internal/query/sql/syntax"
)

// TypeModifiers are the n of varchar(n), or the p and s of numeric(p, s). They only describe a column. The zero value means none.
type TypeModifiers struct {
	// Size is the length or the precision.
	Size, Scale int32
}

// GetColumnModifiers returns the modifiers with which column is declared.
func GetColumnModifiers(column schema.Column) TypeModifiers {
	return TypeModifiers{Size: int32(column.MaxLength + column.Precision), Scale: int32(column.Scale)}
}

// newDefinition is the inverse of GetColumnModifiers.
func (c Column) newDefinition(id schema.ColumnID) schema.Column {
	definition := schema.Column{ID: id, Name: c.Name, Type: c.Type}
	switch c.Type {
	case value.Varchar:
		definition.MaxLength = int(c.Modifiers.Size)
	case value.Numeric:
		definition.Precision, definition.Scale = int(c.Modifiers.Size), int(c.Modifiers.Scale)
	case value.WideInteger:
		definition.Type = value.Numeric
	}
	return definition
}

// listNodes returns the modifiers of a column of columnType as the operands of a cast have them.
func (m TypeModifiers) listNodes(columnType value.Type) []*expression.Node {
	nodes := []*expression.Node{expression.NewInteger(value.Integer, int64(m.Size))}
	if columnType == value.Numeric {
		nodes = append(nodes, expression.NewInteger(value.Integer, int64(m.Scale)))
	}
	return nodes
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
func (s *scope) findTypeModifiers(node *syntax.Node, resultType value.Type) TypeModifiers {
	var results []*syntax.Node
	elementType := resultType
	if resultType.IsArray() {
		elementType = resultType.GetElementType()
	}
	switch {
	case s.Err != nil || elementType != value.Varchar && elementType != value.Numeric:
	case node.Kind == syntax.ColumnReference:
		if modifiers, isOuter := s.subqueryModifiers[node]; isOuter {
			return modifiers
		}
		return s.source.findColumnModifiers(node)
	case node.Kind == syntax.Subquery:
		return s.subqueryModifiers[node]
	case node.Kind == syntax.Cast && len(node.CastType.Modifiers) > 0:
		modifiers := append(slices.Clip(node.CastType.Modifiers), 0)
		return TypeModifiers{Size: int32(modifiers[0]), Scale: int32(modifiers[1])}
	case node.IsCall(expression.Coalesce, "greatest", "least"):
		results = node.Operands
	case node.IsCall(expression.Array):
		return s.findCommonModifiers(node.Operands, elementType)
	case node.IsCall("subscript", expression.Slice):
		return s.findTypeModifiers(node.Operands[0], elementType.GetArrayType())
	case node.IsCall("nullif") && resultType != value.Varchar: // Its comparison converts a varchar to text.
		results = node.Operands[:1]
	case node.IsCall(expression.Case):
		for pair := range slices.Chunk(node.Operands, 2) { // The last one has only the default result.
			results = append(results, pair[len(pair)-1])
		}
	}
	return s.findCommonModifiers(results, resultType)
}

func (s *scope) findCommonModifiers(nodes []*syntax.Node, resultType value.Type) (common TypeModifiers) {
	for index, node := range nodes {
		if modifiers := s.findTypeModifiers(node, resultType); index == 0 {
			common = modifiers
		} else {
			common = common.intersect(modifiers)
		}
	}
	return common
}

func (r *relation) findColumnModifiers(reference *syntax.Node) TypeModifiers {
	for _, column := range r.columns {
		if column.name == reference.Name && column.isVisibleAs(reference.Qualifier) {
			return column.modifiers
		}
	}
	return TypeModifiers{}
}
