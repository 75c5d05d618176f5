package collective

import (
	"cmp"
	"slices"

	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/base/radix"
	"github.com/shardstat/shardstat/internal/model/snapshot"
)

// Piece selects what a PieceOperator does with a part.
type Piece uint8

// Part is some batches of one extent.
type Part struct {
	Extent snapshot.ExtentID
	Token  snapshot.Token
	Spans  []snapshot.Span
	// Piece is 0 unless the operator is a PieceOperator. The parts of different pieces may have the same batches.
	Piece Piece
	// RecordCount is the catalog's count for Spans.
	RecordCount uint64
	// Replicas lists the copies in order of preference. It is not empty.
	Replicas []snapshot.WorkerID
}

// task is the parts that one worker reads together. The root's list of tasks is sorted by grid row, and then by worker.
type task struct {
	worker snapshot.WorkerID
	parts  []Part
	// coverage is what the catalog expects of parts. digest identifies the whole task, with its replicas.
	coverage coverage
	digest   uint64
}

func newTask(worker snapshot.WorkerID, parts []Part) task {
	mix := func(digest, number uint64) uint64 { return keyhash.Mix(int64(digest + number)) }
	t := task{worker: worker, parts: parts, digest: mix(1, uint64(worker))}
	for _, part := range parts {
		extentDigest := mix(uint64(part.Token)+1, uint64(part.Extent)+uint64(part.Piece)<<56)
		t.coverage.recordCount += part.RecordCount
		t.digest = mix(t.digest, part.RecordCount)
		for _, span := range part.Spans {
			spanDigest := mix(extentDigest, uint64(span.Start)<<32+uint64(span.End))
			t.coverage.digest += uint32(spanDigest)
			t.digest = mix(t.digest, spanDigest)
		}
		for _, replica := range part.Replicas {
			t.digest = mix(t.digest, uint64(replica))
		}
	}
	return t
}

// assignTasks groups parts into one task for each worker that chooseReplica returns.
func assignTasks(parts []Part, chooseReplica func(*Part) snapshot.WorkerID) []task {
	order := make([]radix.Item, len(parts))
	for index := range parts {
		order[index] = radix.Item{Key: uint64(chooseReplica(&parts[index])), Index: uint32(index)}
	}
	radix.Sort(order, make([]radix.Item, len(order)))
	tasks, sorted, start := []task{}, make([]Part, len(parts)), 0
	for index, item := range order {
		sorted[index] = parts[item.Index]
		if end := index + 1; end == len(order) || order[end].Key != item.Key {
			tasks, start = append(tasks, newTask(snapshot.WorkerID(item.Key), sorted[start:end])), end
		}
	}
	return tasks
}

func compareWorkers(a, b task) int { return cmp.Compare(a.worker, b.worker) }

// getAlternative returns the replica that follows worker by offset in the part's list.
func (p *Part) getAlternative(worker snapshot.WorkerID, offset int) snapshot.WorkerID {
	return p.Replicas[(slices.Index(p.Replicas, worker)+offset)%len(p.Replicas)]
}

// reassign moves each part to the replica that follows the task's worker by offset.
func (t task) reassign(offset int) []task {
	return assignTasks(t.parts, func(part *Part) snapshot.WorkerID { return part.getAlternative(t.worker, offset) })
}

func (t task) countReplicas() int {
	count := 1
	for _, part := range t.parts {
		count = max(count, len(part.Replicas))
	}
	return count
}

// listRanges returns the ranges of each Piece. The result has at least one element.
func (t task) listRanges() [][]snapshot.BatchRange {
	rangesByPiece := make([][]snapshot.BatchRange, 1)
	for _, part := range t.parts {
		for len(rangesByPiece) <= int(part.Piece) {
			rangesByPiece = append(rangesByPiece, nil)
		}
		for _, span := range part.Spans {
			rangesByPiece[part.Piece] = append(rangesByPiece[part.Piece], snapshot.BatchRange{Extent: part.Extent, Token: part.Token, Span: span})
		}
	}
	return rangesByPiece
}

func listWorkers(tasks []task) []snapshot.WorkerID {
	workers := make([]snapshot.WorkerID, len(tasks))
	for index := range tasks {
		workers[index] = tasks[index].worker
	}
	return workers
}

func listExtents(tasks []task) []snapshot.ExtentID {
	var extents []snapshot.ExtentID
	for _, task := range tasks {
		for _, part := range task.parts {
			extents = append(extents, part.Extent)
		}
	}
	return extents
}
