package consensus

import (
	"context"

	"github.com/shardstat/shardstat/internal/errcode"
	"github.com/shardstat/shardstat/internal/kv"
	"github.com/shardstat/shardstat/internal/rpc"
)

var errNotImplemented = errcode.New(errcode.Unsupported, "consensus is not implemented yet")

// Node is one member. Its methods are safe for concurrent use.
type Node struct{}

// Open starts a member, whatever its directory holds. It does not wait for other members.
func Open(Config) (*Node, error) { return nil, errNotImplemented }

// Register adds the member's handlers to mux.
func (n *Node) Register(*rpc.Mux) {}

// Propose commits command, and returns the result of StateMachine.Apply on this
// member. It applies command at most once. After errcode.CatalogUnavailable or
// the end of ctx, command may have been applied, or may be applied later.
func (n *Node) Propose(ctx context.Context, command []byte) (any, error) {
	return nil, errNotImplemented
}

// WaitForBarrier returns once this member has applied every command that was
// committed before the call, so that a View after it is linearizable.
func (n *Node) WaitForBarrier(ctx context.Context) error { return errNotImplemented }

// View calls read with this member's applied state, while no StateMachine method
// runs. It fails with errcode.CatalogUnavailable on an Empty or a Recovering member.
func (n *Node) View(read func(state kv.Reader)) error { return errNotImplemented }

// GetStatus returns the member's status. It is cheap, and may be called from anywhere.
func (n *Node) GetStatus() Status { return Status{} }

// Close stops the member.
func (n *Node) Close() error { return nil }

// Initialize creates a cluster, and returns once it has committed an entry. Every
// member must be running. It fails with errcode.Conflict if any member has state.
func Initialize(ctx context.Context, transport rpc.Transport, members []rpc.Peer) error {
	return errNotImplemented
}

// Recover restarts a cluster that has lost its quorum from the freshest log among
// the running members, which must be a majority; Empty members count. Commands
// that only the other members held are lost. It returns the member whose log it chose.
func Recover(ctx context.Context, transport rpc.Transport, members []rpc.Peer) (rpc.Peer, error) {
	return rpc.Peer{}, errNotImplemented
}
