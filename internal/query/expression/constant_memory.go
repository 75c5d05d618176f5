package expression

import (
	"cmp"
	"context"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/model/value"
)

const (
	// maxConstantBytes bounds the constants of one Builder, also if its context has no reservation.
	maxConstantBytes = 256 << 20
	// shortConstantBytes is the size of a key that the memory estimate of a statement's text includes.
	shortConstantBytes = 64
)

func (b *Builder) getContext() context.Context { return cmp.Or(b.Context, context.Background()) }

// ReserveConstant accounts for one copy of a key of byteCount bytes. It reports whether the Builder is still free of errors.
func (b *Builder) ReserveConstant(byteCount int) bool {
	if b.Err != nil || byteCount <= shortConstantBytes {
		return b.Err == nil
	}
	if b.constantMemory == nil {
		b.constantMemory = memory.NewAllowance(b.getContext())
	}
	if b.constantBytes += int64(byteCount); b.constantBytes > maxConstantBytes {
		b.Fail(errcode.New(errcode.TooLarge, "the constants of the statement have more than %d bytes", maxConstantBytes))
	} else {
		b.Fail(b.constantMemory.Cover(b.constantBytes))
	}
	return b.Err == nil
}

// ReleaseConstants returns the memory of ReserveConstant before its reservation is released.
func (b *Builder) ReleaseConstants() {
	if b.constantBytes = 0; b.constantMemory != nil {
		b.constantMemory.Release()
	}
}

// NewArrayConstant reserves the array before it builds it, because many elements may share one long text.
func (b *Builder) NewArrayConstant(arrayType value.Type, elements []value.Value) *Node {
	if !b.ReserveConstant(value.CountArrayKeyBytes(elements, maxConstantBytes)) {
		return NewNull(arrayType)
	}
	return NewConstant(arrayType, value.New(value.NewArrayKey(elements)))
}
