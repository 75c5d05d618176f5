package kv

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"strings"

	pebblevfs "github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"
)

// maskingFS makes Pebble's checksums detect a misplaced page. They cover only a block's content, so a
// page that the disk has written to the wrong file would pass if its blocks had the same offsets and
// sizes, which is likely among the small tables of successive commits. maskingFS XORs each table with a
// stream that depends on its name and on the offset, so bytes in any other position decode to noise.
// The stream is AES-CTR because that is fast and seekable. The key is no secret.
type maskingFS struct{ pebblevfs.FS }

func (f *maskingFS) Create(name string, category pebblevfs.DiskWriteCategory) (pebblevfs.File, error) {
	file, err := f.FS.Create(name, category)
	return f.maskTable(name, file, err)
}

func (f *maskingFS) Open(name string, options ...pebblevfs.OpenOption) (pebblevfs.File, error) {
	file, err := f.FS.Open(name, options...)
	return f.maskTable(name, file, err)
}

func (f *maskingFS) maskTable(name string, file pebblevfs.File, err error) (pebblevfs.File, error) {
	if err != nil || !strings.HasSuffix(name, ".sst") {
		return file, err
	}
	key := xxh3.HashString128(f.PathBase(name)).Bytes()
	block, err := aes.NewCipher(key[:])
	return &maskedTable{File: file, block: block}, err
}

// maskedTable supports the two ways in which Pebble accesses a table: sequential writes and ReadAt.
type maskedTable struct {
	pebblevfs.File
	block        cipher.Block
	writtenBytes int64
}

func (t *maskedTable) applyMask(data []byte, offset int64) {
	var counter, skipped [aes.BlockSize]byte
	binary.BigEndian.PutUint64(counter[aes.BlockSize-8:], uint64(offset/aes.BlockSize))
	stream := cipher.NewCTR(t.block, counter[:])
	stream.XORKeyStream(skipped[:], skipped[:offset%aes.BlockSize])
	stream.XORKeyStream(data, data)
}

// Write modifies data, which pebblevfs.File allows.
func (t *maskedTable) Write(data []byte) (int, error) {
	t.applyMask(data, t.writtenBytes)
	t.writtenBytes += int64(len(data))
	return t.File.Write(data)
}

func (t *maskedTable) ReadAt(buffer []byte, offset int64) (int, error) {
	readBytes, err := t.File.ReadAt(buffer, offset)
	t.applyMask(buffer[:readBytes], offset)
	return readBytes, err
}
