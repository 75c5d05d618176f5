package loader

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/ingest/logformat"
	"github.com/shardstat/shardstat/internal/model/loadtag"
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

func (f *fileLoad) identifyParquet(ctx context.Context, view inputView) error {
	if view.size <= 2*magicLength || !f.file.hasBytesAt([]byte(parquetMagic), view.size-magicLength) {
		return &decodeError{errors.New("the Parquet footer is missing")}
	}
	table, options, err := f.getDestination(ctx, nil)
	if err != nil {
		return err
	}
	openReader := func() (*logformat.ParquetReader, error) {
		return logformat.OpenParquet(f.file.file, view.size, table.Table, options)
	}
	reader, err := openReader()
	if err != nil {
		return err
	}
	f.reportOmission(reader.DescribeUnfilledColumns())
	firstRows, err := reader.ReadChunk(0, 1)
	if err != nil {
		return err
	}
	content := newPrefix()
	if _, err := io.Copy(content.hash, io.NewSectionReader(f.file.file, 0, view.size)); err != nil {
		return err
	}
	digest := content.encodeDigest()
	f.table = table
	f.fingerprint, f.anchors = f.computeFingerprint([]byte(digest)), f.computeAnchors(f.file.name, nil, firstRows.ListFirstRecords(anchorRecordCount), 0, false)
	f.anchors.derivedTag = loadtag.FormatContentTag(digest)
	sampleFile := func() error { return f.sampleParquet(openReader) }
	_, err = f.chooseLoad(ctx, sampleFile, func(loads []client.Load) (match, error) {
		loads = slices.DeleteFunc(loads, func(load client.Load) bool { return load.Offset > 0 && load.Digest != digest })
		if len(loads) == 0 {
			return match{stored: content}, f.checkParquetNotRetracted(ctx)
		}
		return match{load: slices.MaxFunc(loads, func(a, b client.Load) int { return cmp.Compare(a.Offset, b.Offset) }), stored: content}, nil
	})
	if err != nil {
		return err
	}
	if reader, err = openReader(); err == nil {
		f.source = &parquetSource{reader: reader, digest: digest, chunkBytes: f.chunkBytes, nextRow: int64(f.stored.Offset)}
	}
	return err
}

// sampleParquet adds all rows to f.sample, unless the load has a sample. The pass that stores the rows reports any fault of their content.
func (f *fileLoad) sampleParquet(openReader func() (*logformat.ParquetReader, error)) error {
	reader, err := openReader()
	for row := int64(0); err == nil && f.sample.length == 0 && row < reader.CountRows(); {
		rows, readErr := reader.ReadChunk(row, f.chunkBytes)
		if readErr != nil {
			break
		}
		rejects := f.sample.listOmittedRejects(rows.Parse)
		for index, record := range rows.ListFirstRecords(int(rows.EndRow - row)) {
			if len(rejects) > 0 && rejects[0].Offset == index {
				rejects = rejects[1:]
			} else {
				f.sample.addRecord(record)
			}
		}
		row = rows.EndRow
	}
	return err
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
