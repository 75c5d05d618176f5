package tcp

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/rpc"
)

func TestOnlyAPanicOfConsensusEndsTheProcess(t *testing.T) {
	pool := newHandlerPool(new(rpc.Mux))
	for method := range rpc.Method(128) {
		pool.mux.Handle(method, func(context.Context, []byte) ([]byte, error) { panic("index out of range") })
		invoke := func() {
			_, err := pool.invokeHandler(&task{ctx: t.Context(), method: method})
			require.Equal(t, errcode.Panicked, errcode.Get(err))
		}
		if getPurpose(method) == Consensus {
			require.Panics(t, invoke, "method %d", method)
		} else {
			require.NotPanics(t, invoke, "method %d", method)
		}
	}
}
