package segment

import (
	"iter"
	"sort"

	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/storage/pagecache"
	"github.com/shardstat/shardstat/internal/storage/pagefile"
)

// A dictionary file is a segment without rows, whose columns are the chunks of some dictionaries.
// dictionaryNamesSection has a uint32 for each column: the name of its dictionary.
const dictionaryNamesSection sectionKind = 128

// DictionaryFile holds the dictionaries that a DictionaryWriter has written. It is safe for concurrent use.
type DictionaryFile struct {
	chunks *Segment
	names  []uint32
}

// OpenDictionaryFile reads the metadata of the dictionaries in file.
func OpenDictionaryFile(file *pagefile.Reader, access *pagecache.Access) (*DictionaryFile, error) {
	chunks, err := Open(file, access)
	if err != nil {
		return nil, err
	}
	names, err := file.FindSection(newTag(0, dictionaryNamesSection)).ReadAll(access)
	return &DictionaryFile{chunks: chunks, names: viewAs[uint32](names)}, err
}

// Dictionary is ascending distinct values, whose codes are their indexes. It may have more than MaxRows, so it is divided into chunks.
type Dictionary struct {
	DistinctCount int
	Chunks        []DictionaryChunk
}

// DictionaryChunk is the values from FirstCode on. Column numbers them from 0. It has at least one value, and no row.
type DictionaryChunk struct {
	FirstCode int
	Column    *Column
}

// OpenDictionary returns a dictionary whose page reads belong to access. It is empty if the file has none of that name.
func (f *DictionaryFile) OpenDictionary(name uint32, access *pagecache.Access) *Dictionary {
	dictionary, view := &Dictionary{}, f.chunks.WithAccess(access)
	for index, each := range f.names {
		if each == name {
			column := view.getStoredColumn(view.columnHeaders[index].id)
			dictionary.Chunks = append(dictionary.Chunks, DictionaryChunk{dictionary.DistinctCount, column})
			dictionary.DistinctCount += column.DistinctCount
		}
	}
	return dictionary
}

// FindChunk returns the chunk of a code below DistinctCount.
func (d *Dictionary) FindChunk(code int) DictionaryChunk {
	return d.Chunks[sort.Search(len(d.Chunks), func(index int) bool { return d.Chunks[index].FirstCode > code })-1]
}

// GetKey returns the value of a code below DistinctCount.
func (d *Dictionary) GetKey(code uint32) value.Key {
	chunk := d.FindChunk(int(code))
	return chunk.Column.GetKey(code - uint32(chunk.FirstCode))
}

// FindCode returns the number of values below key, which is the code of key if it is found.
func (d *Dictionary) FindCode(key value.Key) (code int, found bool) {
	if len(d.Chunks) == 0 {
		return 0, false
	}
	chunk := d.Chunks[sort.Search(len(d.Chunks)-1, func(index int) bool { return d.Chunks[index+1].Column.GetKey(0) > key })]
	code, found = chunk.Column.FindCode(key)
	return chunk.FirstCode + code, found
}

// ScanKeys is Column.ScanKeys: it yields the index and the value.Key of each of the ascending codes, in any order.
func (d *Dictionary) ScanKeys(codes []uint32) iter.Seq2[int, []byte] {
	return func(yield func(int, []byte) bool) {
		var chunkCodes []uint32
		for start := 0; start < len(codes); start += len(chunkCodes) {
			chunk := d.FindChunk(int(codes[start]))
			chunkCodes = append(chunkCodes[:0], codes[start]-uint32(chunk.FirstCode))
			for _, code := range codes[start+1:] {
				if int(code) >= chunk.FirstCode+chunk.Column.DistinctCount {
					break
				}
				chunkCodes = append(chunkCodes, code-uint32(chunk.FirstCode))
			}
			for index, key := range chunk.Column.ScanKeys(chunkCodes) {
				if !yield(start+index, key) {
					return
				}
			}
		}
	}
}

// LoadForQuery returns the result of create, which all calls of one query with an equal key share for as long as the page cache keeps it.
// The query's day file and its slim segments thus compute on a chunk only once. create must not wait, and costBytes bounds the result's memory.
func LoadForQuery[T any](chunk DictionaryChunk, key any, costBytes int, create func() T) T {
	type chunkKey struct {
		file   *pagefile.Reader
		column schema.ColumnID
		key    any
	}
	view := chunk.Column.segment
	value, _ := pagecache.FindQuerySlot[T](view.access, chunkKey{view.file, chunk.Column.GetID(), key}).Load(view.file.GetOwner(), view.access, func() (T, int, error) {
		return create(), costBytes, nil
	})
	return value
}

// ScanAllKeys yields each non-NULL code in ascending order, with its value.Key, which is valid only during its step.
func (d *Dictionary) ScanAllKeys() iter.Seq2[int, []byte] {
	return func(yield func(int, []byte) bool) {
		var key []byte
		for _, chunk := range d.Chunks {
			if chunk.Column.IsText() {
				for code, text := range chunk.Column.ScanTexts(0, chunk.Column.DistinctCount) {
					if !yield(chunk.FirstCode+code, text) {
						return
					}
				}
				continue
			}
			for code := range chunk.Column.DistinctCount {
				if key = chunk.Column.AppendKey(key[:0], uint32(code)); !yield(chunk.FirstCode+code, key) {
					return
				}
			}
		}
	}
}
