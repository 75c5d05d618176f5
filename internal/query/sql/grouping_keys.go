package sql

import (
	"reflect"
	"slices"

	"github.com/shardstat/shardstat/internal/query/expression"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/sql/syntax"
)

// A grouping set makes the keys that it lacks NULL, so there two expressions with one value can still be different keys.
// Inlining a subquery and folding constants erase that difference. This file keeps it: it binds a SELECT with grouping
// sets on stand-ins. A stand-in is an Input node whose number is a 1-based index into grouping.definitions, which holds
// the expression that it replaces. Two stand-ins differ even if their expressions are equal.

// replaceColumnsByStandIns gives each column of the source its own stand-in. Aggregates still read the columns themselves.
func (s *selection) replaceColumnsByStandIns() {
	s.grouping.source = new(*s.source)
	s.source.columns = mapSlice(s.source.columns, func(column namedColumn) namedColumn {
		column.node = s.grouping.addStandIn(column.node)
		return column
	})
}

func (g *grouping) addStandIn(definition *expression.Node) *expression.Node {
	g.definitions = append(g.definitions, definition)
	return expression.NewInput(definition.Type, len(g.definitions))
}

// resolveStandIns returns key as an expression on the rows of g.source.
func (g *grouping) resolveStandIns(key *expression.Node) *expression.Node {
	return key.ReplaceInputs(func(input *expression.Node) *expression.Node { return g.definitions[input.Input-1] })
}

// separateKeys gives a stand-in to each select item that is a key, and that is constant or equal to an earlier such item.
func (s *selection) separateKeys(items []*syntax.Node, keys []*expression.Node) {
	s.checkSpellings(items, keys)
	s.separateCollatedKeys(items, keys)
	outputIndexes := make([]int, len(keys))
	for index, item := range items {
		if outputIndexes[index] = s.findGroupOutput(item); outputIndexes[index] < 0 {
			outputIndexes[index] = s.findWrittenOutput(item, keys[index])
		}
	}
	var earlierKeys []*expression.Node
	for outputIndex := range s.outputs {
		keyIndex := slices.Index(outputIndexes, outputIndex)
		if keyIndex < 0 {
			continue
		}
		switch key := keys[keyIndex]; {
		case len(key.ListInputs()) == 0:
			s.grouping.constantKeys = append(s.grouping.constantKeys, s.outputItems[outputIndex])
		case slices.ContainsFunc(earlierKeys, key.Equal):
			s.grouping.repeatedKeys = append(s.grouping.repeatedKeys, key)
		default:
			earlierKeys = append(earlierKeys, key)
			continue
		}
		s.outputs[outputIndex].node = s.grouping.addStandIn(s.grouping.resolveStandIns(keys[keyIndex]))
		for index := range keys {
			if outputIndexes[index] == outputIndex {
				keys[index] = s.outputs[outputIndex].node
			}
		}
	}
	for index, key := range keys {
		if len(key.ListInputs()) == 0 {
			s.grouping.constantKeys = append(s.grouping.constantKeys, items[index])
		}
	}
}

// checkSpellings refuses a key that is written as an expression, if it matters whether that is the same expression as a key or a
// select item with its value and another spelling. That depends on which casts and notations PostgreSQL's parser keeps.
func (s *selection) checkSpellings(items []*syntax.Node, keys []*expression.Node) {
	for keyIndex, item := range items {
		key := keys[keyIndex]
		if s.findGroupOutput(item) >= 0 {
			continue
		}
		isAmbiguous := len(key.ListInputs()) == 0
		for index, other := range items {
			if outputIndex := s.findGroupOutput(other); key.Equal(keys[index]) {
				if outputIndex >= 0 {
					other = s.outputItems[outputIndex]
				}
				isAmbiguous = isAmbiguous || outputIndex >= 0 || !isSameSpelling(item, other)
				if !isSameSpelling(item, other) && s.findWrittenOutput(item, key) < 0 { // Only a select item can get a stand-in.
					s.failSpelling(item, other)
				}
			}
		}
		for index, other := range s.outputItems {
			isDistinct := isColumnAndOperation(item, other) || isColumnAndOperation(other, item)
			if isAmbiguous && key.Equal(s.resolveUnknown(s.outputs[index].node)) && !isSameSpelling(item, other) && !isDistinct {
				s.failSpelling(item, other)
			}
		}
	}
}

func (s *selection) failSpelling(key, other *syntax.Node) {
	s.Fail(key.Location.WrapError(newUnsupportedError("%s, a key of grouping sets, is not supported beside the equal %s: spell both alike, or group by positions", key, other)))
}

