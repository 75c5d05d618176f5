package backup

import (
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/clock/clocktest"
	"github.com/shardstat/shardstat/internal/base/vfs/vfstest"
)

func TestRestoreLeavesASmallDiskAboveThePurgeThreshold(t *testing.T) {
	for zones, minFreePercent := range map[string]int64{"aaaaa": 45, "aaaab": 10, "aabbb": 45, "abcde": 45} {
		t.Run(zones, func(t *testing.T) {
			location := t.TempDir()
			clocktest.RunInBubble(t, func(t *testing.T) {
				totalBytes, target := createBackup(t, location, 100), startCluster(t, strings.Split(zones, "")...)
				target.Disks[4].SetCapacity(totalBytes * 15 / 100)
				require.NotZero(t, target.requireRestore(location)["w4"])
				space, err := target.Disks[4].GetSpace("data")
				require.NoError(t, err)
				require.Greater(t, space.FreeBytes, space.TotalBytes*minFreePercent/100)
			})
		})
	}
}

func TestRestoreFitsOneLargeDiskAndSeveralSmallOnes(t *testing.T) {
	for _, zones := range []string{"aaaaa", "aabbb", "abcde"} {
		t.Run(zones, func(t *testing.T) {
			location := t.TempDir()
			clocktest.RunInBubble(t, func(t *testing.T) {
				totalBytes, target := createBackup(t, location, 20), startCluster(t, strings.Split(zones, "")...)
				target.setDiskCapacity(totalBytes * 3 / 10)
				target.Disks[0].SetCapacity(4 * totalBytes)
				target.requireRestore(location)
			})
		})
	}
}

func TestRestoreExceedsTheFillLimitIfTheLargeDiskFails(t *testing.T) {
	location := t.TempDir()
	clocktest.RunInBubble(t, func(t *testing.T) {
		totalBytes, target := createBackup(t, location, 20), startCluster(t, "a", "b", "c")
		target.setDiskCapacity(totalBytes * 11 / 10)
		target.Disks[0].SetCapacity(4 * totalBytes)
		target.Disks[0].SetFaultHook(func(operation vfstest.Operation, name string) error {
			if operation == vfstest.OperationCreate && strings.HasSuffix(name, ".partial") {
				return syscall.EACCES
			}
			return nil
		})
		require.Zero(t, target.requireRestore(location)["w0"])
	})
}
