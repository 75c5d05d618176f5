package store

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"path"
	"syscall"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/vfs"
	"github.com/shardstat/shardstat/internal/storage/pagecache"
	"github.com/shardstat/shardstat/internal/storage/pagefile"
)

// Queries and the builds of day files leave one part in scratchReserveDivisor of the disk, up to maxScratchReserveBytes, to the logs and the merges.
const scratchReserveDivisor, maxScratchReserveBytes = 20, 8 << 30

// scratchCheckBytes is how much of a scratch file is written between two checks of the free space.
const scratchCheckBytes = 16 << 20

// WriteScratchFile stores what encode writes, for one query, and returns a reader whose pages go through the page cache.
// The file is not synced. The caller removes it, or else the next start does.
func (s *Store) WriteScratchFile(encode func(*pagefile.Writer) error) (_ *pagefile.Reader, remove func(), err error) {
	return s.writeScratchFile(s.cache.NewOwner(), new(diskUsage), encode)
}

// writeScratchFile takes over owner. usage includes the file until it is removed.
func (s *Store) writeScratchFile(owner *pagecache.Owner, usage *diskUsage, encode func(*pagefile.Writer) error) (_ *pagefile.Reader, remove func(), err error) {
	fs, name := s.config.FS, path.Join(s.config.Directory, fmt.Sprintf("scratch%d%s", s.scratchFileCount.Add(1), vfs.TemporarySuffix))
	var file vfs.Reader
	output := &scratchWriter{spaceCheckingWriter: spaceCheckingWriter{fs: fs, name: name, usage: usage}, stalls: s.stalls}
	removeFile := func() {
		usage.byteCount -= output.writtenBytes
		if owner.Close(); file != nil {
			_ = file.Close()
		}
		_ = fs.Remove(name) // A leftover only wastes space.
	}
	defer func() {
		if remove == nil { // encode may also have panicked.
			removeFile()
		}
	}()
	if err := writeUnsyncedFile(output, encode); err != nil {
		return nil, nil, err
	}
	opened, err := fs.Open(name)
	if err != nil {
		return nil, nil, newScratchError(err)
	}
	file = opened
	reader, err := pagefile.Open(pagefile.Config{Name: path.Base(name), Source: file, Size: file.GetSize(), Owner: owner}, nil)
	if err != nil {
		return nil, nil, err
	}
	return reader, removeFile, nil
}

// checkScratchSpace fails unless the disk has room for byteCount beside its reserve.
func checkScratchSpace(fs vfs.FS, directory string, byteCount int64) error {
	space, err := fs.GetSpace(directory)
	if err != nil {
		return nil //nolint:nilerr // An unknown size restricts nothing.
	}
	return checkScratchReserve(space, byteCount)
}

func checkScratchReserve(space vfs.Space, byteCount int64) error {
	if reserveBytes := min(space.TotalBytes/scratchReserveDivisor, maxScratchReserveBytes); space.FreeBytes-byteCount < reserveBytes {
		return errcode.New(errcode.ScratchFull, "the work exceeds the memory, and the disk has only %d free bytes, of which %d are kept for new records", space.FreeBytes, reserveBytes)
	}
	return nil
}

// spaceCheckingWriter fails before the large file name can fill the disk.
type spaceCheckingWriter struct {
	output         io.Writer
	fs             vfs.FS
	name           string
	usage          *diskUsage
	uncheckedBytes int
	writtenBytes   int64
}

// checkSpace is checkScratchSpace, and records a failure in usage.
func (w *spaceCheckingWriter) checkSpace(byteCount int) error {
	err := checkScratchSpace(w.fs, path.Dir(w.name), int64(byteCount))
	if err != nil {
		w.usage.bytesAtFullDisk = max(w.usage.bytesAtFullDisk, w.usage.byteCount, 1)
	}
	return err
}

func (w *spaceCheckingWriter) Write(data []byte) (int, error) {
	w.writtenBytes += int64(len(data))
	w.usage.byteCount += int64(len(data))
	if w.uncheckedBytes += len(data); w.uncheckedBytes >= scratchCheckBytes {
		w.uncheckedBytes = 0
		if err := w.checkSpace(0); err != nil {
			return 0, err
		}
	}
	writtenBytes, err := w.output.Write(data)
	if errors.Is(err, syscall.ENOSPC) {
		// The disk counts as full only if GetSpace agrees. It does not show a lack of inodes, for example.
		_ = w.checkSpace(len(data) - writtenBytes)
	}
	return writtenBytes, err
}

// scratchWriter times its calls, because a query waits for them.
type scratchWriter struct {
	spaceCheckingWriter
	stalls *vfs.StallMonitor
	file   vfs.File
}

func (w *scratchWriter) beginCall(operation string, byteCount int) *vfs.PendingCall {
	return w.stalls.BeginCall(vfs.Call{Operation: operation, Name: w.name, ByteCount: int64(byteCount), IsForeground: true})
}

func (w *scratchWriter) createFile() (err error) {
	defer w.beginCall("creation", 0).End()
	if err := w.checkSpace(0); err != nil {
		return err
	}
	w.file, err = w.fs.Create(w.name)
	w.output = w.file
	return err
}

func (w *scratchWriter) Write(data []byte) (int, error) {
	defer w.beginCall("write", len(data)).End()
	return w.spaceCheckingWriter.Write(data)
}

func writeUnsyncedFile(output *scratchWriter, encode func(*pagefile.Writer) error) error {
	if err := output.createFile(); err != nil {
		return newScratchError(err)
	}
	defer output.file.Close() // Checksums detect what a failed close has lost.
	buffer := bufio.NewWriter(output)
	writer := pagefile.NewWriter(buffer, nil)
	if err := encode(writer); err != nil {
		return err
	}
	if err := errors.Join(writer.Finish(), buffer.Flush()); err != nil {
		return newScratchError(err)
	}
	return nil
}

// newScratchError lets the other copy answer.
func newScratchError(cause error) error {
	if errcode.Get(cause) == errcode.ScratchFull || errors.Is(cause, syscall.ENOSPC) {
		return errcode.New(errcode.ScratchFull, "%w", cause)
	}
	return errcode.New(errcode.ShardUnavailable, "write a scratch file: %w", cause)
}
