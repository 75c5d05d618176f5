package store

import (
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/shardstat/shardstat/internal/base/vfs"
	"github.com/shardstat/shardstat/internal/model/snapshot"
)

// On the disk, the name of each file of a copy has the copy's token after the extent's ID, unless that is snapshot.NoToken:
//
//	7-0-30.segment  is stored as  7-00000000000000a1-0-30.segment
//
// A file thus keeps its token wherever it is copied, and no file can pass for one of another history.
// The rest of the store, the messages between workers and backups use the names on the left.
const tokenDigitCount = 16

// splitExtentName returns the extent whose ID begins name, and the rest of name.
func splitExtentName(name string) (extent snapshot.ExtentID, rest string, ok bool) {
	index := max(0, strings.IndexAny(name, "-."))
	id, err := strconv.ParseUint(name[:index], 10, 64)
	return snapshot.ExtentID(id), name[index:], err == nil
}

// formatStoredName returns the name on the disk of the file name in a copy with token.
func formatStoredName(name string, token snapshot.Token) string {
	extent, rest, ok := splitExtentName(name)
	if !ok || token == snapshot.NoToken {
		return name
	}
	return fmt.Sprintf("%d-%0*x%s", extent, tokenDigitCount, token, rest)
}

// parseStoredName is the inverse of formatStoredName. A sequence number has fewer digits than a token, so it is not taken for one.
func parseStoredName(storedName string) (name string, token snapshot.Token) {
	_, rest, _ := splitExtentName(storedName)
	if len(rest) <= 1+tokenDigitCount || path.Ext(storedName) == assignmentSuffix {
		return storedName, snapshot.NoToken
	}
	value, err := strconv.ParseUint(rest[1:1+tokenDigitCount], 16, 64)
	name = strings.TrimSuffix(storedName, rest) + rest[1+tokenDigitCount:]
	if err != nil || formatStoredName(name, snapshot.Token(value)) != storedName {
		return storedName, snapshot.NoToken
	}
	return name, snapshot.Token(value)
}

// tokenFS is a vfs.FS that adds the token of each copy to the names of its files. List returns stored names.
type tokenFS struct {
	vfs.FS

	mu sync.RWMutex
	// tokens has those that the names of an extent's files may have. New files get the last one. There are
	// several only during an assignment, or if files were mixed by hand. The slices are immutable.
	tokens map[snapshot.ExtentID][]snapshot.Token
}

func newTokenFS(inner vfs.FS) *tokenFS {
	return &tokenFS{FS: inner, tokens: map[snapshot.ExtentID][]snapshot.Token{}}
}

func (f *tokenFS) getTokens(extent snapshot.ExtentID) []snapshot.Token {
	f.mu.RLock()
	defer f.mu.RUnlock()
	return f.tokens[extent]
}

// setTokens with no tokens forgets extent.
func (f *tokenFS) setTokens(extent snapshot.ExtentID, tokens ...snapshot.Token) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.tokens[extent] = tokens; len(tokens) == 0 {
		delete(f.tokens, extent)
	}
}

// appendToken returns a copy of tokens that ends with token, and has it once.
func appendToken(tokens []snapshot.Token, token snapshot.Token) []snapshot.Token {
	return append(slices.DeleteFunc(slices.Clone(tokens), func(other snapshot.Token) bool { return other == token }), token)
}

// listStoredPaths returns the paths that the file name may have. The last is that of a new file.
func (f *tokenFS) listStoredPaths(name string) (paths []string) {
	directory, base := path.Split(name)
	if extent, _, ok := splitExtentName(base); ok && path.Ext(base) != assignmentSuffix {
		for _, token := range f.getTokens(extent) {
			paths = append(paths, directory+formatStoredName(base, token))
		}
	}
	if paths == nil {
		return []string{name}
	}
	return paths
}

func (f *tokenFS) getNewPath(name string) string {
	paths := f.listStoredPaths(name)
	return paths[len(paths)-1]
}

// callWithStoredPath calls use with each path that the file name may have, until one exists. An assignment
// renames files toward the last path, and may begin meanwhile, so the search is repeated if the paths have changed.
func (f *tokenFS) callWithStoredPath(name string, use func(storedPath string) error) (err error) {
	var triedPaths []string
	for paths := f.listStoredPaths(name); !slices.Equal(paths, triedPaths); triedPaths, paths = paths, f.listStoredPaths(name) {
		for _, storedPath := range paths {
			if err = use(storedPath); !errors.Is(err, fs.ErrNotExist) {
				return err
			}
		}
	}
	return err
}

func (f *tokenFS) Create(name string) (vfs.File, error) { return f.FS.Create(f.getNewPath(name)) }

// OpenForAppend fails for a file that a pending assignment has not renamed yet. A repair completes the assignment first.
func (f *tokenFS) OpenForAppend(name string, size int64) (vfs.File, error) {
	return f.FS.OpenForAppend(f.getNewPath(name), size)
}

func (f *tokenFS) Open(name string) (file vfs.Reader, err error) {
	err = f.callWithStoredPath(name, func(storedPath string) (err error) {
		file, err = f.FS.Open(storedPath)
		return err
	})
	return file, err
}

func (f *tokenFS) Rename(oldName, newName string) error {
	return f.callWithStoredPath(oldName, func(storedPath string) error { return f.FS.Rename(storedPath, f.getNewPath(newName)) })
}

// Remove succeeds if name does not exist.
func (f *tokenFS) Remove(name string) error {
	for _, storedPath := range f.listStoredPaths(name) {
		if err := ignoreMissingFile(f.FS.Remove(storedPath)); err != nil {
			return err
		}
	}
	return nil
}

func ignoreMissingFile(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
