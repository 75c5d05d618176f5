package loader

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/ingest/logformat"
)

// headBytes holds a header and the first record.
const headBytes = 2 * logformat.MaxRecordBytes

// errNoRecords means that a file has no record to store now. It may have some later.
var errNoRecords = errors.New("no records")

// head is the beginning of a text file.
type head struct {
	parser *logformat.Parser
	// data ends with the first record.
	data []byte
	// fingerprint is the ID prefix of the loads whose files have this source and this first record.
	fingerprint string
}

// identify finds the file's load, or allocates an ID for a new one, and sets f.source and f.stored.
func (f *fileLoad) identify(ctx context.Context, view view) error {
	if f.config.Format == logformat.Parquet || (f.config.Format == "" && f.file.getEncoding(view) == parquetEncoding) {
		return f.identifyParquet(ctx, view)
	}
	head, err := f.readHead(ctx, f.file, view)
	if err != nil {
		return err
	}
	loads, err := f.config.Cluster.ListLoads(ctx, f.config.Table, head.fingerprint)
	if err != nil {
		return err
	}
	content, err := f.file.openText(view, 0)
	if err != nil {
		return err
	}
	defer content.Close()
	match, err := matchLoads(content, loads, head.parser.CountLines)
	if err != nil {
		return err
	}
	if match.load.ID == "" {
		match.load.ID = allocateLoadID(head.fingerprint, loads)
		if len(loads) > 0 {
			f.notify("%s: begins like load %s and then differs; loading it as a separate file", f.file.name, loads[0].ID)
		}
	}
	f.setLoad(match.load)
	if match.stored == nil {
		return errNoRecords
	}
	f.source = &textSource{
		file: f.file, parser: head.parser, chunkBytes: f.config.ChunkBytes, loadID: match.load.ID,
		prefix: match.stored, head: head.data,
	}
	return nil
}

func (f *fileLoad) setLoad(load client.Load) {
	f.stored, f.summary.LoadID = load, load.ID
	f.summary.PriorCount = load.Records - min(load.Records, f.summary.StoredCount)
}

// readHead returns errNoRecords if view has no complete record.
func (l *Loader) readHead(ctx context.Context, file *input, view view) (head, error) {
	content, err := file.openText(view, 0)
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
	isEmpty := len(bytes.Trim(data, " \t\r\n\ufeff")) == 0
	format := cmp.Or(l.config.Format, logformat.InferFormat(file.name, data, &l.config.Options))
	switch {
	case isEmpty && l.config.Format == "":
		return head{}, errNoRecords
	case format == logformat.Parquet:
		return head{}, errors.New("a Parquet file compresses its own pages; decompress this one before loading it")
	}
	table, err := l.getTable(ctx, l.config.Table, getNewTableColumns(format))
	if errors.Is(err, errNoTable) && format == logformat.CSV && l.config.Format == "" {
		return head{}, logformat.NewUnrecognizedError(data, l.config.Table)
	}
	if err != nil || isEmpty {
		return head{}, cmp.Or(err, errNoRecords)
	}
	parser, err := logformat.NewParser(format, table, l.config.Options, data)
	if err == nil && view.isFinal {
		err = parser.CheckMappedFields(data)
	}
	if err != nil && l.config.Format == "" && !format.IsAccessLog() {
		return head{}, fmt.Errorf("%w (the format was inferred as %s; --format overrides that)", err, format)
	} else if err != nil {
		return head{}, err
	}
	header, records := data[:parser.GetHeaderLength()], data[parser.GetHeaderLength():]
	end := parser.FindRecordEnd(records, isFinal)
	switch {
	case end > 0:
		data = slices.Clone(data[:len(header)+end])
		return head{parser: parser, data: data, fingerprint: l.computeFingerprint(bytes.TrimRight(data, "\r\n"))}, nil
	case !isAtEnd:
		return head{}, fmt.Errorf("line %d: %w", 1+parser.CountLines(header), logformat.ErrLongRecord)
	case isFinal:
		return head{}, cmp.Or(parser.CheckTrailer(records, 1+parser.CountLines(header)), errNoRecords)
	}
	return head{}, errNoRecords
}

func (l *Loader) computeFingerprint(firstRecord []byte) string {
	sum := sha256.Sum256(fmt.Appendf(nil, "%q %q %s", l.config.Source, l.config.Shard, firstRecord))
	return hex.EncodeToString(sum[:10]) + "-"
}

// allocateLoadID returns the first unused ID with the given fingerprint.
func allocateLoadID(fingerprint string, loads []client.Load) string {
	for variant := 0; ; variant++ {
		id := fingerprint + strconv.Itoa(variant)
		if !slices.ContainsFunc(loads, func(load client.Load) bool { return load.ID == id }) {
			return id
		}
	}
}

// findLoad returns the catalog's entry, which is at offset 0 if there is none.
func (l *Loader) findLoad(ctx context.Context, table, id string) (client.Load, error) {
	loads, err := l.config.Cluster.ListLoads(ctx, table, id)
	if index := slices.IndexFunc(loads, func(load client.Load) bool { return load.ID == id }); index >= 0 {
		return loads[index], nil
	}
	return client.Load{ID: id}, err
}

// getLoadName returns the text that identifies the file to people. It is ASCII, to fit in a header.
func (f *fileLoad) getLoadName() string {
	const maxLength = 200
	name := strings.Trim(strconv.QuoteToASCII(f.config.Source+":"+f.file.name), `"`)
	return name[max(0, len(name)-maxLength):]
}
