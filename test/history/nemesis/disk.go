//go:build linux

package nemesis

import (
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"syscall"
)

const tmpfsBytes = 4 << 30

func (n *node) getBackupDirectory() string { return n.DataDirectory + ".backup" }
func (n *node) getBallastPath() string     { return filepath.Join(n.DataDirectory, "ballast") }

// moveToTmpfs gives a stopped node a file system of its own, which fillDisk can fill.
func (n *node) moveToTmpfs() error {
	return n.moveToFileSystem(func() error {
		return syscall.Mount("tmpfs", n.DataDirectory, "tmpfs", 0, fmt.Sprint("size=", tmpfsBytes))
	})
}

// moveToFileSystem keeps the files of a stopped node while mount replaces its directory.
func (n *node) moveToFileSystem(mount func() error) error {
	n.isMountPoint = true
	if err := n.saveBackup(); err != nil {
		return err
	}
	if err := mount(); err != nil {
		return fmt.Errorf("mount a file system on %s: %w", n.DataDirectory, err)
	}
	return n.restoreBackup()
}

func (n *node) resizeTmpfs(byteCount uint64) error {
	return syscall.Mount("", n.DataDirectory, "", syscall.MS_REMOUNT, fmt.Sprint("size=", byteCount))
}

// fillDisk shrinks the node's tmpfs to a little more than it holds, and fills the rest.
func (n *node) fillDisk() error {
	const slackBytes = 32 << 20
	var stats syscall.Statfs_t
	if err := syscall.Statfs(n.DataDirectory, &stats); err != nil {
		return err
	}
	if err := n.resizeTmpfs((stats.Blocks-stats.Bfree)*uint64(stats.Bsize) + slackBytes); err != nil {
		return fmt.Errorf("shrink %s: %w", n.DataDirectory, err)
	}
	if err := os.WriteFile(n.getBallastPath(), make([]byte, 2*slackBytes), 0o600); !errors.Is(err, syscall.ENOSPC) {
		return errors.Join(fmt.Errorf("writing %s did not fill its disk", n.getBallastPath()), err)
	}
	return nil
}

func (n *node) freeDisk() error {
	return errors.Join(os.RemoveAll(n.getBallastPath()), n.resizeTmpfs(tmpfsBytes))
}

// The remaining methods require a stopped node. Those that use damageFiles also work on a paused one.

func (n *node) wipeDisk() error {
	if !n.isMountPoint {
		return os.RemoveAll(n.DataDirectory)
	}
	entries, err := os.ReadDir(n.DataDirectory)
	for _, entry := range entries {
		err = errors.Join(err, os.RemoveAll(filepath.Join(n.DataDirectory, entry.Name())))
	}
	return err
}

func (n *node) saveBackup() error {
	if err := os.RemoveAll(n.getBackupDirectory()); err != nil {
		return err
	}
	return os.CopyFS(n.getBackupDirectory(), os.DirFS(n.DataDirectory))
}

func (n *node) restoreBackup() error {
	if err := n.wipeDisk(); err != nil {
		return err
	}
	return os.CopyFS(n.DataDirectory, os.DirFS(n.getBackupDirectory()))
}

// damageFiles replaces the content of about half of the node's files with the
// result of damage, which gets at least one byte. A nil result deletes the file.
func (n *node) damageFiles(random *rand.Rand, damage func(content []byte) []byte) error {
	return filepath.WalkDir(n.DataDirectory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() || random.IntN(2) == 0 {
			return err
		}
		content, err := os.ReadFile(path)
		if err != nil || len(content) == 0 {
			return err
		}
		if content = damage(content); content == nil {
			return os.Remove(path)
		}
		return os.WriteFile(path, content, 0o600)
	})
}

func (n *node) truncateFiles(random *rand.Rand) error {
	return n.damageFiles(random, func(content []byte) []byte { return content[:random.IntN(len(content))] })
}

func (n *node) deleteFiles(random *rand.Rand) error {
	return n.damageFiles(random, func([]byte) []byte { return nil })
}

// corruptFiles flips one bit or zeroes up to one page in each damaged file.
func (n *node) corruptFiles(random *rand.Rand) error {
	return n.damageFiles(random, func(content []byte) []byte {
		if offset := random.IntN(len(content)); random.IntN(2) == 0 {
			content[offset] ^= 1 << random.IntN(8)
		} else {
			clear(content[offset:min(len(content), offset+4096)])
		}
		return content
	})
}
