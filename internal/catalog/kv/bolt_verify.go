package kv

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"runtime/debug"
	"syscall"

	"go.etcd.io/bbolt"
)

// catchFaults runs read, which follows unverified pages. A corrupt page causes a panic or a memory fault.
func catchFaults(read func()) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("%w: %v", ErrCorrupt, cause)
		}
	}()
	read()
	return nil
}

// version0Bucket identifies a file without digests, which is refused and not discarded as corrupt.
const version0Bucket = "pairs"

// mappedFile is the state of a file at Open, read without bbolt.
type mappedFile struct {
	root rawBucket
	tree digestTree
}

func mapFile(transaction *bbolt.Tx, fileBytes int64) (*mappedFile, error) {
	if transaction.Size() > fileBytes {
		return nil, fmt.Errorf("%w: the file has %d bytes, expected %d", ErrCorrupt, fileBytes, transaction.Size())
	}
	file, err := os.Open(transaction.DB().Path())
	if err != nil {
		return nil, err
	}
	defer file.Close()
	content, err := syscall.Mmap(int(file.Fd()), 0, int(transaction.Size()), syscall.PROT_READ, syscall.MAP_SHARED)
	if err != nil {
		return nil, err
	}
	mapped := &mappedFile{root: rawBucket{file: content, pageBytes: uint64(transaction.DB().Info().PageSize)}}
	fault := catchFaults(func() {
		mapped.root.root = mapped.root.getPage(uint64(transaction.Cursor().Bucket().Root()))
		if name, _ := mapped.root.findFloor([]byte(version0Bucket)); string(name) == version0Bucket {
			err = errors.New("the file has format version 0; this release reads version 1")
			return
		}
		for level := range mapped.tree {
			mapped.tree[level] = mapped.root.openChild(getBucketName(level))
		}
		if id := mapped.root.openChild(getBucketName(rootLevel)).sequence; id != uint64(transaction.ID()) {
			panic(fmt.Sprintf("the root is of transaction %d, expected %d", id, transaction.ID()))
		}
	})
	if err := cmp.Or(fault, err); err != nil {
		return nil, errors.Join(err, mapped.close())
	}
	return mapped, nil
}

func (f *mappedFile) close() error { return syscall.Munmap(f.root.file) }

// verifyContent checks every pair, digest and page. No commit may run concurrently.
func (f *mappedFile) verifyContent(ctx context.Context, transaction *bbolt.Tx) (err error) {
	fault := catchFaults(func() {
		// Only a complete walk rules out a cycle of pages, so it precedes bbolt's first read.
		for _, bucket := range append(f.tree[:], f.root) {
			for range bucket.scanFrom(nil) {
				if err = ctx.Err(); err != nil {
					return
				}
			}
		}
		for level, bucket := range openBoltTree(transaction).buckets {
			if err = f.tree.verifyLevel(ctx, level, bucket); err != nil {
				return
			}
		}
		err = verifyPages(transaction)
	})
	return cmp.Or(fault, err)
}

// verifyLevel checks that a scan and a search of bucket return exactly the pairs that the digests cover.
func (t *digestTree) verifyLevel(ctx context.Context, level int, bucket *bbolt.Bucket) error {
	scan, search := bucket.Cursor(), bucket.Cursor()
	key, stored := scan.First()
	for expected, err := range t.scanRanges(level, nil) {
		if err != nil {
			return err
		}
		if err := ctx.Err(); err != nil {
			return err
		}
		// A scan does not read the keys of branch pages, but a search does.
		foundKey, foundStored := search.Seek(expected.key)
		if !expected.isStoredAs(key, stored) || !bytes.Equal(foundKey, key) || !bytes.Equal(foundStored, stored) {
			return fmt.Errorf("%w: a scan or a search of level %d misses key %.64q", ErrCorrupt, level, expected.key)
		}
		key, stored = scan.Next()
	}
	if key != nil {
		return fmt.Errorf("%w: level %d has a pair that no digest covers", ErrCorrupt, level)
	}
	return nil
}

// verifyPages checks the allocation of pages, on which later commits depend. Tx.Check runs
// last, because a fault or a huge overflow count in its goroutine would end the process.
func verifyPages(transaction *bbolt.Tx) error {
	const metaPageCount = 2
	pageCount := int(transaction.Size()) / transaction.DB().Info().PageSize
	id := metaPageCount
	for ; id < pageCount; id++ {
		page, err := transaction.Page(id)
		if err != nil {
			return err
		}
		if page.Type != "free" {
			id += page.OverflowCount
		}
	}
	if id != pageCount {
		return fmt.Errorf("%w: the pages end at %d, expected %d", ErrCorrupt, id, pageCount)
	}
	var lastErr error
	for err := range transaction.Check(bbolt.WithKVStringer(lengthStringer{})) {
		lastErr = fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return lastErr
}

// lengthStringer keeps Tx.Check from reading a key whose length is corrupt.
type lengthStringer struct{}

func (lengthStringer) KeyToString(key []byte) string { return fmt.Sprintf("(%d bytes)", len(key)) }

func (s lengthStringer) ValueToString(value []byte) string { return s.KeyToString(value) }