// isSameSpelling is isSameNotation for a key and an equal select item, which may be a star.
func isSameSpelling(key, item *syntax.Node) bool {
	return isSameNotation(key, item) || key.Kind == syntax.ColumnReference && item.Kind == syntax.Star
}

// isColumnAndOperation reports whether two equal expressions are certain to be different ones in PostgreSQL.
func isColumnAndOperation(column, operation *syntax.Node) bool {
	return (column.Kind == syntax.ColumnReference || column.Kind == syntax.Star) && normalizeCast(operation).Kind == syntax.Call
}

// normalizeCast returns a call such as date(ts) as the cast that it is, and any other node unchanged.
func normalizeCast(node *syntax.Node) *syntax.Node {
	if node.Kind != syntax.Call || len(node.Operands) != 1 || findValueType(node.Name) == expression.Unknown {
		return node
	}
	return &syntax.Node{Kind: syntax.Cast, CastType: &syntax.TypeName{Name: node.Name}, Operands: node.Operands}
}

// findWrittenOutput returns the index of the first select item that is written like item and has the value key, or -1.
func (s *selection) findWrittenOutput(item *syntax.Node, key *expression.Node) int {
	for index, output := range s.outputs {
		if (s.outputItems[index].Kind == syntax.Star || isSameCollatedSyntax(item, s.outputItems[index])) && key.Equal(s.resolveUnknown(output.node)) {
			return index
		}
	}
	return -1
}

// checkConstantKeys refuses a constant key, other than a literal, that another expression repeats.
// In PostgreSQL, whether the repetition is NULL too depends on whether its planner folds the key.
func (s *selection) checkConstantKeys() {
	for _, key := range s.grouping.constantKeys {
		isComputed := key.Kind == syntax.Call || key.Kind == syntax.Subquery || key.Kind == syntax.Cast && key.Operands[0].Kind != syntax.StringLiteral
		for _, node := range s.grouping.boundNodes {
			if isComputed && node != key && isSameSyntax(node, key) {
				s.Fail(node.Location.WrapError(newUnsupportedError(
					"repeating %s, a constant key of grouping sets, is not supported: select it in a subquery, and group by that column", node)))
			}
		}
	}
}

// isSameSyntax reports whether two expressions are written alike, apart from spacing, the qualifiers of columns and the notation of casts.
func isSameSyntax(a, b *syntax.Node) bool {
	a, b = normalizeCast(a), normalizeCast(b)
	return a.Kind == b.Kind && a.Name == b.Name && reflect.DeepEqual(a.CastType, b.CastType) &&
		(a.Kind != syntax.Subquery || a.Location.GetText() == b.Location.GetText()) && slices.EqualFunc(a.Operands, b.Operands, isSameSyntax)
}

// isUseOfKey reports whether part of root, which equals a key, means that key. If other terms cover its operands and the
// statement does not spell it out, as with an implicit cast, that depends on whether PostgreSQL's own tree has such a node.
func (s *selection) isUseOfKey(root, part *expression.Node, terms []*expression.Node) bool {
	if part.Input > 0 || isExpansion(part) || !areOperandsGrouped(part, terms) {
		return true
	}
	for index, result := range s.grouping.boundResults {
		if result != part {
			continue
		}
		node := s.grouping.boundNodes[index]
		if written := reparseNode(node); isSameSyntax(written, node) {
			return true
		} else if node.IsCall("=") && isSameSyntax(written, node.Operands[1]) { // It is the comparison of CASE x WHEN y.
			return false
		}
	}
	// PostgreSQL has operators for each pair of integer types, and so needs no cast.
	isIntegerOperator := func(parent *expression.Node) bool {
		return parent.IsCall("+", "-", "*", "/", "=", "<>", "<", "<=", ">", ">=") && slices.Contains(parent.Operands, part)
	}
	if !part.IsCall(expression.Cast) || !part.Type.IsInteger() || !root.Contains(isIntegerOperator) {
		s.Fail(newUnsupportedError("an expression that implies a key of grouping sets without spelling it out is not supported: select the key in a subquery"))
	}
	return false
}

// areOperandsGrouped reports whether every input below node is within one of terms.
func areOperandsGrouped(node *expression.Node, terms []*expression.Node) bool {
	return node.Input == 0 && !slices.ContainsFunc(node.Operands, func(operand *expression.Node) bool {
		return !slices.ContainsFunc(terms, operand.Equal) && !areOperandsGrouped(operand, terms)
	})
}

