package consensus

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"path"

	"github.com/zeebo/xxh3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/vfs"
	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/catalog/kv"
)

// The log file is a sequence of records, one per fsync, so a crash can tear only the last:
//
//	record  = checksum:u64  length:u32  payload
//	payload = version  header  update      (first record)
//	payload = update                       (other records)
//	update  = term  vote  entries
//
// The checksum covers length and payload, and is seeded with the record's offset.
// An update replaces the entries at and after its first index.
const (
	logFileName       = "log"
	checksumBytes     = 8
	recordPrefixBytes = checksumBytes + 4
)

var errCorrupt = errors.New("directory is corrupt")

type logHeader struct {
	Identity identity `cbor:"1,keyasint"`
	Slot     slot     `cbor:"2,keyasint"`
	Start    position `cbor:"3,keyasint"`
}

// logFile stores a raftLog. After any error it must be closed and read again.
type logFile struct {
	fs        vfs.FS
	directory string
	file      vfs.File // nil before the first rewrite
	size      int
}

func (f *logFile) getPath() string { return path.Join(f.directory, logFileName) }

// readLog returns the stored log, which is the zero raftLog if there is no file.
func (f *logFile) readLog() (raftLog, error) {
	// An earlier process may have renamed the file without making that durable.
	if err := f.fs.SyncDirectory(f.directory); err != nil {
		return raftLog{}, err
	}
	content, err := f.fs.ReadFile(f.getPath())
	if errors.Is(err, fs.ErrNotExist) {
		return raftLog{}, nil
	} else if err != nil {
		return raftLog{}, classifyReadError(err)
	}
	return decodeLog(content)
}

// classifyReadError marks the error of a device as kv.ErrUnreadable.
func classifyReadError(err error) error {
	if kv.IsDeviceError(err) {
		return fmt.Errorf("%w: %w", kv.ErrUnreadable, err)
	}
	return err
}

// rewriteLog atomically replaces the file with log.
func (f *logFile) rewriteLog(log *raftLog) error {
	if err := f.close(); err != nil {
		return err
	}
	temporaryPath := f.getPath() + vfs.TemporarySuffix
	_ = f.fs.Remove(temporaryPath) // if a leftover cannot be removed, Create fails
	file, err := f.fs.Create(temporaryPath)
	if err != nil {
		return err
	}
	f.file, f.size = file, 0
	record := newRecord()
	record.PutUint(logVersion)
	record.PutBytes(wire.Marshal(logHeader{Identity: log.identity, Slot: log.slot, Start: log.start}))
	if err := f.writeUpdate(record, log.term, log.vote, log.entries); err != nil {
		return err
	}
	if err := f.fs.Rename(temporaryPath, f.getPath()); err != nil {
		return err
	}
	return f.fs.SyncDirectory(f.directory)
}

// appendUpdate durably appends one update, with one fsync.
func (f *logFile) appendUpdate(term, vote uint64, entries []*raftpb.Entry) error {
	return f.writeUpdate(newRecord(), term, vote, entries)
}

func newRecord() *wire.Writer { return &wire.Writer{Buffer: make([]byte, recordPrefixBytes, 512)} }

func (f *logFile) writeUpdate(record *wire.Writer, term, vote uint64, entries []*raftpb.Entry) error {
	record.PutUint(term)
	record.PutUint(vote)
	putEntries(record, entries)
	binary.LittleEndian.PutUint32(record.Buffer[checksumBytes:], uint32(len(record.Buffer)-recordPrefixBytes))
	binary.LittleEndian.PutUint64(record.Buffer, xxh3.HashSeed(record.Buffer[checksumBytes:], uint64(f.size)))
	f.size += len(record.Buffer)
	if _, err := f.file.Write(record.Buffer); err != nil {
		return err
	}
	return f.file.Sync()
}

// discard keeps the file for diagnosis, under a name that readLog ignores.
func (f *logFile) discard() error {
	if err := f.fs.Rename(f.getPath(), f.getPath()+".corrupt"); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return f.fs.SyncDirectory(f.directory)
}

func (f *logFile) close() error {
	file := f.file
	if f.file = nil; file == nil {
		return nil
	}
	return file.Close()
}

// decodeLog ignores a torn last record. Damage anywhere else is errCorrupt.
func decodeLog(content []byte) (raftLog, error) {
	var log raftLog
	offset := 0
	for payload := findRecord(content, 0); payload != nil; payload = findRecord(content, offset) {
		reader := wire.NewReader(payload)
		if offset == 0 {
			if err := readLogHeader(reader, &log); err != nil {
				return raftLog{}, err
			}
		}
		log.term, log.vote = reader.ReadUint(), reader.ReadUint()
		entries := readEntries(reader)
		if len(entries) > 0 {
			if _, ok := log.findPosition(entries[0].GetIndex() - 1); !ok {
				reader.Fail()
			}
		}
		if reader.Finish() != nil {
			return raftLog{}, fmt.Errorf("%w: the log record at offset %d is malformed", errCorrupt, offset)
		}
		log.appendEntries(entries)
		offset += recordPrefixBytes + len(payload)
	}
	isTornTail := offset > 0
	for later := offset + 1; isTornTail && later < len(content); later++ {
		isTornTail = findRecord(content, later) == nil
	}
	if !isTornTail {
		return raftLog{}, fmt.Errorf("%w: the log record at offset %d fails its checksum", errCorrupt, offset)
	}
	return log, nil
}

func readLogHeader(reader *wire.Reader, log *raftLog) error {
	version := reader.ReadUint()
	if log.isVersion1 = version == 1; version < 1 || version > logVersion {
		return errcode.New(errcode.Unsupported, "the consensus log has format version %d, expected 1 to %d", version, logVersion)
	}
	var header logHeader
	if err := wire.Unmarshal(reader.ReadBytes(), &header); err != nil {
		return fmt.Errorf("%w: %w", errCorrupt, err)
	}
	log.identity, log.slot, log.start = header.Identity, header.Slot, header.Start
	return nil
}

// findRecord returns the payload of the valid record at offset, or nil.
func findRecord(content []byte, offset int) []byte {
	record := content[offset:]
	if len(record) < recordPrefixBytes {
		return nil
	}
	end := recordPrefixBytes + int(binary.LittleEndian.Uint32(record[checksumBytes:]))
	if end > len(record) || binary.LittleEndian.Uint64(record) != xxh3.HashSeed(record[checksumBytes:end], uint64(offset)) {
		return nil
	}
	return record[recordPrefixBytes:end]
}
