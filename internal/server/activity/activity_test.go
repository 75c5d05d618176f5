package activity

import (
	"bytes"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/clock/clocktest"
	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/query/dispatch"
	"github.com/shardstat/shardstat/internal/rpc"
	"github.com/shardstat/shardstat/internal/rpc/simnet"
	"github.com/shardstat/shardstat/internal/server/auth"
)

func TestTokensReachTheirOwnQueriesOnEveryCoordinator(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		network, members := simnet.New(1), []rpc.Peer{{Name: "c0"}, {Name: "c1"}, {Name: "c2"}}
		defer network.Close()
		var log bytes.Buffer
		var registries []*Registry
		for _, member := range members {
			mux := new(rpc.Mux)
			config := Config{Self: member.Name, ListMembers: func() []rpc.Peer { return members }, Transport: network.Listen(member.Name, mux), Logger: slog.New(slog.NewTextHandler(&log, nil))}
			registries = append(registries, NewRegistry(config, mux))
		}
		owner := Caller{User: auth.User{ID: [32]byte{1}, Name: "billing"}, Role: auth.Read}
		sameName, admin := Caller{User: auth.User{ID: [32]byte{2}, Name: "billing"}, Role: auth.Write}, Caller{Role: auth.Admin}
		ctx, entry := registries[1].Start(t.Context(), owner.User, "SELECT '"+strings.Repeat("€", maxSQLBytes))
		entry.SetState(dispatch.Queued)
		network.Pause("c2")

		queries, unreachable := registries[0].ListQueries(t.Context(), sameName)
		require.Empty(t, queries)
		require.Equal(t, []string{"c2"}, unreachable)
		for _, caller := range []Caller{owner, admin} {
			queries, _ = registries[0].ListQueries(t.Context(), caller)
			require.Len(t, queries, 1)
		}
		require.Equal(t, []any{"c1", dispatch.Queued}, []any{queries[0].Coordinator, queries[0].State})
		require.True(t, strings.HasSuffix(queries[0].SQL, "€..."))

		require.Equal(t, errcode.NotFound, errcode.Get(registries[0].CancelQuery(t.Context(), sameName, queries[0].ID)))
		require.NoError(t, ctx.Err())
		require.NoError(t, registries[0].CancelQuery(t.Context(), owner, queries[0].ID))
		require.Equal(t, errcode.Aborted, errcode.Get(entry.Finish(dispatch.Stats{}, ctx.Err())))
		require.Contains(t, log.String(), `msg="slow query" id=`+queries[0].ID+" token=billing")

		log.Reset()
		_, entry = registries[1].Start(t.Context(), owner.User, "SELECT 1")
		time.Sleep(DefaultSlowQueryThreshold / 2)
		require.NoError(t, entry.Finish(dispatch.Stats{}, nil))
		require.Empty(t, log.String())
		require.Empty(t, registries[1].entries)
	})
}
