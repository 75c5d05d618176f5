package consensus

import (
	"bytes"
	"context"

	"github.com/shardstat/shardstat/internal/catalog/kv"
)

// Export is the immutable state right after one command. Unlike a transfer, it does not extend the retention of entries.
type Export struct {
	node *Node
	// The remaining fields are guarded by Node.mu. state is nil unless the export is open.
	storage    *storage
	checkpoint *checkpoint
	state      kv.Reader
	isClosed   bool
}

// ProposeAndExport is Propose, and also returns the state that command leaves. inspect runs at that point, like the argument of View.
// The caller must close the Export.
func (n *Node) ProposeAndExport(ctx context.Context, command []byte, inspect func(state kv.Reader)) (any, *Export, error) {
	export := &Export{node: n}
	var openErr error
	result, err := n.submitProposal(ctx, &proposal{command: command, onApplied: func(s *storage) {
		if !export.isClosed {
			inspect(s.state)
			openErr = export.openLocked(s)
		}
	}})
	if err == nil && openErr != nil {
		err = n.newUnavailableError(openErr.Error())
	}
	if err != nil {
		export.Close()
		return nil, nil, err
	}
	return result, export, nil
}

// openLocked may get the checkpoint that is being committed. The overlays include its changes, so the contents are the same.
func (e *Export) openLocked(s *storage) (err error) {
	if e.checkpoint, err = s.log.slot.openCheckpoint(s.store); err != nil {
		return err
	}
	e.node.config.StateMachine.Flush(s.state)
	e.storage, e.state, s.exports[e] = s, s.state.CopyOnto(e.checkpoint), struct{}{}
	return nil
}

// ReadPairs returns the next pairs from startKey on, and none at the end of the state.
func (e *Export) ReadPairs(startKey []byte) (pairs []kv.Pair, err error) {
	e.node.withLock(func() {
		if e.state == nil {
			err = e.node.newUnavailableError("its directory was closed during the export")
		} else if pairs, err = readPairs(e.state, startKey); err != nil {
			err = e.node.newUnavailableError(err.Error())
		}
	})
	return pairs, err
}

// Close releases the state.
func (e *Export) Close() { e.node.withLock(e.closeLocked) }

func (e *Export) closeLocked() {
	if e.state != nil {
		e.checkpoint.Close()
		delete(e.storage.exports, e)
	}
	e.state, e.isClosed = nil, true
}

// readPairs returns about chunkBytes of state.
func readPairs(state kv.Reader, startKey []byte) (pairs []kv.Pair, err error) {
	size := 0
	err = kv.CatchReadFailure(func() {
		for key, value := range state.Scan(startKey, nil) {
			pairs = append(pairs, kv.Pair{Key: bytes.Clone(key), Value: bytes.Clone(value)})
			if size += len(key) + len(value); size >= chunkBytes {
				break
			}
		}
	})
	return pairs, err
}
