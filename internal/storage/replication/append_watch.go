package replication

import (
	"context"
	"time"

	"github.com/shardstat/shardstat/internal/base/clock"
	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/rpc"
)

// minWatchedTransferTime spares small appends the watch, since their own timeout is hardly longer.
const minWatchedTransferTime = 100 * time.Millisecond

// logWriteTimeProcedure returns for how long the running write to the log of an extent has waited for the disk.
var logWriteTimeProcedure = rpc.Procedure[snapshot.ExtentID, time.Duration]{Method: 71}

// waitForSlowLogWrite returns an error once peer has been writing to the log of extent for timeout, or ctx has ended.
// The timeout of an append allows for a slow link, which says nothing about a replica that has all the bytes.
func (n *Node) waitForSlowLogWrite(ctx context.Context, peer rpc.Peer, extent snapshot.ExtentID, timeout time.Duration) error {
	for delay := minWatchedTransferTime; clock.Sleep(ctx, delay) == nil; {
		writeTime, err := logWriteTimeProcedure.Call(ctx, n.config.Transport, peer, &extent)
		switch {
		case err != nil:
			delay = timeout // The pings of the append decide whether peer is reachable.
		case *writeTime >= timeout:
			return errcode.New(errcode.Timeout, "the disk has not finished the write after %s", *writeTime)
		default:
			delay = timeout - *writeTime
		}
	}
	return ctx.Err()
}
