package operation

import (
	"sync/atomic"

	"github.com/shardstat/shardstat/internal/base/wire"
)

// maxCachedScopeBytes bounds the encoded size of a cached scope, whose memory no reservation covers.
const maxCachedScopeBytes = 4 << 10

// scopeCache holds the scope that was decoded last. Each round on
// day files would otherwise decode the same scope again. The zero scopeCache is empty.
type scopeCache struct {
	last atomic.Pointer[cachedScope]
}

type cachedScope struct {
	encoded string
	scope   Scope
}

// decodeScope returns a scope that concurrent callers may share, and so must not modify.
func (c *scopeCache) decodeScope(encoded []byte) (*Scope, error) {
	if last := c.last.Load(); last != nil && last.encoded == string(encoded) {
		return &last.scope, nil
	}
	decoded := new(cachedScope)
	if err := wire.UnmarshalStrictly(encoded, &decoded.scope); err != nil {
		return nil, err
	}
	if len(encoded) <= maxCachedScopeBytes {
		decoded.encoded = string(encoded)
		c.last.Store(decoded)
	}
	return &decoded.scope, nil
}
