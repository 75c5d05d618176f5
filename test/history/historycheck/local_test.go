//go:build linux

package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
)

// TestShortFaultSuite runs one fault of each family. It does not limit write
// stalls, which depend on the tests that share the machine; soak.sh does.
func TestShortFaultSuite(t *testing.T) {
	if testing.Short() {
		t.Skip("starts a cluster and takes about a minute")
	}
	directory := t.TempDir()
	build := exec.CommandContext(t.Context(), "go", "build", "-o", directory+string(os.PathSeparator), ".", "../../../cmd/shardstat")
	if output, err := build.CombinedOutput(); err != nil {
		t.Fatalf("go build: %v\n%s", err, output)
	}
	// With the default interval, only a start or a read finds damage. With a short one, scrubs race with the faults.
	for name, scrubInterval := range map[string]string{"default scrub interval": "0", "frequent scrubs": "1s"} {
		t.Run(name, func(t *testing.T) {
			run := exec.CommandContext(t.Context(), filepath.Join(directory, "historycheck"), "local",
				"-binary", filepath.Join(directory, "shardstat"), "-directory", filepath.Join(t.TempDir(), "run"), "-scrub-interval", scrubInterval,
				"-workers", "4", "-bulk-batches", "12", "-think-time", "80ms", "-hold-time", "1500ms", "-stall-limit", "0",
				"-faults", "kill-leader,pause-worker,drop-from-leader,corrupt-worker,fill-worker,rollback-worker,wipe-leader,kill-all-and-lose-disks")
			output, err := run.CombinedOutput()
			t.Logf("%s", output)
			if err != nil {
				t.Fatal(err)
			}
		})
	}
}
