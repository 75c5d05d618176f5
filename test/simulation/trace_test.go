package simulation

import (
	"encoding/binary"
	"flag"
	"fmt"
	"log/slog"
	"os"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/shardstat/shardstat/internal/rpc/simnet"
)

var traceLevel = flag.Int("trace", 0, "1 prints faults, client results and node logs; 2 also prints every message")

// trace digests every message, fault and client result of a run, in order and with its virtual time.
type trace struct {
	start time.Time

	mu     sync.Mutex
	digest uint64
}

func (t *trace) record(format string, arguments ...any) {
	t.mu.Lock()
	defer t.mu.Unlock()
	line := fmt.Sprintf(format, arguments...)
	t.digest = xxh3.HashStringSeed(line, t.digest+uint64(time.Since(t.start)))
	if *traceLevel >= 1 {
		fmt.Printf("%12.6f %s\n", time.Since(t.start).Seconds(), line)
	}
}

// recordMessage leaves out the payload, whose request IDs are unseeded, and records its length.
func (t *trace) recordMessage(message simnet.Message) {
	if *traceLevel >= 2 {
		fmt.Printf("%12.6f   %s -> %s method=%d reply=%t bytes=%d\n",
			time.Since(t.start).Seconds(), message.From, message.To, message.Method, message.IsReply, len(message.Payload))
	}
	var buffer [64]byte
	encoded := append(append(append(buffer[:0], message.From...), message.To...), byte(message.Method))
	encoded = binary.AppendUvarint(encoded, uint64(len(message.Payload)))
	t.mu.Lock()
	defer t.mu.Unlock()
	t.digest = xxh3.HashSeed(encoded, t.digest+uint64(time.Since(t.start)))
}

func (t *trace) getDigest() uint64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.digest
}

func (t *trace) newLogger(name string) *slog.Logger {
	if *traceLevel == 0 {
		return slog.New(slog.DiscardHandler)
	}
	formatTime := func(_ []string, attribute slog.Attr) slog.Attr {
		if attribute.Key == slog.TimeKey {
			return slog.String("time", fmt.Sprintf("%.6f", time.Since(t.start).Seconds()))
		}
		return attribute
	}
	return slog.New(slog.NewTextHandler(os.Stdout, &slog.HandlerOptions{ReplaceAttr: formatTime})).With("node", name)
}