// checkComputedExpressions checks the expressions that PostgreSQL matches with keys only after its planner has transformed both.
// Its parser has already matched a sort key that is a whole key, and the first select item that spells one.
func (s *selection) checkComputedExpressions(keys []*expression.Node, sets [][]int) {
	g := s.grouping
	canDiffer := func(keyIndexes []int) bool { return !s.areKeysConsistent(keyIndexes, keys, sets, false) }
	// prepareClause is what the planner does only to the clause of node, after the transformations that it also applies to the keys.
	checkClause := func(node *expression.Node, prepareClause plan.Mapper) {
		// The parser matches the arguments of groupingFunction too.
		computed := node.Rewrite(func(part *expression.Node) *expression.Node {
			if part.IsCall(groupingFunction) {
				return expression.NewInput(part.Type, firstAggregateSlot)
			}
			return nil
		})
		if readsOtherKeys(computed, keys, g.mergeWideningCasts(computed), mapSlice(keys, g.mergeWideningCasts), canDiffer) {
			s.Fail(newUnsupportedError("an expression is not supported where a cast to a greater length or precision " +
				"decides which key of grouping sets it reads: remove the cast"))
		}
		s.checkTextCasts(node, keys) // Its error is more specific than the next.
		for _, simplify := range []plan.Mapper{g.simplifyLogic, g.simplifyLogicAndCasts} {
			simplified, simplifiedKeys := prepareClause(simplify(computed)), simplify.MapList(keys)
			if readsOtherKeys(computed, keys, simplified, simplifiedKeys, func(keyIndexes []int) bool {
				result := evaluateForNullKeys(computed, keys, keyIndexes)
				return !s.areKeysConsistent(keyIndexes, keys, sets, result != nil && result.Equal(evaluateForNullKeys(simplified, simplifiedKeys, keyIndexes)))
			}) && !s.areReadingsEqual(keyReading{computed, keys}, keyReading{simplified, simplifiedKeys}, sets) {
				s.failSimplification()
			}
		}
		s.checkSubqueryKeys(computed, keys, canDiffer)
	}
	checkExpression := func(node *expression.Node) *expression.Node {
		checkClause(node, func(simplified *expression.Node) *expression.Node { return simplified })
		return node
	}
	s.rewrite(func(node *expression.Node) *expression.Node {
		if slices.ContainsFunc(keys, node.Equal) {
			return node
		}
		return checkExpression(node)
	})
	checkClause(s.having, splitCondition)
	for index, output := range s.outputs {
		if slices.ContainsFunc(keys, output.node.Equal) && !s.isWrittenKey(index) {
			checkExpression(output.node)
		}
	}
	for _, step := range s.windowing.steps {
		call := *step.Window
		call.Partition, call.Order, call.Range = nil, nil, nil
		step.Window = &call
		step.MapExpressions(checkExpression)
	}
	s.checkMergedKeys(keys, canDiffer)
}

// checkMergedKeys refuses keys that are equal once simplified, where that affects even an expression that spells one of them.
func (s *selection) checkMergedKeys(keys []*expression.Node, canDiffer func(keyIndexes []int) bool) {
	g := s.grouping
	// PostgreSQL's parser may make one key of two operations, such as x NOT IN (1) and x <> 1, but not of a column and an operation.
	canOperationsDiffer := func(pair []int) bool { return keys[pair[0]].Input == 0 && keys[pair[1]].Input == 0 && canDiffer(pair) }
	// The sort of a window finds its key by the simplified form, regardless of casts between text and varchar.
	windowKeys := s.listWindowKeys()
	simplifiedKeys, sortedForms := mapSlice(keys, g.simplifyLogic), mapSlice(mapSlice(keys, g.simplifyLogicAndCasts), g.removeTextCasts)
	for index, key := range keys {
		if hasMergedKey(index, keys, simplifiedKeys, canOperationsDiffer) || slices.ContainsFunc(windowKeys, key.Equal) && hasMergedKey(index, keys, sortedForms, canDiffer) {
			s.failSimplification()
		}
	}
}

func (s *selection) listWindowKeys() (windowKeys []*expression.Node) {
	for _, step := range s.windowing.steps {
		windowKeys = slices.Concat(windowKeys, step.Window.Partition, plan.Step{Sort: step.Window.Order}.ListExpressions())
	}
	return windowKeys
}

func (s *selection) failSimplification() {
	s.Fail(newUnsupportedError("an expression is not supported where the simplification of NOT, AND or OR, or of a call, " +
		"decides which key of grouping sets it reads: select the key in a subquery, and group by that column"))
}

