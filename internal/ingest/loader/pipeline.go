package loader

import (
	"cmp"
	"context"
	"errors"
	"os"
	"runtime"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/base/panics"
	"github.com/shardstat/shardstat/internal/ingest/logformat"
	"github.com/shardstat/shardstat/internal/ingest/overlap"
	"github.com/shardstat/shardstat/internal/ingest/tempfile"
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
	// endDigest is valid once parse has run. For a chunk of text, computeDigest can run instead.
	endDigest     string
	parse         func() (logformat.Result, error)
	computeDigest func()

	// isEncoded is closed once the fields below are set.
	isEncoded chan struct{}
	body      []byte
	rowCount  int
	rejects   []logformat.Reject
	err       error

	// rows is set instead of body for a scan.
	rows *batch.Batch

	// rejectsBatch is the ID of the hidden batch that holds rejects, once that is stored.
	rejectsBatch string
}

// chunkUse says what becomes of the parsed records of a chunk.
type chunkUse int

const (
	// storeWithoutHashes is for a follower, whose files are reread for a comparison, and for an object, which is never compared.
	storeWithoutHashes chunkUse = iota
	storeWithHashes
	scanWithHashes
)

func (c *chunk) encode(use chunkUse) {
	defer close(c.isEncoded)
	defer panics.Recover(&c.err)
	result, err := c.parse()
	c.parse, c.computeDigest = nil, nil // That releases the input.
	if c.err = err; err != nil {
		return
	}
	if c.rowCount, c.rejects = result.Batch.RowCount, result.Rejects; use != storeWithoutHashes {
		overlap.AttachHashes(result)
	}
	if use == scanWithHashes {
		c.rows = result.Batch
	} else {
		c.body = batch.Encode(result.Batch)
	}
}

// transfer stores the rest of view. It holds one chunk back, because the commit of the last one says that the load is complete.
func (f *fileLoad) transfer(ctx context.Context, produceChunks func(consume func(*chunk) error) error) error {
	var held *chunk
	uploads := newUploadPipeline(f)
	err := produceChunks(func(next *chunk) (err error) {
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

// encodeChunks calls consume with the chunks of view that are not stored yet.
func (f *fileLoad) encodeChunks(ctx context.Context, view inputView, consume func(*chunk) error) error {
	use := storeWithHashes
	// Nothing can read a pipe again, and each pass of a log without times is compared with all of its earlier files.
	if f.object != nil || (f.follower != nil && f.head.firstTime != 0) {
		use = storeWithoutHashes
	}
	return parseChunks(ctx, f.source, view, use, func(next *chunk) error {
		f.parsedCount.Add(uint64(next.rowCount))
		return consume(next)
	})
}

// parseChunks reads on one goroutine, parses on several, and calls consume with the chunks in order.
func parseChunks(ctx context.Context, source chunkSource, view inputView, use chunkUse, consume func(*chunk) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	queue := make(chan *chunk, min(runtime.GOMAXPROCS(0), maxParallelChunks))
	var readErr error
	panics.Go(panics.Exit, func() {
		defer close(queue)
		defer panics.Recover(&readErr)
		readErr = source.readChunks(view, func(next *chunk) error {
			next.isEncoded = make(chan struct{})
			panics.Go(panics.Exit, func() { next.encode(use) })
			queue <- next
			return ctx.Err()
		})
	})
	var err error
	for next := range queue {
		if <-next.isEncoded; err != nil {
			continue
		}
		if err = next.err; err == nil {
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
		if s.overflow, err = tempfile.Create(); err != nil {
			return err
		}
	}
	_, err = s.overflow.Write(next.body)
	next.body = nil
	return err
}

// visitBodies calls visit with the index and the body of each chunk.
func (s *stage) visitBodies(visit func(index int, body []byte) error) error {
	offset := int64(0)
	for index, next := range s.chunks {
		body := next.body
		if body == nil {
			body = make([]byte, s.bodySizes[index])
			if _, err := s.overflow.ReadAt(body, offset); err != nil {
				return err
			}
			offset += int64(len(body))
		}
		if err := visit(index, body); err != nil {
			return err
		}
	}
	return nil
}

// scanRows is an overlap.Scan.
func (s *stage) scanRows(ctx context.Context, yield func(*batch.Batch) error) error {
	return s.visitBodies(func(_ int, body []byte) error {
		rows, err := batch.Decode(body)
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
		return yield(rows)
	})
}

// replayChunks can be called once.
func (s *stage) replayChunks(consume func(*chunk) error) error {
	return s.visitBodies(func(index int, body []byte) error {
		next := s.chunks[index]
		next.body, s.chunks[index] = body, nil // That releases the body once consume has.
		return consume(next)
	})
}

func (s *stage) close() {
	if s.overflow != nil {
		_ = s.overflow.Close()
	}
}
