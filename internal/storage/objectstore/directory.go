package objectstore

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"io"
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"

	"github.com/shardstat/shardstat/internal/base/vfs"
)

// syncBytes bounds the bytes that one fsync writes, so that it ends within idleTimeout on a slow mount.
const syncBytes = 16 << 20

// directoryStore keeps each object in a file.
type directoryStore struct{ root string }

func (d directoryStore) Put(_ context.Context, name string, contents *io.SectionReader) error {
	target := path.Join(d.root, name)
	if err := vfs.OS.MakeDirectory(path.Dir(target)); err != nil {
		return err
	}
	// The name is random because several nodes may write the same object at once.
	temporary := target + "." + rand.Text() + vfs.TemporarySuffix
	file, err := vfs.OS.Create(temporary)
	if err != nil {
		return err
	}
	for remainingBytes := contents.Size(); remainingBytes > 0 && err == nil; remainingBytes -= syncBytes {
		_, err = io.CopyN(file, contents, min(remainingBytes, syncBytes))
		err = cmp.Or(err, file.Sync())
	}
	if err = cmp.Or(err, file.Close()); err == nil {
		err = vfs.OS.Rename(temporary, target)
	}
	if err != nil {
		_ = vfs.OS.Remove(temporary) // A leftover is never read.
		return err
	}
	return vfs.OS.SyncDirectory(path.Dir(target))
}

func (d directoryStore) OpenRange(_ context.Context, name string, offset, size int64) (io.ReadCloser, error) {
	file, err := os.Open(path.Join(d.root, name))
	if err != nil {
		return nil, err
	}
	return struct {
		io.Reader
		io.Closer
	}{io.NewSectionReader(file, offset, size), file}, nil
}

func (d directoryStore) GetSize(_ context.Context, name string) (int64, error) {
	info, err := os.Stat(path.Join(d.root, name))
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

func (d directoryStore) List(_ context.Context, directory string) ([]string, error) {
	names, err := vfs.OS.List(path.Join(d.root, directory))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return slices.DeleteFunc(names, func(name string) bool { return strings.HasSuffix(name, vfs.TemporarySuffix) }), err
}
