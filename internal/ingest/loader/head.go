package loader

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"

	"github.com/shardstat/shardstat/internal/ingest/logformat"
	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/value"
)

// headBytes holds a header and the first record.
const headBytes = 2 * logformat.MaxRecordBytes

// errNoRecords means that a file has no record to store now. It may have some later.
var errNoRecords = errors.New("no records")

// head is the beginning of a text file.
type head struct {
	parser *logformat.Parser
	table  destination
	// data ends with the first record.
	data []byte
	// fingerprint is the ID prefix of the loads whose files have this source and this first record.
	fingerprint string
	// paddedFingerprint is the fingerprint that release 0.1.0 gave a file with leading NUL bytes. It is empty for other files.
	paddedFingerprint string
	// start is view.start, and anchors identify the file if its first record is edited.
	start   int64
	anchors anchors
	// distinctiveBytes is the length of the shortest prefix that no unrelated file is expected to have.
	distinctiveBytes uint64
	// distinctiveHash covers that prefix, or the whole head if there is none. Unlike fingerprint, it differs between files with one banner.
	distinctiveHash string
	// validRecords are those of the first records that give a row.
	validRecords [][]byte
	banner       banner
}

// readHead returns errNoRecords if view has no complete record. After any error, the result has at most a parser.
func (l *Loader) readHead(ctx context.Context, file *input, view inputView) (head, error) {
	var err error
	if view.start, err = file.findContentStart(view); err != nil {
		return head{}, err
	}
	content, paddingBytes, err := file.openTextAfterPadding(view, 0)
	if err != nil {
		return head{}, err
	}
	defer content.Close()
	data := make([]byte, headBytes)
	length, isAtEnd, err := readAvailable(content, data)
	if err != nil {
		return head{}, err
	}
	data, isFinal := data[:length], isAtEnd && view.isFinal
	if isAtEnd && !isFinal {
		data = data[:bytes.LastIndexAny(data, "\r\n")+1]
	}
	parser, table, err := l.newParser(ctx, file.name, data, view.isFinal)
	if err != nil {
		return head{parser: parser}, err
	}
	header, records := data[:parser.GetHeaderLength()], data[parser.GetHeaderLength():]
	end := parser.FindRecordEnd(records, isFinal)
	// A file keeps its identity while its records expire.
	identityParser := parser.CloneWithoutTimeCutoff()
	banner := parseBanner(identityParser, data, isAtEnd, isFinal)
	switch {
	case end > 0 && (!banner.isWholeFile || banner.hasBadRecord):
		ignoredCount := len(banner.listIgnoredRecords())
		distinctiveBytes, validRecords := measureDistinctivePrefix(identityParser, records, isFinal, ignoredCount)
		distinctiveHash := computeHash(data[:min(distinctiveBytes, uint64(len(data)))])
		data = slices.Clone(data[:len(header)+end])
		firstRecord := bytes.TrimRight(data, "\r\n")
		return head{
			parser: parser, table: table, data: data, start: view.start,
			fingerprint: l.computeFingerprint(firstRecord), paddedFingerprint: l.computePaddedFingerprint(paddingBytes, firstRecord),
			anchors:          l.computeAnchors(file.name, header, parser.ListFirstRecords(records, isFinal, ignoredCount+anchorRecordCount), ignoredCount, parser.IsJSON()),
			distinctiveBytes: distinctiveBytes, distinctiveHash: distinctiveHash, validRecords: validRecords, banner: banner,
		}, nil
	case !isAtEnd:
		return head{}, fmt.Errorf("line %d: %w", 1+parser.CountLines(header), logformat.ErrLongRecord)
	case isFinal:
		return head{parser: parser}, cmp.Or(parser.CheckTrailer(data[banner.endOffset:], 1+parser.CountLines(data[:banner.endOffset])), errNoRecords)
	}
	return head{}, errNoRecords
}

func (h *head) isJSON() bool { return h.parser != nil && h.parser.IsJSON() }

// getFirstRecordTime returns Unix microseconds, or 0 if the first record has no time.
func (h *head) getFirstRecordTime() int64 {
	return h.getRecordTime(h.data[h.parser.GetHeaderLength():])
}

// getTimeRange returns the oldest and the newest time of validRecords, or zeros. One
// record does not order two files, because a server may log the time at which a long request began.
func (h *head) getTimeRange() (minTime, maxTime int64) {
	for _, record := range h.validRecords {
		if recordTime := h.getRecordTime(record); recordTime != 0 {
			minTime, maxTime = min(cmp.Or(minTime, recordTime), recordTime), max(maxTime, recordTime)
		}
	}
	return minTime, maxTime
}

func (h *head) getRecordTime(record []byte) int64 { return getRowTime(h.parseRow(record)) }

// parseRow returns nil unless record is valid.
func (h *head) parseRow(record []byte) []batch.Vector {
	if result, err := h.parser.CloneWithoutTimeCutoff().ParseChunk(record, 1); err == nil && result.Batch.RowCount > 0 {
		return result.Batch.Vectors
	}
	return nil
}

