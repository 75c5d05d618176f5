package vfs

import (
	"errors"
	"fmt"
	"runtime"
	"strconv"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Direct reads use the kernel's asynchronous I/O (io_submit), which container runtimes allow by default, unlike io_uring.

// aioRequest is struct iocb of linux/aio_abi.h on a little-endian processor. Its zero opcode is IOCB_CMD_PREAD.
type aioRequest struct {
	data              uint64
	_                 [3]uint32
	descriptor        uint32
	buffer, byteCount uint64
	offset            int64
	_                 [2]uint64
}

// aioEvent is struct io_event.
type aioEvent struct {
	data, _   uint64
	result, _ int64
}

// aioContext is a kernel queue for MaxDirectReads requests.
type aioContext struct {
	id       uintptr
	requests [MaxDirectReads]aioRequest
	pointers [MaxDirectReads]*aioRequest
	events   [MaxDirectReads]aioEvent
}

// idleContexts are never destroyed, which would take milliseconds each. There are as many as were ever in use at once.
var idleContexts struct {
	mu   sync.Mutex
	list []*aioContext
}

// maybeTakeContext returns nil if the kernel refuses a new context, as it does beyond fs.aio-max-nr.
func maybeTakeContext() (taken *aioContext) {
	idleContexts.mu.Lock()
	defer idleContexts.mu.Unlock()
	if last := len(idleContexts.list) - 1; last >= 0 {
		taken, idleContexts.list = idleContexts.list[last], idleContexts.list[:last]
		return taken
	}
	taken = new(aioContext)
	if _, _, errno := unix.Syscall(unix.SYS_IO_SETUP, MaxDirectReads, uintptr(unsafe.Pointer(&taken.id)), 0); errno != 0 {
		return nil
	}
	return taken
}

func (c *aioContext) release() {
	idleContexts.mu.Lock()
	defer idleContexts.mu.Unlock()
	idleContexts.list = append(idleContexts.list, c)
}

// submit returns the number of leading reads that the kernel has accepted. It keeps the file open for those.
func (c *aioContext) submit(descriptor int, reads []DirectRead, pinner *runtime.Pinner) int {
	for index, read := range reads {
		pinner.Pin(&read.Buffer[0])
		c.requests[index] = aioRequest{
			data: uint64(index), descriptor: uint32(descriptor), offset: read.Offset,
			buffer: uint64(uintptr(unsafe.Pointer(&read.Buffer[0]))), byteCount: uint64(len(read.Buffer)),
		}
		c.pointers[index] = &c.requests[index]
	}
	count, _, errno := unix.Syscall(unix.SYS_IO_SUBMIT, c.id, uintptr(len(reads)), uintptr(unsafe.Pointer(&c.pointers)))
	if errno != 0 {
		return 0
	}
	return int(count)
}

// waitForReads returns only once the disk no longer writes to the buffers of the submitted reads.
func (c *aioContext) waitForReads(reads []DirectRead) {
	for pendingCount := uintptr(len(reads)); pendingCount > 0; {
		count, _, errno := unix.Syscall6(unix.SYS_IO_GETEVENTS, c.id, pendingCount, pendingCount, uintptr(unsafe.Pointer(&c.events)), 0, 0)
		if errno == unix.EINTR {
			continue
		} else if errno != 0 {
			// Destroying the context also waits for its reads. A new one replaces it.
			_, _, destroyErrno := unix.Syscall(unix.SYS_IO_DESTROY, c.id, 0, 0)
			if destroyErrno != 0 {
				panic(fmt.Sprintf("cannot wait for %d direct reads: io_getevents: %v, io_destroy: %v", pendingCount, errno, destroyErrno))
			}
			return
		}
		for _, event := range c.events[:count] {
			reads[event.data].ByteCount = int(max(event.result, 0))
		}
		pendingCount -= count
	}
	c.release()
}

// StartDirectReads implements DirectReader.
func (r osReader) StartDirectReads(reads []DirectRead) (wait func()) {
	descriptor := r.maybeOpenDirect(reads[len(reads)/2].Offset)
	if descriptor < 0 {
		return nil
	}
	defer unix.Close(descriptor)
	queue, pinner := maybeTakeContext(), new(runtime.Pinner)
	if queue == nil {
		return nil
	}
	submitted := reads[:queue.submit(descriptor, reads, pinner)]
	wait = func() {
		defer pinner.Unpin()
		queue.waitForReads(submitted)
	}
	if len(submitted) == 0 {
		wait()
		return nil
	}
	return wait
}

// maybeOpenDirect returns a new descriptor with O_DIRECT, or -1 unless the byte at sampleOffset would come from a disk. Opening takes
// a few microseconds, so a file needs no second descriptor between its reads. It works after the file's name has been removed.
func (r osReader) maybeOpenDirect(sampleOffset int64) (direct int) {
	direct = -1
	if connection, err := r.SyscallConn(); err == nil {
		_ = connection.Control(func(descriptor uintptr) {
			// A file system without RWF_NOWAIT, such as tmpfs, reports another error.
			if _, err := unix.Preadv2(int(descriptor), [][]byte{{0}}, sampleOffset, unix.RWF_NOWAIT); errors.Is(err, unix.EAGAIN) {
				direct, _ = unix.Open("/proc/self/fd/"+strconv.Itoa(int(descriptor)), unix.O_RDONLY|unix.O_DIRECT|unix.O_CLOEXEC, 0)
			}
		})
	}
	return direct
}
