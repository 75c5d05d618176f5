package memory

import (
	"errors"
	"os"
	"runtime/debug"
	"sync/atomic"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

const (
	// runtimeLimitPercent of the budget is the Go memory limit. The rest is for what the runtime does not count:
	// the executable, and the kernel's socket buffers and page tables.
	runtimeLimitPercent = 88
	// Those grow far less than the budget does, so a large one leaves them only minExternalBytes and 1/externalDivisor of itself.
	minExternalBytes, externalDivisor = 192 << 20, 100
	// The executable alone has over 30 MiB resident, so a small budget leaves them executableBytes, up to 1/executableDivisor of itself.
	executableBytes, executableDivisor = 48 << 20, 5

	// By default the collector lets the heap double. That wastes most of a heap that consists of cached pages, which
	// hold no pointers and cost nothing to mark, so the heap may grow by only gcPercent. An idle node has a live heap
	// of about 2 MB, and would then collect several times per query. The ballast prevents that: it is never touched,
	// so it takes no memory, but it counts toward the collector's goal. See journal/test-bed-overheads.md.
	// A larger budget gets a larger ballast, whose garbage is about a hundredth of it.
	gcPercent                                        = 30
	minBallastBytes, maxBallastBytes, ballastDivisor = 20 << 20, 160 << 20, 24
)

// ballast belongs to the process, whose runtime has one limit.
var ballast atomic.Pointer[[]byte]

// GetMachineSize returns the limit of the process's cgroup, or the machine's memory if that is less.
func GetMachineSize() (Size, error) {
	machineBytes, err := memlimit.FromSystem()
	if err != nil {
		return 0, errors.New("the size of the machine's memory is unknown, so --memory is required")
	}
	if cgroupBytes, err := memlimit.FromCgroup(); err == nil {
		machineBytes = min(machineBytes, cgroupBytes)
	}
	return Size(machineBytes), nil
}

// computeSurplusBytes returns by how much the Go memory limit may exceed runtimeLimitPercent of budgetBytes.
// It never exceeds that share of machineBytes, so a budget that is the whole machine still leaves room for the operating system.
func computeSurplusBytes(budgetBytes, machineBytes int64) int64 {
	limitBytes := min(budgetBytes-budgetBytes/externalDivisor-minExternalBytes, machineBytes*runtimeLimitPercent/100)
	return max(0, limitBytes-budgetBytes*runtimeLimitPercent/100)
}

// computeDeficitBytes returns by how much the Go memory limit must stay below runtimeLimitPercent of budgetBytes.
func computeDeficitBytes(budgetBytes int64) int64 {
	return max(0, min(executableBytes, budgetBytes/executableDivisor)-budgetBytes*(100-runtimeLimitPercent)/100)
}

// LimitRuntime makes the garbage collector keep the process within the budget. GOMEMLIMIT and GOGC take precedence.
// It must precede any other use of the budget.
func (b *Budget) LimitRuntime() {
	ballastBytes := min(max(b.totalBytes/ballastDivisor, minBallastBytes), maxBallastBytes)
	ballast.Store(new(make([]byte, ballastBytes)))
	if os.Getenv("GOMEMLIMIT") == "" {
		machineSize, _ := GetMachineSize() // If it is unknown, there is no surplus.
		b.surplusBytes = computeSurplusBytes(b.totalBytes, int64(machineSize)) - computeDeficitBytes(b.totalBytes)
		b.cacheBytes.Store(b.GetCacheBytes())
		debug.SetMemoryLimit(b.totalBytes*runtimeLimitPercent/100 + b.surplusBytes + ballastBytes)
	}
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(gcPercent)
		b.pacer = &pacer{budget: b, percent: gcPercent}
		b.pacer.waitForCycle()
	}
}
