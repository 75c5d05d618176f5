package kv

import (
	"encoding/binary"
	"fmt"
	"hash/fnv"

	pebblevfs "github.com/cockroachdb/pebble/v2/vfs"
)

// The layout of bbolt's file format 2, in native byte order. bbolt itself cannot read a file that may be damaged:
// it maps the file, which turns an I/O error into SIGBUS, and follows a cycle of pages until the stack overflows.
const (
	pageHeaderBytes   = 16 // ID (8), type (2), element count (2), overflow count (4)
	elementBytes      = 16 // branch: offset (4), key size (4), page ID (8); leaf: flags, offset, key size, value size (4 each)
	bucketHeaderBytes = 16 // root page ID (8), sequence (8); the root page follows if its ID is 0
	// metaBytes: magic, version, page size, flags (4 each); root bucket (16); free list, page count, transaction, checksum (8 each)
	metaBytes      = 64
	branchPageType = 1
	leafPageType   = 2
	minPageBytes   = 4 << 10
	maxPageBytes   = 64 << 10
	// maxPageDepth is above the depth of any bucket, since a branch page has at least two children.
	maxPageDepth = 64
	// maxOverflowBytes is far above the size of a page with the largest records.
	maxOverflowBytes = 64 << 20
)

var native = binary.NativeEndian

// boltFile reads the latest transaction of a bbolt file.
type boltFile struct {
	file                                pebblevfs.File
	pageBytes, pageCount, transactionID uint64
	root                                boltBucket
}

type boltBucket struct {
	rootID, sequence uint64
	// inlinePage is the root page if rootID is 0.
	inlinePage []byte
}

// openBoltFile chooses the newer of the two meta pages, among those that match their checksums.
func openBoltFile(file pebblevfs.File) (*boltFile, error) {
	var newest *boltFile
	// The second meta page is at the page size, which a damaged first one does not tell.
	for offset := uint64(0); offset <= maxPageBytes; offset = max(minPageBytes, 2*offset) {
		meta, checksum := make([]byte, metaBytes), fnv.New64a()
		if _, err := file.ReadAt(meta, int64(offset+pageHeaderBytes)); err != nil && newest == nil {
			return nil, classifyReadError(err)
		}
		checksum.Write(meta[:metaBytes-8])
		found := &boltFile{
			file: file, pageBytes: uint64(native.Uint32(meta[8:])), root: boltBucket{rootID: native.Uint64(meta[16:])},
			pageCount: native.Uint64(meta[40:]), transactionID: native.Uint64(meta[48:]),
		}
		if checksum.Sum64() == native.Uint64(meta[metaBytes-8:]) && (newest == nil || found.transactionID > newest.transactionID) {
			newest = found
		}
		if newest != nil && offset >= newest.pageBytes {
			return newest, nil
		}
	}
	return nil, fmt.Errorf("%w: both meta pages fail their checksums", ErrCorrupt)
}

func (f *boltFile) listBuckets() (map[string]boltBucket, error) {
	buckets := map[string]boltBucket{}
	return buckets, f.walkBucket(f.root, func(name, header []byte) error {
		if _, isRepeated := buckets[string(name)]; isRepeated || len(header) < bucketHeaderBytes {
			return fmt.Errorf("%w: bucket %.64q is repeated or malformed", ErrCorrupt, name)
		}
		buckets[string(name)] = boltBucket{rootID: native.Uint64(header), sequence: native.Uint64(header[8:]), inlinePage: header[bucketHeaderBytes:]}
		return nil
	})
}

// walkBucket visits the pairs of bucket in their stored order, until the first error.
func (f *boltFile) walkBucket(bucket boltBucket, visit func(key, value []byte) error) error {
	if bucket.rootID == 0 {
		return f.walkElements(bucket.inlinePage, 0, visit)
	}
	return f.walkPage(bucket.rootID, 0, visit)
}

func (f *boltFile) walkPage(id uint64, depth int, visit func(key, value []byte) error) error {
	if id >= f.pageCount || depth > maxPageDepth {
		return fmt.Errorf("%w: page %d of %d is at depth %d", ErrCorrupt, id, f.pageCount, depth)
	}
	page := make([]byte, f.pageBytes)
	_, err := f.file.ReadAt(page, int64(id*f.pageBytes))
	if overflowBytes := uint64(native.Uint32(page[12:])) * f.pageBytes; err == nil && overflowBytes > 0 {
		page = make([]byte, f.pageBytes+min(overflowBytes, maxOverflowBytes))
		_, err = f.file.ReadAt(page, int64(id*f.pageBytes))
	}
	if err != nil {
		return classifyReadError(fmt.Errorf("page %d: %w", id, err))
	}
	return f.walkElements(page, depth, visit)
}

func (f *boltFile) walkElements(page []byte, depth int, visit func(key, value []byte) error) (err error) {
	if len(page) < pageHeaderBytes {
		return fmt.Errorf("%w: an inline page has only %d bytes", ErrCorrupt, len(page))
	}
	pageType, count := native.Uint16(page[8:]), int(native.Uint16(page[10:]))
	if pageType != branchPageType && pageType != leafPageType || pageHeaderBytes+count*elementBytes > len(page) {
		return fmt.Errorf("%w: a page of %d bytes has type %#x and %d elements", ErrCorrupt, len(page), pageType, count)
	}
	for index := 0; index < count && err == nil; index++ {
		element := page[pageHeaderBytes+index*elementBytes:]
		if pageType == branchPageType {
			err = f.walkPage(native.Uint64(element[8:]), depth+1, visit)
			continue
		}
		keyStart := int(native.Uint32(element[4:]))
		keyEnd := keyStart + int(native.Uint32(element[8:]))
		valueEnd := keyEnd + int(native.Uint32(element[12:]))
		if valueEnd > len(element) {
			return fmt.Errorf("%w: element %d exceeds its page of %d bytes", ErrCorrupt, index, len(page))
		}
		err = visit(element[keyStart:keyEnd], element[keyEnd:valueEnd])
	}
	return err
}
