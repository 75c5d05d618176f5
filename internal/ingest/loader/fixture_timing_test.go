package loader

import (
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
)

// detectOwnWriter is detectWriter for a file that only this process writes. While a parallel test starts
// a node, the child process has copies of all descriptors until its exec, so a closed file can still have a writer.
func detectOwnWriter(file *os.File) writerState {
	for {
		if state := detectWriter(file); state != writerPresent || hasOwnWriter(file) {
			return state
		}
		time.Sleep(time.Millisecond)
	}
}

// hasOwnWriter reports whether this process has file open for writing.
func hasOwnWriter(file *os.File) bool {
	info, err := file.Stat()
	links, _ := filepath.Glob("/proc/self/fd/*") // The pattern is valid.
	return err != nil || slices.ContainsFunc(links, func(link string) bool {
		linkInfo, linkErr := os.Lstat(link)
		targetInfo, targetErr := os.Stat(link)
		return linkErr == nil && targetErr == nil && os.SameFile(info, targetInfo) && linkInfo.Mode()&0o200 != 0
	})
}

// renewExpiredLeases makes the renewals that a running pipe would have made since the test's last poll.
// A lease ends by the catalog's clock, and on a busy machine the steps of a test can exceed client.LeaseTimeout.
func (f *fixture) renewExpiredLeases() {
	for _, pipe := range f.pipes {
		isExpired := func(load client.Load) bool {
			isOfPipe := load.ID == pipe.lease.loadID || load.ID == pipe.lease.placeholder.ID
			return isOfPipe && load.IsLeased && load.State == client.LoadIncomplete
		}
		if slices.ContainsFunc(f.listLoads(), isExpired) {
			require.NoError(f.t, pipe.renewLease(f.t.Context()))
		}
	}
}
