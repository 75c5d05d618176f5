package snapshot

import "github.com/shardstat/shardstat/internal/rpc"

// WorkerID is a worker's index in the Roster. The catalog assigns IDs densely
// from 0, and a worker that restarts under the same name keeps its ID.
type WorkerID uint32

// Roster lists the workers. It is immutable, and advisory: a stale roster
// costs time, never a correct answer.
type Roster struct {
	// Version increases with every change.
	Version uint64
	Workers []Worker
}

// Worker is one entry of a Roster.
type Worker struct {
	Peer rpc.Peer
	Zone string
	// Down is set while the worker misses its heartbeats, and after its removal.
	Down bool
}
