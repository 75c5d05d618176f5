package collective

import (
	"time"

	"github.com/shardstat/shardstat/internal/base/attachment"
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

// roleBitCount is the width of the role in the first number of a request. The higher bits are the epoch.
const roleBitCount = 3

// flagCount is the number of flags in the second number of a request. The higher bits are the DuplicateMode.
const flagCount = 5

// queryID names a query by its root's run and a counter.
type queryID struct {
	_         struct{} `cbor:",toarray"`
	RootNonce uint32
	Number    uint64
	// The flags are part of the name, because any call of the query may be the one that starts its session on a node.
	IsBackground, IsProfiled, IsDominant bool
}

// envelope is the part of a request that every node of a round passes on.
type envelope struct {
	query    queryID
	finished finishedQueries
	// epoch states that the query's rounds with smaller epochs have ended.
	epoch uint64
	// root is the worker that holds the query's hedgeBudget.
	root snapshot.WorkerID
	// directory is the digest of the root's Directory.
	directory uint32
	// timeout is the time that the recipient has left to reply; 0 is unlimited.
	timeout time.Duration
	// avoided lists the workers that take no role that another can take.
	avoided []snapshot.WorkerID
	// slow lists those of avoided that may still get duplicates. It is empty if duplicateMode is NoDuplicates.
	slow []snapshot.WorkerID
	// concurrency is the number of queries that the root is running.
	concurrency int
	// isHedged states that the request is a hedge, or lies below one.
	isHedged bool
	// duplicateMode is the root's choice for the round.
	duplicateMode DuplicateMode
	// isNarrow selects the tree with four levels.
	isNarrow bool
	// column and pieceCount locate the request in an exchange, if pieceCount > 0.
	column, pieceCount int
	// columnCount is the number of columns in use. It is 0 unless pieceCount > 0.
	columnCount int
	operation   []byte
	// attachments are those that operation names.
	attachments []attachment.Digest
}

type request struct {
	envelope
	role role
	// isLocal marks a node's call to itself, which moves no bytes.
	isLocal bool
	// isDuplicate lets a leaf run only on an idle core.
	isDuplicate bool
	// index is an aggregator's level, or a verifier's or relay's piece.
	index int
	list  taskList
	// listSource has the tasks of a list that is a reference, and those of rows.
	listSource snapshot.WorkerID
	// rows divides the list of a verifier among its relays.
	rows []gridRow
	// sender has the Directory. Leaves need it only for attachments.
	sender rpc.Peer
	// recipient is the Origin.Caller of the calls that the request causes. Leaves report none.
	recipient snapshot.WorkerID
	// senderID and arrivalTime are not encoded.
	senderID    snapshot.WorkerID
	arrivalTime time.Time
}

type reply struct {
	coverage coverage
	// missing is the data of which no copy answered. The reply then has no partial.
	missing missingData
	stats   Stats
	partial []byte
}

// encode omits what a leaf does not need.
func (r *request) encode() []byte {
	writer := &wire.Writer{Buffer: make([]byte, 0, 64+len(r.operation)+24*len(r.list.tasks))}
	writer.PutUint(r.epoch<<roleBitCount | uint64(r.role))
	writer.PutUint(packFlags(r.isLocal, r.query.IsBackground, r.query.IsProfiled, r.query.IsDominant, r.isDuplicate) | uint64(r.duplicateMode)<<flagCount)
	writer.PutUint(uint64(r.query.RootNonce))
	writer.PutUint(r.query.Number)
	r.finished.write(writer, r.query.Number)
	writer.PutBytes(r.operation)
	r.writeAttachments(writer)
	if r.role != roleLeaf {
		writer.PutString(r.sender.Name)
		writer.PutString(r.sender.Address)
		writer.PutUint(uint64(r.recipient))
		writer.PutUint(uint64(r.directory))
		writer.PutUint(uint64(r.timeout))
		wire.PutList(writer, r.avoided)
		if r.duplicateMode != NoDuplicates {
			wire.PutList(writer, r.slow)
		}
		writer.PutCount(r.concurrency)
		writer.PutBool(r.isNarrow)
		writer.PutCount(r.column)
		writer.PutCount(r.pieceCount)
		writer.PutCount(r.index)
		if r.pieceCount > 0 {
			writer.PutCount(r.columnCount)
		}
		writer.PutUint(uint64(r.root))
		writer.PutBool(r.isHedged)
		writer.PutUint(uint64(r.listSource))
		writeRows(writer, r.rows)
	}
	r.list.write(writer, r.role)
	return writer.Buffer
}

// packFlags returns a number whose bit i is flags[i].
func packFlags(flags ...bool) (bits uint64) {
	for index, isSet := range flags {
		if isSet {
			bits |= 1 << index
		}
	}
	return bits
}

func decodeRequest(encoded []byte) (*request, error) {
	reader := wire.NewReader(encoded)
	epochAndRole := reader.ReadUint()
	r := &request{role: role(epochAndRole % (1 << roleBitCount)), envelope: envelope{epoch: epochAndRole >> roleBitCount}}
	flags := reader.ReadUint()
	r.query = queryID{RootNonce: uint32(reader.ReadUint()), Number: reader.ReadUint()}
	r.isLocal, r.query.IsBackground, r.query.IsProfiled, r.query.IsDominant = flags&1 != 0, flags&2 != 0, flags&4 != 0, flags&8 != 0
	r.isDuplicate, r.duplicateMode = flags&16 != 0, DuplicateMode(flags>>flagCount)
	r.finished = readFinishedQueries(reader, r.query.Number)
	r.operation = reader.ReadBytes()
	r.readAttachments(reader)
	if r.role != roleLeaf {
		r.sender = rpc.Peer{Name: reader.ReadString(), Address: reader.ReadString()}
		r.recipient, r.directory = snapshot.WorkerID(reader.ReadUint()), uint32(reader.ReadUint())
		r.timeout = time.Duration(reader.ReadUint())
		r.avoided = wire.ReadList[snapshot.WorkerID](reader)
		if r.duplicateMode != NoDuplicates {
			r.slow = wire.ReadList[snapshot.WorkerID](reader)
		}
		r.concurrency, r.isNarrow = int(reader.ReadUint()), reader.ReadBool()
		r.column, r.pieceCount, r.index = int(reader.ReadUint()), int(reader.ReadUint()), int(reader.ReadUint())
		if r.pieceCount > 0 {
			r.columnCount = int(reader.ReadUint())
		}
		r.root, r.isHedged = snapshot.WorkerID(reader.ReadUint()), reader.ReadBool()
		r.listSource, r.rows = snapshot.WorkerID(reader.ReadUint()), readRows(reader)
	}
	r.list = readTaskList(reader, r.role)
	return r, reader.Finish()
}

func (r *reply) encode() []byte {
	writer := &wire.Writer{Buffer: make([]byte, 0, 48+len(r.partial))}
	writer.PutUint(r.coverage.recordCount)
	writer.PutUint(uint64(r.coverage.digest))
	wire.PutList(writer, r.missing.extents)
	wire.PutList(writer, r.missing.lists)
	writer.PutUint(r.stats.Bytes)
	writer.PutBool(r.stats.HasLostReports)
	wire.PutList(writer, r.stats.CancelingWorkers)
	writer.PutUint(r.stats.MaxNodeBytes)
	writer.PutUint(r.stats.DiskBytes)
	writer.PutUint(r.stats.HedgeCount)
	writer.PutUint(r.stats.DuplicateCount)
	wire.PutList(writer, r.stats.lateWorkers)
	wire.PutList(writer, r.stats.OvertakenWorkers)
	wire.PutList(writer, r.stats.Suspects)
	wire.PutList(writer, r.stats.FailedWorkers)
	wire.PutList(writer, r.stats.SilentWorkers)
	writer.PutUint(uint64(r.stats.SlowestWorker))
	writer.PutUint(uint64(r.stats.SlowestDuration / time.Microsecond))
	writer.PutUint(uint64(r.stats.ServiceTime / time.Millisecond))
	writer.PutBytes(r.partial)
	writer.PutUint(packFlags(r.stats.HasTimedOut, r.stats.hasBlockedLink))
	if r.stats.Profile != nil {
		r.stats.Profile.write(writer)
	}
	return writer.Buffer
}

func decodeReply(encoded []byte) (*reply, error) {
	reader := wire.NewReader(encoded)
	r := &reply{
		coverage: coverage{recordCount: reader.ReadUint(), digest: uint32(reader.ReadUint())},
		missing:  missingData{wire.ReadList[snapshot.ExtentID](reader), wire.ReadList[listID](reader)},
		stats: Stats{
			Bytes:            reader.ReadUint(),
			HasLostReports:   reader.ReadBool(),
			CancelingWorkers: wire.ReadList[snapshot.WorkerID](reader),
			MaxNodeBytes:     reader.ReadUint(),
			DiskBytes:        reader.ReadUint(),
			HedgeCount:       reader.ReadUint(),
			DuplicateCount:   reader.ReadUint(),
			lateWorkers:      wire.ReadList[snapshot.WorkerID](reader),
			OvertakenWorkers: wire.ReadList[snapshot.WorkerID](reader),
			Suspects:         wire.ReadList[snapshot.WorkerID](reader),
			FailedWorkers:    wire.ReadList[snapshot.WorkerID](reader),
			SilentWorkers:    wire.ReadList[snapshot.WorkerID](reader),
			SlowestWorker:    snapshot.WorkerID(reader.ReadUint()),
			SlowestDuration:  time.Duration(reader.ReadUint()) * time.Microsecond,
			ServiceTime:      time.Duration(reader.ReadUint()) * time.Millisecond,
		},
		partial: reader.ReadBytes(),
	}
	flags := reader.ReadUint()
	r.stats.HasTimedOut, r.stats.hasBlockedLink = flags&1 != 0, flags&2 != 0
	if reader.HasMore() {
		r.stats.Profile = readProfile(reader)
	}
	return r, reader.Finish()
}
