package pagefile

import (
	"slices"

	"github.com/shardstat/shardstat/internal/base/vfs"
	"github.com/shardstat/shardstat/internal/storage/pagecache"
)

const (
	// A readQueue starts further groups while fewer than maxPendingReadCount reads and maxPendingBytes are in flight.
	maxPendingReadCount, maxPendingBytes = 64, 3 << 20
	// minDirectBytes repay the four additional system calls of a direct read.
	minDirectBytes = 128 << 10
)

// readGroup is consecutive runs of one file, whose reads start together.
//
// Pages that come from the disk for the first time are read directly, which takes a tenth of the CPU time. A page that is read again
// has not stayed in the page cache, so it goes through the operating system's cache, which may have room for it.
type readGroup struct {
	runs []blockRun
	// byteCount is the total size of the runs, after their alignment for direct reads.
	byteCount int
	// buffer is nil unless the group is read directly. It then has the bytes of directReads, once wait is nil.
	buffer      []byte
	directReads []vfs.DirectRead
	wait        func()
}

func (run blockRun) getAlignedRange() (offset int64, size int) {
	offset = run[0].offset &^ (vfs.DirectAlignment - 1)
	return offset, int(run[len(run)-1].getEnd()-offset+vfs.DirectAlignment-1) &^ (vfs.DirectAlignment - 1)
}

// newReadGroup returns a group of at least the first of runs.
func newReadGroup(runs []blockRun) (group readGroup) {
	for index, run := range runs {
		_, size := run.getAlignedRange()
		if index > 0 && (index == vfs.MaxDirectReads || run[0].reader != runs[0][0].reader || group.byteCount+size > directBufferBytes) {
			break
		}
		group.runs, group.byteCount = runs[:index+1], group.byteCount+size
	}
	return group
}

func (g *readGroup) getConfig() *Config { return &g.runs[0][0].reader.config }

// maybeStartDirect reports whether it has started the reads.
func (g *readGroup) maybeStartDirect() bool {
	config := g.getConfig()
	if g.byteCount < minDirectBytes || g.byteCount > directBufferBytes || g.runs[len(g.runs)/2][0].isRepeated {
		return false
	}
	if g.buffer = config.DirectBuffers.maybeTake(); g.buffer == nil {
		return false
	}
	unused := g.buffer
	for _, run := range g.runs {
		offset, size := run.getAlignedRange()
		g.directReads, unused = append(g.directReads, vfs.DirectRead{Buffer: unused[:size], Offset: offset}), unused[size:]
	}
	if g.wait = vfs.StartDirectReads(config.Source, g.directReads); g.wait == nil {
		g.release()
	}
	return g.buffer != nil
}

// waitForDisk returns the number of bytes that the direct reads have delivered.
func (g *readGroup) waitForDisk() (byteCount int) {
	if wait := g.wait; wait != nil {
		g.wait = nil
		wait()
	}
	for _, read := range g.directReads {
		byteCount += read.ByteCount
	}
	return byteCount
}

// findRun returns the unverified bytes of a run, or nil unless a direct read has delivered all of them. It follows waitForDisk.
func (g *readGroup) findRun(index int) []byte {
	if g.buffer == nil {
		return nil
	}
	read, run := g.directReads[index], g.runs[index]
	if start, end := int(run[0].offset-read.Offset), int(run[len(run)-1].getEnd()-read.Offset); end <= read.ByteCount {
		return read.Buffer[start:end]
	}
	return nil
}

// release invalidates the results of findRun. It may be repeated.
func (g *readGroup) release() {
	if g.waitForDisk(); g.buffer != nil {
		g.getConfig().DirectBuffers.release(g.buffer)
		g.buffer, g.directReads = nil, nil
	}
}

// readQueue reads runs in order, while the disk works on the following ones. Its user must call release.
type readQueue struct {
	// unstarted follows the runs of groups. The groups from finishedCount on are in flight.
	unstarted                      []blockRun
	groups                         []readGroup
	finishedCount                  int
	pendingReadCount, pendingBytes int
}

// startGroups fills the disk's queue. readsAtOnce states that the caller is about to wait for the first pending run.
func (q *readQueue) startGroups(readsAtOnce bool) {
	for len(q.unstarted) > 0 && q.pendingReadCount < maxPendingReadCount && q.pendingBytes < maxPendingBytes {
		q.groups = append(q.groups, newReadGroup(q.unstarted))
		group := &q.groups[len(q.groups)-1]
		if !group.maybeStartDirect() {
			for index, run := range group.runs {
				if index > 0 || q.pendingReadCount > 0 || !readsAtOnce {
					run[0].reader.prefetch(run[0].offset, run.getSize())
				}
			}
		}
		q.unstarted = q.unstarted[len(group.runs):]
		q.pendingReadCount, q.pendingBytes = q.pendingReadCount+len(group.runs), q.pendingBytes+group.byteCount
	}
}

// readAll calls consume with the verified bytes of each request, in order. getBuffer returns the memory for a run that is not read
// directly, as blockRun.read takes it. If keepsBytes is set, directly read bytes are valid until release, and otherwise during the call.
func (q *readQueue) readAll(access *pagecache.Access, keepsBytes bool, getBuffer func(size int) []byte, consume blockConsumer) error {
	for q.startGroups(true); q.finishedCount < len(q.groups); q.startGroups(true) {
		group := &q.groups[q.finishedCount]
		if group.wait != nil {
			access.RecordRead(group.waitForDisk)
		}
		for index, run := range group.runs {
			var err error
			if data := group.findRun(index); data != nil {
				err = run.verify(data, consume)
			} else {
				err = run.read(access, getBuffer(run.getSize()), consume)
			}
			if err != nil {
				return err
			}
		}
		if !keepsBytes {
			group.release()
		}
		q.finishedCount, q.pendingReadCount, q.pendingBytes = q.finishedCount+1, q.pendingReadCount-len(group.runs), q.pendingBytes-group.byteCount
	}
	return nil
}

// release waits for the reads in flight, and empties the queue.
func (q *readQueue) release() {
	for index := range q.groups {
		q.groups[index].release()
	}
	*q = readQueue{groups: slices.Delete(q.groups, 0, len(q.groups))}
}

// readAndCopy calls consume with the verified bytes of each request, in order. They are valid during that call.
func readAndCopy(access *pagecache.Access, requests []blockRequest, consume blockConsumer) error {
	if len(requests) == 0 {
		return nil
	}
	queue, buffer := readQueue{unstarted: coalesceRequests(requests)}, readBuffers.Get().(*readBuffer)
	defer readBuffers.Put(buffer)
	defer queue.release()
	return queue.readAll(access, false, func(int) []byte { return buffer[:] }, consume)
}

// readPaced is readAndCopy for background work. Unless pace is nil, it receives the size of the blocks after about maxReadBytes each, and at the end.
func readPaced(requests []blockRequest, visit func(data []byte), pace func(readBytes int) error) error {
	unpacedBytes := 0
	return readAndCopy(nil, requests, func(index int, data []byte) error {
		visit(data)
		if unpacedBytes += addPadding(len(data)); pace == nil || unpacedBytes < maxReadBytes && index < len(requests)-1 {
			return nil
		}
		readBytes := unpacedBytes
		unpacedBytes = 0
		return pace(readBytes)
	})
}
