package memory

import (
	"os"
	"regexp"
	"runtime/debug"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// readMappingFlags returns the VmFlags of the mapping that contains address.
func readMappingFlags(t *testing.T, address uintptr) []string {
	mappings, err := os.ReadFile("/proc/self/smaps")
	require.NoError(t, err)
	for _, match := range regexp.MustCompile(`(?ms)^([0-9a-f]+)-([0-9a-f]+) .*?^VmFlags:(.*?)$`).FindAllStringSubmatch(string(mappings), -1) {
		start, _ := strconv.ParseUint(match[1], 16, 64)
		if end, _ := strconv.ParseUint(match[2], 16, 64); start <= uint64(address) && uint64(address) < end {
			return strings.Fields(match[3])
		}
	}
	return nil
}

func TestHugeHeapEndsWhenTheRuntimeHasMappedItsLimit(t *testing.T) {
	if _, err := os.Stat("/sys/kernel/mm/transparent_hugepage"); err != nil {
		t.Skip("the kernel has no transparent huge pages")
	}
	budget := NewBudget(512 << 20)
	budget.pacer = &pacer{budget: budget}
	budget.PreferHugeHeap()
	pages := budget.pacer.hugeHeap
	require.Greater(t, pages.size, uintptr(200<<20))
	for _, step := range []struct {
		limitBytes   int64
		expectedFlag string
	}{{1 << 40, "hg"}, {200 << 20, "nh"}} {
		previousLimit := debug.SetMemoryLimit(step.limitBytes)
		budget.pacer.limitHugeHeapLocked()
		debug.SetMemoryLimit(previousLimit)
		require.Contains(t, readMappingFlags(t, pages.start), step.expectedFlag)
	}
}
