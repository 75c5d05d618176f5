package loader

import (
	"context"
	"io"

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

func (f *fileLoad) identifyParquet(ctx context.Context, view view) error {
	table, err := f.getTable(ctx, f.config.Table, nil)
	if err != nil {
		return err
	}
	reader, err := logformat.OpenParquet(f.file.file, view.size, table, f.config.Options)
	if err != nil {
		return err
	}
	content := newPrefix()
	if _, err := io.Copy(content.hash, io.NewSectionReader(f.file.file, 0, view.size)); err != nil {
		return err
	}
	digest := content.encodeDigest()
	load, err := f.findLoad(ctx, f.config.Table, allocateLoadID(f.computeFingerprint([]byte(digest)), nil))
	if err != nil {
		return err
	}
	f.setLoad(load)
	f.source = &parquetSource{reader: reader, digest: digest, chunkBytes: f.config.ChunkBytes, nextRow: int64(load.Offset)}
	return nil
}

func (s *parquetSource) readChunks(_ view, yield func(*chunk) error) error {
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
