package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"path"

	"github.com/shardstat/shardstat/internal/base/crc32c"
	"github.com/shardstat/shardstat/internal/base/vfs"
)

// The header of a file repeats its name without the token, so that a misplaced file is detected:
//
//	"SSEXTENT" | version (4 bytes) | CRC-32C of the rest (4) | extent (8) | start (4) | end (4) | dictionary (8) | day part number (1) | zeros
const (
	headerMagic   = "SSEXTENT"
	formatVersion = 2
	// version1 is the version of release 0.1.0, whose segment files are converted.
	version1       = 1
	versionOffset  = 8
	checksumOffset = 12
	fieldsOffset   = 16
	headerBytes    = 64
)

var errUnsupportedVersion = errors.New("unsupported format version")

func (s *Store) getPath(id FileID) string { return s.getNamePath(id.formatName()) }

func (s *Store) getNamePath(name string) string { return path.Join(s.config.Directory, name) }

func encodeHeader(id FileID, version uint32) []byte {
	header := make([]byte, fieldsOffset, headerBytes)
	header = binary.LittleEndian.AppendUint64(header, uint64(id.Extent))
	header = binary.LittleEndian.AppendUint32(header, uint32(id.Start))
	header = binary.LittleEndian.AppendUint32(header, uint32(id.End))
	header = append(binary.LittleEndian.AppendUint64(header, uint64(id.Dictionary)), id.DayPartNumber)[:headerBytes]
	copy(header, headerMagic)
	binary.LittleEndian.PutUint32(header[versionOffset:], version)
	binary.LittleEndian.PutUint32(header[checksumOffset:], computeHeaderChecksum(header))
	return header
}

// computeHeaderChecksum covers the version, which tells a later format from a flipped bit.
func computeHeaderChecksum(header []byte) uint32 {
	return crc32c.Compute(header[:checksumOffset], header[fieldsOffset:headerBytes])
}

// checkHeader checks that header is that of id, and returns its version.
func checkHeader(header []byte, id FileID) (version uint32, err error) {
	if len(header) != headerBytes || binary.LittleEndian.Uint32(header[checksumOffset:]) != computeHeaderChecksum(header) {
		return 0, fmt.Errorf("header of %s is truncated or fails its checksum", id.formatName())
	}
	if version = binary.LittleEndian.Uint32(header[versionOffset:]); version != formatVersion && version != version1 {
		return 0, fmt.Errorf("%s has %w %d, expected at most %d", id.formatName(), errUnsupportedVersion, version, formatVersion)
	}
	if !bytes.Equal(header, encodeHeader(id, version)) {
		return 0, fmt.Errorf("header of %s names another file", id.formatName())
	}
	return version, nil
}

// openSegmentFile opens the file of id, and returns the version in its header.
func (s *Store) openSegmentFile(id FileID) (file vfs.Reader, version uint32, err error) {
	if file, err = s.config.FS.Open(s.getPath(id)); err != nil {
		return nil, 0, err
	}
	if version, err = readSegmentVersion(file, id); err != nil {
		return nil, 0, errors.Join(err, file.Close())
	}
	return file, version, nil
}

// readSegmentVersion checks that file has the header of id.
func readSegmentVersion(file vfs.Reader, id FileID) (uint32, error) {
	header := make([]byte, headerBytes)
	if count, err := file.ReadAt(header, 0); count < headerBytes {
		return 0, fmt.Errorf("header of %s: %w", id.formatName(), err)
	}
	return checkHeader(header, id)
}
