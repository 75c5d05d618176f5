package store

import (
	"sync"

	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/base/vfs"
	"github.com/shardstat/shardstat/internal/storage/pagecache"
	"github.com/shardstat/shardstat/internal/storage/pagefile"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// privateFiles opens the inputs of a dayTask. That reads single values, so it cannot
// bypass the cache. One of its own keeps its pages out of that of the queries.
type privateFiles struct {
	cache *pagecache.Cache
	owner *pagecache.Owner

	mu      sync.Mutex
	readers map[*sharedFile]*pagefile.Reader
}

func (s *Store) getPrivateCacheBytes() int64 {
	const classDivisor, maxBytes = 16, 16 << 20
	return min(s.config.Resources.Memory.GetMaxReservationBytes(memory.Merge)/classDivisor, maxBytes)
}

func (s *Store) newPrivateFiles() *privateFiles {
	cache := pagecache.New(s.getPrivateCacheBytes())
	return &privateFiles{cache: cache, owner: cache.NewOwner(), readers: map[*sharedFile]*pagefile.Reader{}}
}

func (f *privateFiles) close() {
	for shared := range f.readers {
		shared.release()
	}
}

func (f *privateFiles) openFile(id FileID, file vfs.Reader, onError func(error)) (*pagefile.Reader, error) {
	config := newPageFileConfig(id, file)
	config.Source, config.Owner, config.OnError = readaheadFile{file}, f.owner, onError
	return pagefile.Open(config, nil)
}

// openSharedFile keeps a reference to shared until close.
func (f *privateFiles) openSharedFile(shared *sharedFile) (*pagefile.Reader, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.readers[shared] == nil {
		reader, err := f.openFile(shared.id, shared.file, shared.reportDamage)
		if err != nil {
			return nil, err
		}
		f.readers[shared] = reader
		shared.referenceCount.Add(1)
	}
	return f.readers[shared], nil
}

// openDictionary returns nil for nil.
func (f *privateFiles) openDictionary(shared *sharedFile) (*segment.DictionaryFile, error) {
	if shared == nil {
		return nil, nil
	}
	reader, err := f.openSharedFile(shared)
	if err != nil {
		return nil, err
	}
	return segment.OpenDictionaryFile(reader, nil)
}

// openSegment requires that the caller keeps its reference to p.
func (f *privateFiles) openSegment(p *part) (*segment.Segment, error) {
	return f.openSegmentFile(p.getID(), p.file, p.dictionary, p.reportDamage)
}

func (f *privateFiles) openSegmentFile(id FileID, file vfs.Reader, dictionary *sharedFile, onError func(error)) (*segment.Segment, error) {
	reader, err := f.openFile(id, file, onError)
	if err != nil {
		return nil, err
	}
	return segment.OpenWithDictionary(reader, nil, func(*pagecache.Access) (*segment.DictionaryFile, error) { return f.openDictionary(dictionary) })
}

// readaheadFile has the operating system read ahead of any number of sequential readers. Its own
// readahead is off for the sake of queries, and a build would otherwise wait for the disk at each page.
type readaheadFile struct{ vfs.Reader }

func (f readaheadFile) ReadAt(buffer []byte, offset int64) (int, error) {
	const stepBytes = 128 << 10
	if end := offset + int64(len(buffer)); offset/stepBytes != end/stepBytes {
		f.Prefetch(end, 2*stepBytes)
	}
	return f.Reader.ReadAt(buffer, offset)
}
