package dayfiletest

import (
	"bytes"
	"context"
	"sync"

	"github.com/shardstat/shardstat/internal/storage/pagefile"
)

// Storage is a daybuild.Storage in memory. Its readers verify each page, so a test may damage Parts. The zero value is empty.
type Storage struct {
	// Parts holds the bytes of each part.
	Parts map[int][]byte
	// BeforeWrite, if set, is called before a part or a scratch file is stored. Its error fails the write.
	BeforeWrite func() error
	// WrittenParts lists the indexes of all successful calls of WritePart, and ScratchFileCount counts the files that have not been removed.
	WrittenParts     []int
	ScratchFileCount int

	mu sync.Mutex
}

func openBytes(data []byte) (*pagefile.Reader, error) {
	return pagefile.Open(pagefile.Config{Name: "test file", Source: bytes.NewReader(data), Size: int64(len(data))}, nil)
}

// OpenPart implements daybuild.Storage.
func (s *Storage) OpenPart(index int) (*pagefile.Reader, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.Parts[index] == nil {
		return nil, nil
	}
	return openBytes(s.Parts[index])
}

func (s *Storage) encodeFile(encode func(*pagefile.Writer) error) ([]byte, error) {
	data, err := pagefile.Encode(nil, encode)
	if err == nil && s.BeforeWrite != nil {
		err = s.BeforeWrite()
	}
	return data, err
}

// WritePart implements daybuild.Storage.
func (s *Storage) WritePart(_ context.Context, index int, encode func(*pagefile.Writer) error) error {
	data, err := s.encodeFile(encode)
	if err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.Parts == nil {
		s.Parts = map[int][]byte{}
	}
	s.Parts[index], s.WrittenParts = data, append(s.WrittenParts, index)
	return nil
}

// WriteScratchFile implements daybuild.Storage. Removing a file overwrites it, so that a later read fails.
func (s *Storage) WriteScratchFile(encode func(*pagefile.Writer) error) (*pagefile.Reader, func(), error) {
	data, err := s.encodeFile(encode)
	if err != nil {
		return nil, nil, err
	}
	reader, err := openBytes(data)
	s.ScratchFileCount++
	return reader, func() {
		clear(data)
		s.ScratchFileCount--
	}, err
}
