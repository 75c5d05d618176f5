package kv

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"iter"
	"sort"
)

// The layout of bbolt's file format 2, in native byte order.
const (
	pageHeaderBytes   = 16 // ID (8), type (2), element count (2), overflow count (4)
	elementBytes      = 16 // branch: offset (4), key size (4), page ID (8); leaf: flags, offset, key size, value size (4 each)
	bucketHeaderBytes = 16 // root page ID (8), sequence (8); the root page follows if its ID is 0
	branchPageType    = 1
	leafPageType      = 2
	// maxPageDepth is above the depth of any bucket, since a branch page has at least two children.
	maxPageDepth = 64
)

// rawBucket reads a bucket from the bytes of an unverified file, and panics if its
// pages are malformed. bbolt's cursor cannot be used: it follows a cycle of
// corrupt page IDs until the stack overflows, which ends the process.
type rawBucket struct {
	file      []byte
	pageBytes uint64
	root      rawPage
	sequence  uint64
}

// rawPage starts at a page header, and extends past the end of the page.
type rawPage []byte

func (p rawPage) getType() uint16 { return binary.NativeEndian.Uint16(p[8:]) }

func (p rawPage) getElementCount() int { return int(binary.NativeEndian.Uint16(p[10:])) }

// getElement returns a leaf's key and value, or a branch's key and encoded page ID.
func (p rawPage) getElement(index int) (key, value []byte) {
	element := p[pageHeaderBytes+index*elementBytes:]
	getField := func(field int) uint32 { return binary.NativeEndian.Uint32(element[4*field:]) }
	if p.getType() == branchPageType {
		return element[getField(0):][:getField(1):getField(1)], element[8:elementBytes]
	}
	content := element[getField(1):]
	return content[:getField(2):getField(2)], content[getField(2):][:getField(3)]
}

func (b rawBucket) getPage(id uint64) rawPage { return b.file[id*b.pageBytes:] }

func (b rawBucket) openChild(name []byte) rawBucket {
	key, header := b.findFloor(name)
	if !bytes.Equal(key, name) {
		panic(fmt.Sprintf("bucket %q is missing", name))
	}
	b.root, b.sequence = header[bucketHeaderBytes:], binary.NativeEndian.Uint64(header[8:])
	if id := binary.NativeEndian.Uint64(header); id != 0 {
		b.root = b.getPage(id)
	}
	return b
}

func (b rawBucket) scanFrom(start []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, stored []byte) bool) { b.walkPage(b.root, start, +1, 0, yield) }
}

func (b rawBucket) findFloor(limit []byte) (key, stored []byte) {
	b.walkPage(b.root, limit, -1, 0, func(foundKey, foundStored []byte) bool {
		key, stored = foundKey, foundStored
		return false
	})
	return key, stored
}

// walkPage yields the pairs under page from start on, ascending if step is +1 and
// descending if it is -1. It reports whether yield asks for more.
func (b rawBucket) walkPage(page rawPage, start []byte, step, depth int, yield func(key, stored []byte) bool) bool {
	count, isLeaf := page.getElementCount(), page.getType() == leafPageType
	if depth > maxPageDepth || !isLeaf && (page.getType() != branchPageType || count == 0) {
		panic(fmt.Sprintf("a page at depth %d has type %#x and %d elements", depth, page.getType(), count))
	}
	firstAbove := sort.Search(count, func(index int) bool {
		key, _ := page.getElement(index)
		return bytes.Compare(key, start) > 0
	})
	for index := max(firstAbove-1, 0); index >= 0 && index < count; index += step {
		key, value := page.getElement(index)
		if isLeaf {
			if bytes.Compare(key, start) != -step && !yield(key, value) {
				return false
			}
		} else if !b.walkPage(b.getPage(binary.NativeEndian.Uint64(value)), start, step, depth+1, yield) {
			return false
		}
	}
	return true
}
