package collective

import (
	"slices"

	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/model/snapshot"
)

// A query sends all its parts through the root's link, so a part takes about 6 bytes:
//
//	varint((extent - previous extent) << partFlagBits | flags) | batch count, or spans | record count | replicas
//
// Replicas are differences from the task's worker. A leaf gets neither them nor
// the record count, so it can only report the records that it really found.
const (
	// flagPrefix states that the part is the first batches of its extent.
	flagPrefix = 1 << iota
	// flagSameReplicas states that the part has the replicas of the task's previous part.
	flagSameReplicas
	partFlagBits = iota
)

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
	for _, task := range tasks {
		writer.PutUint(uint64(task.worker))
		writer.PutCount(len(task.parts))
		previous := new(Part)
		for index := range task.parts {
			task.parts[index].write(writer, previous, task.worker, recipient)
			previous = &task.parts[index]
		}
	}
}

func readTasks(reader *wire.Reader, recipient role) []task {
	tasks := make([]task, reader.ReadCount())
	for index := range tasks {
		worker := snapshot.WorkerID(reader.ReadUint())
		parts, previous := make([]Part, reader.ReadCount()), new(Part)
		for index := range parts {
			parts[index].read(reader, previous, worker, recipient)
			previous = &parts[index]
		}
		tasks[index] = newTask(worker, parts)
	}
	return tasks
}

func (p *Part) write(writer *wire.Writer, previous *Part, worker snapshot.WorkerID, recipient role) {
	header := int64(p.Extent-previous.Extent) << partFlagBits
	if len(p.Spans) == 1 && p.Spans[0].Start == 0 {
		header |= flagPrefix
	}
	if slices.Equal(p.Replicas, previous.Replicas) {
		header |= flagSameReplicas
	}
	writer.PutInt(header)
	if header&flagPrefix != 0 {
		writer.PutUint(uint64(p.Spans[0].End))
	} else {
		snapshot.PutSpans(writer, p.Spans)
	}
	if recipient == roleLeaf {
		return
	}
	writer.PutUint(p.RecordCount)
	if header&flagSameReplicas == 0 {
		writer.PutCount(len(p.Replicas))
		for _, replica := range p.Replicas {
			writer.PutInt(int64(replica) - int64(worker))
		}
	}
}

func (p *Part) read(reader *wire.Reader, previous *Part, worker snapshot.WorkerID, recipient role) {
	header := reader.ReadInt()
	p.Extent = previous.Extent + snapshot.ExtentID(header>>partFlagBits)
	if header&flagPrefix != 0 {
		p.Spans = []snapshot.Span{{End: snapshot.Sequence(reader.ReadUint())}}
	} else {
		p.Spans = snapshot.ReadSpans(reader)
	}
	if recipient == roleLeaf {
		return
	}
	p.RecordCount, p.Replicas = reader.ReadUint(), previous.Replicas
	if header&flagSameReplicas == 0 {
		p.Replicas = make([]snapshot.WorkerID, reader.ReadCount())
		for index := range p.Replicas {
			p.Replicas[index] = snapshot.WorkerID(int64(worker) + reader.ReadInt())
		}
	}
}
