package collective

import (
	"time"

	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/rpc"
)

// role is what a request asks of its recipient.
type role uint8

const (
	// roleLeaf runs the operation on the request's one task.
	roleLeaf role = iota
	// roleAggregator merges the results of a subtree.
	roleAggregator
	// roleColumn combines the verifiers of one grid column.
	roleColumn
	// roleVerifier finalizes one piece of a column, from one relay per row.
	roleVerifier
	// roleRelay merges a row's results once, and returns one piece of them.
	roleRelay
)

// queryID names a query by its root's run and a counter.
type queryID struct {
	rootNonce uint32
	number    uint64
}

// envelope is the part of a request that every node of a round passes on.
type envelope struct {
	query queryID
	// finishedBelow states that the root's queries with smaller numbers have ended.
	finishedBelow uint64
	// directory is the digest of the root's Directory.
	directory uint32
	// timeout is the time that the recipient has left to reply; 0 is unlimited.
	timeout time.Duration
	// avoided lists the workers that take no role that another can take.
	avoided []snapshot.WorkerID
	// concurrency is the number of queries that the root is running.
	concurrency int
	// isNarrow selects the tree with four levels.
	isNarrow bool
	// column and pieceCount locate the request in an exchange, if pieceCount > 0.
	column, pieceCount int
	operation          []byte
}

type request struct {
	envelope
	role role
	// isLocal marks a node's call to itself, which moves no bytes.
	isLocal bool
	// index is an aggregator's level, or a verifier's or relay's piece.
	index int
	tasks []task
	// sender has the Directory. Leaves need none.
	sender rpc.Peer
}

type reply struct {
	coverage coverage
	// missing lists the extents for which no copy answered. The reply then has no partial.
	missing []snapshot.ExtentID
	stats   Stats
	partial []byte
}

// encode omits what a leaf does not need.
func (r *request) encode() []byte {
	writer := &wire.Writer{Buffer: make([]byte, 0, 64+len(r.operation)+24*len(r.tasks))}
	writer.PutUint(uint64(r.role))
	writer.PutBool(r.isLocal)
	writer.PutUint(uint64(r.query.rootNonce))
	writer.PutUint(r.query.number)
	writer.PutUint(r.query.number - r.finishedBelow)
	writer.PutBytes(r.operation)
	if r.role != roleLeaf {
		writer.PutString(r.sender.Name)
		writer.PutString(r.sender.Address)
		writer.PutUint(uint64(r.directory))
		writer.PutUint(uint64(r.timeout))
		wire.PutList(writer, r.avoided)
		writer.PutCount(r.concurrency)
		writer.PutBool(r.isNarrow)
		writer.PutCount(r.column)
		writer.PutCount(r.pieceCount)
		writer.PutCount(r.index)
	}
	writeTasks(writer, r.tasks, r.role)
	return writer.Buffer
}

func decodeRequest(encoded []byte) (*request, error) {
	reader := wire.NewReader(encoded)
	r := &request{role: role(reader.ReadUint()), isLocal: reader.ReadBool()}
	r.query = queryID{rootNonce: uint32(reader.ReadUint()), number: reader.ReadUint()}
	r.finishedBelow = r.query.number - reader.ReadUint()
	r.operation = reader.ReadBytes()
	if r.role != roleLeaf {
		r.sender = rpc.Peer{Name: reader.ReadString(), Address: reader.ReadString()}
		r.directory = uint32(reader.ReadUint())
		r.timeout = time.Duration(reader.ReadUint())
		r.avoided = wire.ReadList[snapshot.WorkerID](reader)
		r.concurrency, r.isNarrow = int(reader.ReadUint()), reader.ReadBool()
		r.column, r.pieceCount, r.index = int(reader.ReadUint()), int(reader.ReadUint()), int(reader.ReadUint())
	}
	r.tasks = readTasks(reader, r.role)
	return r, reader.Finish()
}

func (r *reply) encode() []byte {
	writer := &wire.Writer{Buffer: make([]byte, 0, 48+len(r.partial))}
	writer.PutUint(r.coverage.recordCount)
	writer.PutUint(uint64(r.coverage.digest))
	wire.PutList(writer, r.missing)
	writer.PutUint(r.stats.Bytes)
	writer.PutUint(r.stats.MaxNodeBytes)
	writer.PutUint(r.stats.HedgeCount)
	wire.PutList(writer, r.stats.Suspects)
	wire.PutList(writer, r.stats.FailedWorkers)
	writer.PutBool(r.stats.HasTimedOut)
	writer.PutUint(uint64(r.stats.SlowestWorker))
	writer.PutUint(uint64(r.stats.SlowestDuration / time.Microsecond))
	writer.PutBytes(r.partial)
	return writer.Buffer
}

func decodeReply(encoded []byte) (*reply, error) {
	reader := wire.NewReader(encoded)
	r := &reply{
		coverage: coverage{recordCount: reader.ReadUint(), digest: uint32(reader.ReadUint())},
		missing:  wire.ReadList[snapshot.ExtentID](reader),
		stats: Stats{
			Bytes:           reader.ReadUint(),
			MaxNodeBytes:    reader.ReadUint(),
			HedgeCount:      reader.ReadUint(),
			Suspects:        wire.ReadList[snapshot.WorkerID](reader),
			FailedWorkers:   wire.ReadList[snapshot.WorkerID](reader),
			HasTimedOut:     reader.ReadBool(),
			SlowestWorker:   snapshot.WorkerID(reader.ReadUint()),
			SlowestDuration: time.Duration(reader.ReadUint()) * time.Microsecond,
		},
		partial: reader.ReadBytes(),
	}
	return r, reader.Finish()
}
