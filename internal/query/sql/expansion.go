package sql

import (
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/query/expression"
)

// chargeExpansion returns node, which replaces one reference to a column, or a NULL of its type if the statement has failed.
// The references share node, but each later rewrite copies it for each of them, and EstimateMemory covers only the written text.
func (b *binder) chargeExpansion(node *expression.Node) *expression.Node {
	if len(node.Operands) == 0 {
		return node
	}
	if b.Err == nil {
		b.reserveNodes(countNodes(node, maxWorkCount))
	}
	if b.Err != nil {
		return expression.NewNull(node.Type)
	}
	return node
}

// reserveNodes fails the statement unless its memory and maxWorkCount allow nodeCount more nodes that its text does not have.
func (b *binder) reserveNodes(nodeCount int) {
	if b.expandedCount += nodeCount; b.expandedCount > maxWorkCount {
		b.Fail(newTooComplexError())
		return
	}
	b.Fail(b.expansionMemory.Add(memory.CountElementBytes[expression.Node](nodeCount) + memory.CountElementBytes[*expression.Node](nodeCount)))
}

// openExpansionScope makes closeScope return the memory of the nodes that are reserved until then. It is for a query that is bound repeatedly, and leaves only rows.
func (b *binder) openExpansionScope() (closeScope func()) {
	outer := b.expansionMemory
	b.expansionMemory = memory.NewAllowance(b.ctx)
	return func() {
		b.expansionMemory.Release()
		b.expansionMemory = outer
	}
}

func newTooComplexError() error {
	return newTooLargeError("the statement is too complex: its expressions expand to more than %d nodes or %d levels", maxWorkCount, maxExpressionDepth)
}