func getRowTime(row []batch.Vector) int64 {
	for _, vector := range row {
		if vector.Type == value.Timestamp {
			return vector.Numbers[0]
		}
	}
	return 0
}

// measureDistinctivePrefix returns the values for head.distinctiveBytes and head.validRecords. It counts only valid records, because
// every file of a log may begin with the same comments or banner, and one record may well equal another.
func measureDistinctivePrefix(parser *logformat.Parser, records []byte, isFinal bool, ignoredCount int) (length uint64, validRecords [][]byte) {
	length = math.MaxUint64
	rowBytes, offset := 0, 0
	for range ignoredCount + 2*anchorRecordCount {
		end := parser.FindRecordEnd(records[offset:], isFinal)
		if end == 0 {
			break
		}
		if result, err := parser.ParseChunk(records[offset:offset+end], 1); err == nil && result.Batch.RowCount > 0 {
			validRecords, rowBytes = append(validRecords, slices.Clone(records[offset:offset+end])), rowBytes+end
		}
		if offset += end; len(validRecords) >= 2 && rowBytes >= minDistinctiveBytes {
			length = min(length, uint64(parser.GetHeaderLength()+offset))
		}
	}
	return length, validRecords
}

// newParser returns the parser of the file that begins with data, and its table. It creates the table of an access log if that is missing.
func (l *Loader) newParser(ctx context.Context, fileName string, data []byte, isFinal bool) (*logformat.Parser, destination, error) {
	isEmpty := len(bytes.Trim(data, " \t\r\n\ufeff")) == 0
	format := cmp.Or(l.config.Format, logformat.InferFormat(fileName, data, &l.config.Options))
	switch {
	case isEmpty && l.config.Format == "":
		return nil, destination{}, errNoRecords
	case format == logformat.Parquet:
		return nil, destination{}, errors.New("a Parquet file compresses its own pages; decompress this one before loading it")
	case isPartialMagic(data):
		return nil, destination{}, &decodeError{io.ErrUnexpectedEOF}
	}
	// CSV is inferred for lack of a record if a log has only its banner yet.
	mayBeBanner := l.config.Format == "" && format == logformat.CSV && !logformat.HasCSVName(fileName) &&
		hasOnlyComments(data) && bytes.Count(data, []byte{'\n'}) < maxBannerRecords
	table, options, err := l.getDestination(ctx, getNewTableColumns(format))
	if errors.Is(err, errNoTable) && mayBeBanner {
		return nil, destination{}, errNoRecords
	} else if errors.Is(err, errNoTable) && format == logformat.CSV && l.config.Format == "" {
		return nil, destination{}, logformat.NewUnrecognizedError(data, l.config.Table)
	}
	if err != nil || isEmpty {
		return nil, destination{}, cmp.Or(err, errNoRecords)
	}
	parser, err := logformat.NewParser(format, table.Table, options, data)
	if err != nil && mayBeBanner && (!isFinal || errors.Is(err, logformat.ErrNoCSVHeader)) {
		return nil, destination{}, errNoRecords
	}
	if err == nil {
		l.reportOmission(parser.DescribeDiscardedFields(data))
		l.reportOmission(parser.DescribeUnfilledColumns(data))
	}
	if err != nil && l.config.Format == "" && !format.IsAccessLog() {
		err = fmt.Errorf("%w (the format was inferred as %s; --format overrides that)", err, format)
	}
	return parser, table, err
}

// isPartialMagic reports whether data is a compressed or Parquet file that ends within its magic number.
func isPartialMagic(data []byte) bool {
	return len(data) > 0 && slices.ContainsFunc([]string{"\x1f\x8b", "\x28\xb5\x2f\xfd", parquetMagic}, func(magic string) bool {
		return strings.HasPrefix(magic, string(data))
	})
}

// computeFingerprint returns the ID prefix of the loads of this source whose files begin with firstRecord.
func (l *Loader) computeFingerprint(firstRecord []byte) string {
	return l.hashWithSource(firstRecord) + "-"
}

// computePaddedFingerprint returns the value for head.paddedFingerprint. Release 0.1.0
// read the NUL bytes as part of the first record, and refused a record longer than headBytes.
func (l *Loader) computePaddedFingerprint(paddingBytes int64, firstRecord []byte) string {
	if paddingBytes == 0 || paddingBytes > headBytes {
		return ""
	}
	return l.computeFingerprint(append(make([]byte, paddingBytes), firstRecord...))
}

func (l *Loader) hashWithSource(data []byte) string {
	return computeHash(fmt.Appendf(nil, "%q %q %s", l.config.Source, l.config.Shard, data))
}

func computeHash(data []byte) string {
	sum := sha256.Sum256(data)
	return hex.EncodeToString(sum[:10])
}
