//go:build linux

package nemesis

import (
	"context"
	"errors"
	"fmt"
	"os"
	"syscall"
	"unsafe"
)

// EXT4_IOC_SHUTDOWN and EXT4_GOING_FLAGS_NOLOGFLUSH of <linux/ext4.h>.
const (
	ext4ShutdownRequest = 0x8004587D
	ext4NoLogFlush      = 2
)

const imageSize = "4G"

func (n *node) getImagePath() string { return n.DataDirectory + ".img" }

// moveToLoopDevice gives a stopped node an ext4 file system of its own, in a sparse file.
func (n *node) moveToLoopDevice() error {
	if err := runProgram("mkfs.ext4", "-q", n.getImagePath(), imageSize); err != nil {
		return err
	}
	if err := n.moveToFileSystem(n.mountImage); err != nil {
		return err
	}
	// The node had synced its files, so their copies must be durable too.
	return n.remountImage()
}

func (n *node) remountImage() error {
	if err := syscall.Unmount(n.DataDirectory, 0); err != nil {
		return fmt.Errorf("unmount %s: %w", n.DataDirectory, err)
	}
	return n.mountImage()
}

// mountImage uses a loop device that the kernel frees at the unmount, or with the mount namespace.
func (n *node) mountImage() error {
	return runProgram("mount", "-o", "loop,discard,noinit_itable", n.getImagePath(), n.DataDirectory)
}

// shutDownFileSystem ends all writes to the image of a stopped node, without a flush.
func (n *node) shutDownFileSystem() error {
	// On any other directory, the ioctl would shut down a file system of the machine.
	var directoryStat, imageStat syscall.Stat_t
	directory, err := os.Open(n.DataDirectory)
	if err != nil {
		return err
	}
	err = errors.Join(syscall.Fstat(int(directory.Fd()), &directoryStat), syscall.Stat(n.getImagePath(), &imageStat))
	if err != nil || directoryStat.Dev == imageStat.Dev {
		return errors.Join(fmt.Errorf("%s is not mounted on %s", n.getImagePath(), n.DataDirectory), err, directory.Close())
	}
	flags := uint32(ext4NoLogFlush)
	if _, _, errno := syscall.Syscall(syscall.SYS_IOCTL, directory.Fd(), ext4ShutdownRequest, uintptr(unsafe.Pointer(&flags))); errno != 0 {
		err = fmt.Errorf("shut down the file system of %s: %w", n.DataDirectory, errno)
	}
	return errors.Join(err, directory.Close())
}

// cutPower kills nodes, and discards what they have written but not synced.
func cutPower(nodes ...*node) (err error) {
	killNodes(nodes...)
	// A child that is forked meanwhile would keep a directory open until its exec, and the unmount would fail.
	syscall.ForkLock.RLock()
	for _, node := range nodes {
		err = errors.Join(err, node.shutDownFileSystem())
	}
	syscall.ForkLock.RUnlock()
	if err != nil {
		return err
	}
	for _, node := range nodes {
		err = errors.Join(err, node.remountImage())
	}
	return err
}

func (*Nemesis) cutNodePower(_ context.Context, target *node) error { return cutPower(target) }

func (n *Nemesis) cutAllPower(context.Context, *node) error {
	if err := cutPower(n.cluster.listNodes()...); err != nil {
		return err
	}
	return n.cluster.startStoppedNodes()
}
