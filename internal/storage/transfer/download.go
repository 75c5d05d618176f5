// Package transfer has the mechanisms of repair that know nothing of a store's files: a pipelined
// and resumable download, its flow control, and the choice of the pieces that cover an extent.
package transfer

import (
	"context"
	"errors"
	"fmt"
	"path"

	"github.com/shardstat/shardstat/internal/base/panics"
	"github.com/shardstat/shardstat/internal/base/vfs"
)

const (
	// ChunkBytes takes 21 ms at 100 Mbit/s, so one chunk does not hold up the other calls on its connection.
	ChunkBytes = 256 << 10
	// pipelineDepth is the number of chunks of one download that are requested but not yet written.
	pipelineDepth = 12
	// BufferBytes bounds the chunks that one download holds in memory.
	BufferBytes = pipelineDepth * ChunkBytes
	// syncBytes is the distance between two fsyncs. It bounds what an interruption costs, and keeps
	// unwritten pages from piling up in front of the fsyncs of appends.
	syncBytes = 32 * ChunkBytes
)

// ReadFunc returns exactly size bytes from offset of a remote file. It is called concurrently.
type ReadFunc func(ctx context.Context, offset int64, size int) ([]byte, error)

// WriteError is a failure of the local disk, as opposed to one of the source.
type WriteError struct{ Err error }

func (e *WriteError) Error() string { return e.Err.Error() }

func (e *WriteError) Unwrap() error { return e.Err }

// Download makes the contents of the file name a durable copy of a remote file of the given size. If name
// exists, it must be left from a download of the same contents, which is then continued. The caller
// verifies the result. A failure of the local disk is a *WriteError, and removes the file.
func Download(ctx context.Context, fs vfs.FS, name string, size int64, read ReadFunc) error {
	output, err := openOutput(fs, name, size)
	if err != nil {
		return &WriteError{err}
	}
	readErr := copyChunks(ctx, output, size, read)
	if err := output.close(); err != nil {
		_ = fs.Remove(name) // After a failed write or fsync, no part of the file can be trusted.
		return &WriteError{err}
	}
	return readErr
}

// chunkResult is the reply to one read.
type chunkResult struct {
	data []byte
	err  error
}

// copyChunks requests chunks ahead and writes them in order. An error of output is left for its close to report.
func copyChunks(ctx context.Context, output *outputFile, size int64, read ReadFunc) error {
	ctx, cancel := context.WithCancel(ctx)
	var reads panics.WaitGroup
	defer reads.Wait()
	defer cancel()
	var pending []chan chunkResult
	for nextOffset := output.size; output.size < size && output.err == nil; pending = pending[1:] {
		for ; nextOffset < size && len(pending) < pipelineDepth; nextOffset += ChunkBytes {
			offset, result := nextOffset, make(chan chunkResult, 1)
			pending = append(pending, result)
			reads.Go(func() { result <- readChunk(ctx, read, offset, int(min(ChunkBytes, size-offset))) })
		}
		chunk := <-pending[0]
		if chunk.err != nil {
			return chunk.err
		}
		output.write(chunk.data)
	}
	return nil
}

func readChunk(ctx context.Context, read ReadFunc, offset int64, size int) (result chunkResult) {
	defer panics.Recover(&result.err)
	data, err := read(ctx, offset, size)
	if err == nil && len(data) != size {
		err = fmt.Errorf("chunk at offset %d has %d bytes, expected %d", offset, len(data), size)
	}
	return chunkResult{data, err}
}

// outputFile syncs each syncBytes in the background while the next are written, but waits for that
// fsync before it goes further. So whatever a crash leaves, all but the last two intervals are durable.
type outputFile struct {
	file  vfs.File
	size  int64
	syncs panics.ErrorGroup
	// err is the first failure. No write follows it.
	err error
}

// openOutput continues name from the end of what is sure to be durable. A file that has its
// full size is kept whole: it is usually complete, and the caller's verification decides.
func openOutput(fs vfs.FS, name string, fullSize int64) (*outputFile, error) {
	existing, err := fs.Open(name)
	if err != nil {
		_ = fs.Remove(name) // If the file exists and cannot be removed, Create fails.
		file, err := fs.Create(name)
		if err != nil {
			return nil, err
		}
		return &outputFile{file: file, syncs: panics.NewErrorGroup(), err: fs.SyncDirectory(path.Dir(name))}, nil
	}
	size := existing.GetSize()
	_ = existing.Close()
	if size != fullSize {
		size = max(0, (min(size, fullSize)-1)/syncBytes-1) * syncBytes
	}
	file, err := fs.OpenForAppend(name, size)
	return &outputFile{file: file, size: size, syncs: panics.NewErrorGroup()}, err
}

func (o *outputFile) write(data []byte) {
	if _, o.err = o.file.Write(data); o.err != nil {
		return
	}
	if o.size += int64(len(data)); o.size%syncBytes == 0 {
		if o.err = o.syncs.Wait(); o.err == nil {
			o.syncs.Go(o.file.Sync)
		}
	}
}

func (o *outputFile) close() error {
	err := errors.Join(o.err, o.syncs.Wait())
	if err == nil {
		err = o.file.Sync()
	}
	return errors.Join(err, o.file.Close())
}
