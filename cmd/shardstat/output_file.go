package main

import (
	"crypto/rand"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"github.com/shardstat/shardstat/internal/base/vfs"
)

// writeWholeFile durably creates or replaces path only if write succeeds. A device or a pipe is written in place.
// As a shell's redirection does, it follows symbolic links, keeps the permissions of an existing file, and applies the umask to a new one.
func writeWholeFile(path string, write func(io.Writer) error) error {
	previous, err := os.Stat(path)
	mode := fs.FileMode(0o600)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		mode = 0o666
	case err != nil:
		return err
	case !previous.Mode().IsRegular():
		file, err := os.OpenFile(path, os.O_WRONLY, 0)
		if err != nil {
			return err
		}
		return errors.Join(write(file), file.Close())
	}
	path = followLinks(path)
	file, err := os.OpenFile(path+"."+rand.Text()[:8]+".partial", os.O_WRONLY|os.O_CREATE|os.O_EXCL, mode)
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	if err = write(file); err == nil && previous != nil {
		copyPermissions(file, previous)
	}
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := os.Rename(file.Name(), path); err != nil {
		return err
	}
	// A directory without read permission cannot be synchronized, nor can one on some network file systems.
	directory, _ := filepath.Split(path)
	if err := vfs.OS.SyncDirectory(directory + "."); err != nil && !errors.Is(err, fs.ErrPermission) && !errors.Is(err, syscall.EINVAL) {
		return err
	}
	return nil
}

// followLinks returns the path of the file that path names. Unlike filepath.EvalSymlinks, it accepts a link to a file that does not exist yet.
func followLinks(path string) string {
	const maxLinkCount = 255
	for range maxLinkCount {
		target, err := os.Readlink(path)
		if err != nil {
			break
		}
		// Cleaning the path would misread a ".." that follows a link to a directory.
		if directory, _ := filepath.Split(path); !filepath.IsAbs(target) {
			target = directory + target
		}
		path = target
	}
	return path
}

// copyPermissions gives file the owner, the group and the mode of previous, as far as the user and the file system allow. No other group gains access.
func copyPermissions(file *os.File, previous fs.FileInfo) {
	mode := previous.Mode().Perm()
	if owner, isKnown := previous.Sys().(*syscall.Stat_t); isKnown && file.Chown(int(owner.Uid), int(owner.Gid)) != nil && file.Chown(-1, int(owner.Gid)) != nil {
		mode &^= 0o070
	}
	_ = file.Chmod(mode) // After a failure, only the owner has access.
}
