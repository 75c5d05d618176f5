package store

import (
	"path"
	"slices"
	"strings"
	"sync"

	"github.com/shardstat/shardstat/internal/base/vfs"
	"github.com/shardstat/shardstat/internal/model/snapshot"
)

// indexedFS wraps the tokenFS of one directory, and remembers its files by extent. Every repair, cleanup and
// delete needs the files of one extent, and listing the directory for each takes quadratic time in all.
//
// The index has every file that the store has listed or made. It may also have names that do
// not exist, because an operation that fails may still have had its effect.
type indexedFS struct {
	vfs.FS

	mu sync.Mutex
	// namesByPrefix has sorted base names, by their formatExtentPrefix. For quarantined files, quarantinePrefix precedes it.
	namesByPrefix map[string][]string
}

func newIndexedFS(inner *tokenFS) *indexedFS {
	return &indexedFS{FS: inner, namesByPrefix: map[string][]string{}}
}

func (f *indexedFS) Create(name string) (vfs.File, error) {
	defer f.setPresence(name, true)
	return f.FS.Create(name)
}

func (f *indexedFS) Rename(oldName, newName string) error {
	err := f.FS.Rename(oldName, newName)
	if f.setPresence(newName, true); err == nil {
		f.setPresence(oldName, false)
	}
	return err
}

// Remove succeeds if name does not exist.
func (f *indexedFS) Remove(name string) error {
	if err := f.FS.Remove(name); err != nil {
		return err
	}
	f.setPresence(name, false)
	return nil
}

// listExtentFiles returns the sorted base names of the files of extent.
func (f *indexedFS) listExtentFiles(extent snapshot.ExtentID) []string {
	return f.listNames(formatExtentPrefix(extent))
}

// listQuarantinedFiles returns the sorted base names of the quarantined files of extent.
func (f *indexedFS) listQuarantinedFiles(extent snapshot.ExtentID) []string {
	return f.listNames(quarantinePrefix + formatExtentPrefix(extent))
}

// listAllQuarantinedFiles returns the base names of the quarantined files of all extents, in no order.
func (f *indexedFS) listAllQuarantinedFiles() (quarantined []string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for prefix, names := range f.namesByPrefix {
		if strings.HasPrefix(prefix, quarantinePrefix) {
			quarantined = append(quarantined, names...)
		}
	}
	return quarantined
}

func (f *indexedFS) listNames(prefix string) []string {
	f.mu.Lock()
	defer f.mu.Unlock()
	return slices.Clone(f.namesByPrefix[prefix])
}

func (f *indexedFS) setPresence(name string, isPresent bool) {
	name = path.Base(name)
	prefix := name[:strings.IndexByte(name, '-')+1]
	if strings.HasPrefix(prefix, quarantinePrefix) { // The key omits the token, which precedes the extent's ID.
		prefix = quarantinePrefix + prefix[strings.LastIndexByte(prefix, '.')+1:]
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	names := f.namesByPrefix[prefix]
	switch index, isFound := slices.BinarySearch(names, name); {
	case isPresent == isFound:
	case isPresent:
		f.namesByPrefix[prefix] = slices.Insert(names, index, name)
	case len(names) == 1:
		delete(f.namesByPrefix, prefix)
	default:
		f.namesByPrefix[prefix] = slices.Delete(names, index, index+1)
	}
}
