package loader

import (
	"cmp"
	"context"
	"errors"
	"os"
	"runtime"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/ingest/logformat"
	"github.com/shardstat/shardstat/internal/model/batch"
)

const (
	// maxParallelChunks bounds the memory of one file. More would wait for the reader, which is serial.
	maxParallelChunks = 12
	// maxStagedMemoryBytes is the size of the encoded batches beyond which staging uses a temporary file.
	maxStagedMemoryBytes = 32 << 20
)

// chunk is a run of records that becomes one batch.
type chunk struct {
	// startOffset is the origin of Reject.Offset. It exceeds the previous endOffset after a header.
	startOffset, endOffset uint64
	// endDigest is valid once parse has run.
	endDigest string
	parse     func() (logformat.Result, error)

	// isEncoded is closed once the fields below are set.
	isEncoded chan struct{}
	body      []byte
	rowCount  int
	rejects   []logformat.Reject
	err       error

	// rejectsBatch is the ID of the hidden batch that holds rejects, once that is stored.
	rejectsBatch string
}

func (c *chunk) encode() {
	defer close(c.isEncoded)
	var result logformat.Result
	if result, c.err = c.parse(); c.err == nil {
		c.body, c.rowCount, c.rejects = batch.Encode(result.Batch), result.Batch.RowCount, result.Rejects
	}
	c.parse = nil // Releases the input.
}

// transfer stores the rest of view. It holds one chunk back, because the commit of the last one says that the load is complete.
func (f *fileLoad) transfer(ctx context.Context, view inputView) error {
	view, hasContent := f.omitDeferredRecords(view)
	if !hasContent {
		return nil
	}
	var held *chunk
	uploads := newUploadPipeline(f)
	err := f.produceChunks(ctx, view, func(next *chunk) (err error) {
		if held != nil {
			if err = uploads.startUpload(ctx, held); err != nil {
				next = nil
			}
		}
		if held = next; held != nil {
			f.recordExpiredTime(held.rejects)
		}
		return err
	})
	f.hasPartialRecord = f.source.hasPartialRecord()
	if uploadErr := uploads.waitForUploads(0); uploadErr != nil || held == nil {
		return cmp.Or(err, uploadErr)
	}
	if err != nil {
		return errors.Join(err, f.storeChunk(ctx, held, client.LoadIncomplete))
	}
	return f.storeChunk(ctx, held, f.getFinalState())
}

func (f *fileLoad) produceChunks(ctx context.Context, view inputView, consume func(*chunk) error) error {
	if !f.isStaged {
		return f.encodeChunks(ctx, view, consume)
	}
	var staged stage
	defer staged.close()
	if err := f.encodeChunks(ctx, view, staged.addChunk); err != nil {
		return err
	}
	if len(staged.chunks) > 1 { // The parse of a single chunk is hardly longer than the search.
		if err := f.checkNoConcurrentPart(ctx); err != nil {
			return err
		}
	}
	return staged.replayChunks(consume)
}

// encodeChunks reads on one goroutine, parses on several, and calls consume with the chunks in order.
func (f *fileLoad) encodeChunks(ctx context.Context, view inputView, consume func(*chunk) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	queue := make(chan *chunk, min(runtime.GOMAXPROCS(0), maxParallelChunks))
	var readErr error
	go func() {
		defer close(queue)
		readErr = f.source.readChunks(view, func(next *chunk) error {
			next.isEncoded = make(chan struct{})
			go next.encode()
			queue <- next
			return ctx.Err()
		})
	}()
	var err error
	for next := range queue {
		if <-next.isEncoded; err != nil {
			continue
		}
		if err = next.err; err == nil {
			f.parsedCount.Add(uint64(next.rowCount))
			err = consume(next)
		}
		if err != nil {
			cancel()
		}
	}
	if err != nil {
		return err
	}
	return readErr
}

// stage holds encoded chunks until all of a file is known to be valid.
type stage struct {
	chunks    []*chunk
	bodySizes []int
	byteCount int
	// overflow holds the bodies that chunks does not, in order.
	overflow *os.File
}

func (s *stage) addChunk(next *chunk) (err error) {
	s.chunks, s.bodySizes = append(s.chunks, next), append(s.bodySizes, len(next.body))
	if s.byteCount += len(next.body); s.byteCount <= maxStagedMemoryBytes {
		return nil
	}
	if s.overflow == nil {
		if s.overflow, err = createTemporaryFile(); err != nil {
			return err
		}
	}
	_, err = s.overflow.Write(next.body)
	next.body = nil
	return err
}

func (s *stage) replayChunks(consume func(*chunk) error) error {
	offset := int64(0)
	for index, next := range s.chunks {
		if next.body == nil {
			next.body = make([]byte, s.bodySizes[index])
			if _, err := s.overflow.ReadAt(next.body, offset); err != nil {
				return err
			}
			offset += int64(len(next.body))
		}
		if err := consume(next); err != nil {
			return err
		}
		s.chunks[index] = nil // Releases the body once consume has.
	}
	return nil
}

func (s *stage) close() {
	if s.overflow != nil {
		_ = s.overflow.Close()
	}
}