// isWrittenKey reports whether GROUP BY names the select item at outputIndex, or spells it and no earlier one.
func (s *selection) isWrittenKey(outputIndex int) bool {
	return slices.ContainsFunc(s.grouping.writtenKeys, func(key writtenKey) bool {
		return key.item == s.outputItems[outputIndex] || !slices.Contains(s.outputItems, key.item) && s.findWrittenOutput(key.item, key.value) == outputIndex
	})
}

// areKeysConsistent reports whether, in each of sets, the keys at keyIndexes have the values that one record gives them.
// That holds if a set has all of them, or none while each is NULL for a record of NULLs.
// isEqualForNullKeys replaces that last condition: the caller has proved that the choice among NULL keys changes no value.
func (s *selection) areKeysConsistent(keyIndexes []int, keys []*expression.Node, sets [][]int, isEqualForNullKeys bool) bool {
	isAnyAbsent := false
	for _, set := range sets {
		presences := mapSlice(keyIndexes, func(keyIndex int) bool {
			return slices.ContainsFunc(set, func(index int) bool { return keys[index].Equal(keys[keyIndex]) })
		})
		if slices.Contains(presences, !presences[0]) {
			return false
		}
		isAnyAbsent = isAnyAbsent || !presences[0]
	}
	isOtherColumn := func(input *expression.Node) bool {
		return !slices.ContainsFunc(keyIndexes, func(index int) bool { return keys[index].Equal(input) })
	}
	return !isAnyAbsent || !slices.ContainsFunc(keyIndexes, func(index int) bool {
		return slices.ContainsFunc(keys[index].ListInputs(), isOtherColumn) || !isEqualForNullKeys && !s.isNullForNullInputs(keys[index])
	})
}

// isNullForNullInputs is true for a key with a placeholder, because the real run decides.
func (b *binder) isNullForNullInputs(key *expression.Node) bool {
	if key.HasPlaceholder() || key.IsLocal() {
		return key.HasPlaceholder()
	}
	result, err := expression.EvaluateConstantContext(b.ctx, key.ReplaceInputs(func(input *expression.Node) *expression.Node { return expression.NewNull(input.Type) }))
	return err == nil && !result.Valid
}

// readsOtherKeys reports whether transformed may read other keys among transformedKeys than node does among keys.
// That matters only if canDiffer holds for those keys.
func readsOtherKeys(node *expression.Node, keys []*expression.Node, transformed *expression.Node, transformedKeys []*expression.Node, canDiffer func(keyIndexes []int) bool) bool {
	indexes, _ := listReadKeys(node, keys)
	otherIndexes, isGrouped := listReadKeys(transformed, transformedKeys)
	return isGrouped && !slices.Equal(indexes, otherIndexes) && canDiffer(slices.Concat(indexes, otherIndexes)) ||
		slices.ContainsFunc(otherIndexes, func(index int) bool { return hasMergedKey(index, keys, transformedKeys, canDiffer) })
}

// hasMergedKey reports whether another of keys equals the one at keyIndex only among transformedKeys, and canDiffer holds for both.
func hasMergedKey(keyIndex int, keys, transformedKeys []*expression.Node, canDiffer func(keyIndexes []int) bool) bool {
	for index, transformed := range transformedKeys {
		if transformed.Equal(transformedKeys[keyIndex]) && !keys[index].Equal(keys[keyIndex]) && canDiffer([]int{keyIndex, index}) {
			return true
		}
	}
	return false
}

// checkSubqueryKeys refuses node if it reads a key that contains both a subquery and another key, and canDiffer holds for them.
// PostgreSQL plans each occurrence of a subquery separately, so there node reads the other key.
func (s *selection) checkSubqueryKeys(node *expression.Node, keys []*expression.Node, canDiffer func(keyIndexes []int) bool) {
	indexes, _ := listReadKeys(node, keys)
	for _, index := range indexes {
		containsOtherKey := slices.ContainsFunc(keys[index].Operands, func(operand *expression.Node) bool {
			operandIndexes, _ := listReadKeys(operand, keys)
			return len(operandIndexes) > 0 && canDiffer(append(operandIndexes, index))
		})
		if item := s.grouping.writtenKeys[index].item; containsOtherKey && containsSubquery(item) {
			s.Fail(item.Location.WrapError(newUnsupportedError(
				"repeating %s, a key of grouping sets that contains a subquery and another key, is not supported: select it in a subquery, and group by that column", item)))
		}
	}
}

func containsSubquery(node *syntax.Node) bool {
	return node.Kind == syntax.Subquery || slices.ContainsFunc(node.Operands, containsSubquery)
}
