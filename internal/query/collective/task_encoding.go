package collective

import (
	"encoding/binary"
	"slices"

	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/model/snapshot"
)

// A query sends all its parts through the root's link, so a part takes about 6 bytes:
//
//	varint((extent - previous extent) << partFlagBits | flags) | token, if it changes | batch count, or piece and spans | record count | replicas
//
// Replicas are differences from the task's worker, or the distance to an earlier part that has them. A leaf gets neither them nor
// the record count, so it can only report the records that it really found.
//
// The extents of a list have few tokens. A token is the index of an earlier one, or the next index and its 8 bytes.
const (
	// flagPrefix states that the part is the first batches of its extent, in piece 0.
	flagPrefix = 1 << iota
	// flagSameReplicas states that the part has the replicas of the task's previous part.
	flagSameReplicas
	// flagOtherToken states that the part's token differs from that of the previous part of the list.
	flagOtherToken
	partFlagBits = iota
)

const tokenBytes = 8

// maxEncodedReplicas bounds what a malformed request can allocate. A repair or a move adds only a few copies to an extent.
const maxEncodedReplicas = 255

// tokenTable has the tokens that a list has used so far. Its writer and its reader each keep one.
type tokenTable struct {
	tokens  []snapshot.Token
	current snapshot.Token
}

func (t *tokenTable) writeToken(writer *wire.Writer, token snapshot.Token) {
	t.current = token
	if index := slices.Index(t.tokens, token); index >= 0 {
		writer.PutCount(index)
		return
	}
	writer.PutCount(len(t.tokens))
	t.tokens, writer.Buffer = append(t.tokens, token), binary.LittleEndian.AppendUint64(writer.Buffer, uint64(token))
}

func (t *tokenTable) readToken(reader *wire.Reader) {
	if index := reader.ReadUint(); index < uint64(len(t.tokens)) {
		t.current = t.tokens[index]
		return
	}
	var encoded [tokenBytes]byte
	copy(encoded[:], reader.ReadFixed(tokenBytes))
	t.current = snapshot.Token(binary.LittleEndian.Uint64(encoded[:]))
	t.tokens = append(t.tokens, t.current)
}

// write encodes a reference as an empty list of tasks, followed by its summary.
func (l taskList) write(writer *wire.Writer, recipient role) {
	if writeTasks(writer, l.tasks, recipient); l.tasks == nil {
		writer.PutUint(uint64(l.id))
		writer.PutUint(l.coverage.recordCount)
		writer.PutUint(uint64(l.coverage.digest))
		writer.PutUint(uint64(l.taskCount))
	}
}

func readTaskList(reader *wire.Reader, recipient role) taskList {
	if tasks := readTasks(reader, recipient); len(tasks) > 0 {
		return newTaskList(tasks)
	}
	return taskList{
		id:        listID(reader.ReadUint()),
		coverage:  coverage{recordCount: reader.ReadUint(), digest: uint32(reader.ReadUint())},
		taskCount: int(reader.ReadUint()),
	}
}

func writeRows(writer *wire.Writer, rows []gridRow) {
	writer.PutCount(len(rows))
	for _, row := range rows {
		wire.PutList(writer, row.workers)
		row.list.write(writer, roleRelay)
	}
}

func readRows(reader *wire.Reader) []gridRow {
	rows := make([]gridRow, reader.ReadCount())
	for index := range rows {
		rows[index] = gridRow{workers: wire.ReadList[snapshot.WorkerID](reader), list: readTaskList(reader, roleRelay)}
	}
	return rows
}

func writeTasks(writer *wire.Writer, tasks []task, recipient role) {
	writer.PutCount(len(tasks))
	var tokens tokenTable
	for _, task := range tasks {
		writer.PutUint(uint64(task.worker))
		writer.PutCount(len(task.parts))
		for index := range task.parts {
			task.parts[index].write(writer, &tokens, task.parts[:index], task.worker, recipient)
		}
	}
}

func readTasks(reader *wire.Reader, recipient role) []task {
	tasks := make([]task, reader.ReadCount())
	var tokens tokenTable
	for index := range tasks {
		worker := snapshot.WorkerID(reader.ReadUint())
		parts := make([]Part, reader.ReadCount())
		for index := range parts {
			parts[index].read(reader, &tokens, parts[:index], worker, recipient)
		}
		tasks[index] = newTask(worker, parts)
	}
	return tasks
}

// getLastPart returns the zero Part if parts is empty.
func getLastPart(parts []Part) *Part {
	if len(parts) == 0 {
		return new(Part)
	}
	return &parts[len(parts)-1]
}

func (p *Part) write(writer *wire.Writer, tokens *tokenTable, earlier []Part, worker snapshot.WorkerID, recipient role) {
	previous := getLastPart(earlier)
	header := int64(p.Extent-previous.Extent) << partFlagBits
	if len(p.Spans) == 1 && p.Spans[0].Start == 0 && p.Piece == 0 {
		header |= flagPrefix
	}
	if slices.Equal(p.Replicas, previous.Replicas) {
		header |= flagSameReplicas
	}
	if p.Token != tokens.current {
		header |= flagOtherToken
	}
	if writer.PutInt(header); header&flagOtherToken != 0 {
		tokens.writeToken(writer, p.Token)
	}
	if header&flagPrefix != 0 {
		writer.PutUint(uint64(p.Spans[0].End))
	} else {
		writer.PutUint(uint64(p.Piece))
		snapshot.PutSpans(writer, p.Spans)
	}
	if recipient == roleLeaf {
		return
	}
	writer.PutUint(p.RecordCount)
	if header&flagSameReplicas != 0 {
		return
	}
	// A worker reads the days of its copysets in turn.
	for distance := 2; distance <= min(len(earlier), snapshot.MaxReplicaCount); distance++ {
		if slices.Equal(p.Replicas, earlier[len(earlier)-distance].Replicas) {
			writer.PutInt(int64(-distance))
			return
		}
	}
	writer.PutInt(int64(len(p.Replicas)))
	for _, replica := range p.Replicas {
		writer.PutInt(int64(replica) - int64(worker))
	}
}

func (p *Part) read(reader *wire.Reader, tokens *tokenTable, earlier []Part, worker snapshot.WorkerID, recipient role) {
	previous, header := getLastPart(earlier), reader.ReadInt()
	if header&flagOtherToken != 0 {
		tokens.readToken(reader)
	}
	p.Extent, p.Token = previous.Extent+snapshot.ExtentID(header>>partFlagBits), tokens.current
	if header&flagPrefix != 0 {
		p.Spans = []snapshot.Span{{End: snapshot.Sequence(reader.ReadUint())}}
	} else {
		p.Piece, p.Spans = Piece(reader.ReadUint()), snapshot.ReadSpans(reader)
	}
	if recipient == roleLeaf {
		return
	}
	p.RecordCount, p.Replicas = reader.ReadUint(), previous.Replicas
	if header&flagSameReplicas != 0 {
		return
	}
	switch count := reader.ReadInt(); {
	case count < -int64(len(earlier)) || count > maxEncodedReplicas:
		reader.Fail()
	case count < 0:
		p.Replicas = earlier[len(earlier)+int(count)].Replicas
	default:
		p.Replicas = make([]snapshot.WorkerID, count)
		for index := range p.Replicas {
			p.Replicas[index] = snapshot.WorkerID(int64(worker) + reader.ReadInt())
		}
	}
}
