package expression

import (
	"net/netip"
	"unsafe"

	"github.com/shardstat/shardstat/internal/model/value"
)

// keyArena holds the short keys that one call site computes. They share chunks, because allocating
// each would cost more than computing it. No byte is written twice, so a key stays valid.
type keyArena struct {
	chunk     []byte
	usedBytes int
}

func (a *keyArena) newInet(prefix netip.Prefix) Datum {
	// The chunks start small, for a call that is evaluated once.
	const maxChunkBytes = 4 << 10
	if len(a.chunk)-a.usedBytes < value.MaxInetKeyBytes {
		a.chunk, a.usedBytes = make([]byte, min(max(4*len(a.chunk), value.MaxInetKeyBytes), maxChunkBytes)), 0
	}
	key := value.AppendInetKey(a.chunk[a.usedBytes:a.usedBytes], prefix)
	a.usedBytes += len(key)
	return newText(unsafe.String(unsafe.SliceData(key), len(key)))
}
