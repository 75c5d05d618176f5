package loader

import (
	"context"
	"errors"
	"io"
	"slices"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/ingest/logformat"
)

// parquetSource cuts a Parquet file into chunks. Such a file never grows, so
// its fingerprint covers all of it, and its offsets count rows.
type parquetSource struct {
	reader     *logformat.ParquetReader
	digest     string
	chunkBytes int
	nextRow    int64
}

const parquetMagic = "PAR1"

// readAnyHead is readHead that also accepts a Parquet file.
func (l *Loader) readAnyHead(ctx context.Context, file *input, view inputView) (head, error) {
	if l.config.Format != logformat.Parquet && (l.config.Format != "" || file.getEncoding(view) != parquetEncoding) {
		return l.readHead(ctx, file, view)
	}
	if magicBytes := int64(len(parquetMagic)); view.size <= 2*magicBytes || !file.hasBytesAt([]byte(parquetMagic), view.size-magicBytes) {
		return head{}, &decodeError{errors.New("the Parquet footer is missing")}
	}
	table, err := l.getDestination(ctx, file, nil)
	if err != nil {
		return head{}, err
	}
	reader, err := logformat.OpenParquet(file.file, view.size, table.Table, table.options)
	if err != nil {
		return head{}, err
	}
	l.reportOmission(reader.DescribeUnfilledColumns())
	firstRows, err := reader.ReadChunk(0, 1)
	if err != nil {
		return head{}, err
	}
	content := newPrefix()
	if _, err := io.Copy(content.hash, io.NewSectionReader(file.file, 0, view.size)); err != nil {
		return head{}, err
	}
	parsed := head{
		format: logformat.Parquet, table: table, data: []byte(content.encodeDigest()), partition: reader.DescribePartition(),
		firstRecord: slices.Concat(firstRows.ListFirstRecords(1)...), firstRow: textPrefix{Length: uint64(view.size), Hash: formatHash(content.hash.Sum(nil))},
	}
	parsed.fingerprint = l.computeFingerprint(slices.Concat(parsed.data, []byte(parsed.partition)))
	if result, err := firstRows.Parse(); err == nil && result.Batch.RowCount > 0 { // The pass that stores the rows reports the error.
		parsed.describeFirstRow(result)
	}
	return parsed, nil
}

// matchParquet is matchView for a Parquet file.
func (f *fileLoad) matchParquet(loads []client.Load) match {
	found := match{stored: newPrefix()}
	for _, load := range loads {
		if load.Digest == string(f.head.data) && load.Offset >= found.load.Offset {
			found.load = load
		}
	}
	return found
}

func newParquetSource(file *input, view inputView, h *head, options logformat.Options, chunkBytes int, startRow uint64) (chunkSource, error) {
	reader, err := logformat.OpenParquet(file.file, view.size, h.table.Table, options)
	if err != nil {
		return nil, err
	}
	return &parquetSource{reader: reader, digest: string(h.data), chunkBytes: chunkBytes, nextRow: int64(startRow)}, nil
}

func (*parquetSource) hasPartialRecord() bool { return false }

func (s *parquetSource) readChunks(_ inputView, yield func(*chunk) error) error {
	for s.nextRow < s.reader.CountRows() {
		rows, err := s.reader.ReadChunk(s.nextRow, s.chunkBytes)
		if err != nil {
			return err
		}
		next := &chunk{startOffset: uint64(rows.StartRow), endOffset: uint64(rows.EndRow), endDigest: s.digest, parse: rows.Parse}
		s.nextRow = rows.EndRow
		if err := yield(next); err != nil {
			return err
		}
	}
	return nil
}
