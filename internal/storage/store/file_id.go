package store

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/model/snapshot"
)

// All files of a store are in one directory. A tokenFS adds the token of the copy to these names:
//
//	<extent>-<start>-<start>.log             a write-ahead log: the header record, then one record per batch from start
//	<extent>-<start>-<end>.segment           a page file with the segment of the batches in [start, end)
//	<extent>-<start>-<end>.<digest>.segment  the same as a slim segment, whose key texts are in the dictionary with that digest
//	<extent>-0-0.<digest>.dictionary         a page file with the keys of all batches
//	<extent>-<count>-<end>.<index>.day       a page file with another part of the day file, which is derived from the batches below
//	                                         end without count retracted ones. Its successor can so be built beside it.
const (
	logSuffix        = "log"
	segmentSuffix    = "segment"
	dictionarySuffix = "dictionary"
	dayPartSuffix    = "day"
)

// DictionaryID is the digest of the pages of a dictionary, and is never 0. Copies that have built equal dictionaries
// can thus exchange slim segments, and others cannot confuse theirs.
type DictionaryID uint64

// FileID identifies a file by what it holds. A log and a dictionary have an empty span. Backups store this type.
type FileID struct {
	Extent snapshot.ExtentID
	snapshot.Span
	// Dictionary is set for a dictionary, and for a slim segment.
	Dictionary DictionaryID
	// DayPartNumber is 1 plus the index of a part of a day file, and 0 for any other file.
	DayPartNumber uint8
}

func (id FileID) isLog() bool        { return id.Start == id.End && id.Dictionary == 0 }
func (id FileID) isDictionary() bool { return id.Start == id.End && id.Dictionary != 0 }
func (id FileID) isDayPart() bool    { return id.DayPartNumber != 0 }
func (id FileID) isSegment() bool    { return id.Start < id.End && !id.isDayPart() }
func (id FileID) isSlim() bool       { return id.Start < id.End && id.Dictionary != 0 }

// getDictionaryFile returns the ID of the dictionary that a slim segment needs.
func (id FileID) getDictionaryFile() FileID {
	return FileID{Extent: id.Extent, Dictionary: id.Dictionary}
}

func (id FileID) formatName() string {
	suffix := segmentSuffix
	switch {
	case id.isLog():
		suffix = logSuffix
	case id.isDayPart():
		suffix = fmt.Sprintf("%d.%s", id.DayPartNumber-1, dayPartSuffix)
	case id.isDictionary():
		suffix = fmt.Sprintf("%016x.%s", id.Dictionary, dictionarySuffix)
	case id.isSlim():
		suffix = fmt.Sprintf("%016x.%s", id.Dictionary, segmentSuffix)
	}
	return fmt.Sprintf("%s%d-%d.%s", formatExtentPrefix(id.Extent), id.Start, id.End, suffix)
}

func formatExtentPrefix(extent snapshot.ExtentID) string { return fmt.Sprintf("%d-", extent) }

// parseFileName is the inverse of formatName.
func parseFileName(name string) (id FileID, ok bool) {
	_, err := fmt.Sscanf(name, "%d-%d-%d", &id.Extent, &id.Start, &id.End)
	// A field that is no number leaves a zero, and so fails the comparison below.
	if fields := strings.Split(name, "."); len(fields) == 3 && fields[2] == dayPartSuffix {
		index, _ := strconv.ParseUint(fields[1], 10, 8)
		id.DayPartNumber = uint8(index) + 1
	} else if len(fields) == 3 {
		digest, _ := strconv.ParseUint(fields[1], 16, 64)
		id.Dictionary = DictionaryID(digest)
	}
	return id, err == nil && id.Start <= id.End && id.formatName() == name
}

// The releases before 0.4.0 encoded a FileID as an array of its first three numbers.
const legacyFieldCount, fileIDFieldCount = 3, 5

// MarshalCBOR implements cbor.Marshaler.
func (id FileID) MarshalCBOR() ([]byte, error) {
	fields := []uint64{uint64(id.Extent), uint64(id.Start), uint64(id.End), uint64(id.Dictionary), uint64(id.DayPartNumber)}
	if id.Dictionary == 0 && !id.isDayPart() {
		fields = fields[:legacyFieldCount]
	}
	return wire.Marshal(fields), nil
}

// UnmarshalCBOR implements cbor.Unmarshaler.
func (id *FileID) UnmarshalCBOR(encoded []byte) error {
	var fields []uint64
	if err := wire.Unmarshal(encoded, &fields); err != nil {
		return err
	}
	if len(fields) == legacyFieldCount {
		fields = append(fields, 0, 0)
	}
	if len(fields) != fileIDFieldCount {
		return fmt.Errorf("file ID has %d fields, expected %d or %d", len(fields), legacyFieldCount, fileIDFieldCount)
	}
	*id = FileID{
		Extent: snapshot.ExtentID(fields[0]), Span: snapshot.Span{Start: snapshot.Sequence(fields[1]), End: snapshot.Sequence(fields[2])},
		Dictionary: DictionaryID(fields[3]), DayPartNumber: uint8(fields[4]),
	}
	return nil
}
