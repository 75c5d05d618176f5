package bench

import (
	"errors"
	"fmt"
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

// pinProcess confines a process to one of the cores on which this process may run. coreIndex counts them from the last.
func pinProcess(processID, coreIndex int) error {
	var allowed, chosen unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		return err
	}
	if coreIndex >= allowed.Count() {
		return fmt.Errorf("it needs core number %d, but this process may use %d cores", coreIndex+1, allowed.Count())
	}
	for core, skippedCount := 0, 0; chosen.Count() == 0; core++ {
		if allowed.IsSet(core) {
			if skippedCount++; skippedCount == allowed.Count()-coreIndex {
				chosen.Set(core)
			}
		}
	}
	// A new thread inherits its creator's cores, so the threads are listed again until none is new.
	for isPinned, hasNewThread := map[int]bool{}, true; hasNewThread; {
		threads, err := os.ReadDir(fmt.Sprintf("/proc/%d/task", processID))
		if err != nil {
			return err
		}
		hasNewThread = false
		for _, thread := range threads {
			threadID, _ := strconv.Atoi(thread.Name())
			if err := unix.SchedSetaffinity(threadID, &chosen); err != nil && !errors.Is(err, unix.ESRCH) {
				return err
			}
			hasNewThread, isPinned[threadID] = hasNewThread || !isPinned[threadID], true
		}
	}
	return nil
}
