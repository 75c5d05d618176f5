package rowfilter

import (
	"context"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/base/cpu"
	"github.com/shardstat/shardstat/internal/query/scan/bufferpool"
)

// interruptibleMatcher can take long for one page: it tests texts, or has any number of operands. It keeps no context, because a filter may outlive one.
type interruptibleMatcher interface {
	// matchInterruptibly is MatchBlocks that yields. After an error, which is that of ctx, masks is arbitrary.
	matchInterruptibly(ctx context.Context, firstBlock int, masks []bitpack.Mask) error
}

// MatchBlocksContext is matcher.MatchBlocks that ends soon after ctx. After an error, masks is arbitrary.
func MatchBlocksContext(ctx context.Context, matcher Matcher, firstBlock int, masks []bitpack.Mask) error {
	if interruptible, isInterruptible := matcher.(interruptibleMatcher); isInterruptible {
		return interruptible.matchInterruptibly(ctx, firstBlock, masks)
	}
	matcher.MatchBlocks(firstBlock, masks)
	return nil
}

// matchOperand yields before an operand that reads texts.
func matchOperand(ctx context.Context, operand Matcher, cost CostClass, firstBlock int, masks []bitpack.Mask) error {
	if cost >= PatternCost {
		if err := cpu.Yield(ctx); err != nil {
			return err
		}
	}
	return MatchBlocksContext(ctx, operand, firstBlock, masks)
}

func (c Conjunction) matchInterruptibly(ctx context.Context, firstBlock int, masks []bitpack.Mask) (err error) {
	for index := 0; index < len(c) && err == nil && !AreEmpty(masks); index++ {
		err = matchOperand(ctx, c[index].Matcher, c[index].Cost, firstBlock, masks)
	}
	return err
}

func (d disjunction) matchInterruptibly(ctx context.Context, firstBlock int, masks []bitpack.Mask) (err error) {
	rejected := append(bufferpool.Get[bitpack.Mask](len(masks)), masks...)
	defer bufferpool.Put(rejected)
	for index := 0; index < len(d) && err == nil && !AreEmpty(rejected); index++ {
		err = matchOperand(ctx, negate(d[index].Matcher), d[index].Cost, firstBlock, rejected)
	}
	removeMasks(masks, rejected)
	return err
}

func (n negation) matchInterruptibly(ctx context.Context, firstBlock int, masks []bitpack.Mask) error {
	matches := append(bufferpool.Get[bitpack.Mask](len(masks)), masks...)
	defer bufferpool.Put(matches)
	err := MatchBlocksContext(ctx, n.Matcher, firstBlock, matches)
	removeMasks(masks, matches)
	return err
}
