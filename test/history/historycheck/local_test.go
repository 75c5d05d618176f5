//go:build linux

package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
)

// buildPrograms returns a directory with historycheck and shardstat.
func buildPrograms(t *testing.T) string {
	if testing.Short() {
		t.Skip("starts a cluster and takes about two minutes")
	}
	directory := t.TempDir()
	build := exec.CommandContext(t.Context(), "go", "build", "-o", directory+string(os.PathSeparator), ".", "../../../cmd/shardstat")
	if output, err := build.CombinedOutput(); err != nil {
		t.Fatalf("go build: %v\n%s", err, output)
	}
	return directory
}

// checkLocalHistory does not limit write stalls, which depend on the tests that share the machine; soak.sh does.
func checkLocalHistory(t *testing.T, programDirectory string, flags ...string) {
	run := exec.CommandContext(t.Context(), filepath.Join(programDirectory, "historycheck"), "local",
		"-binary", filepath.Join(programDirectory, "shardstat"), "-directory", filepath.Join(t.TempDir(), "run"),
		"-workers", "4", "-bulk-batches", "12", "-think-time", "80ms", "-hold-time", "1500ms", "-stall-limit", "0")
	run.Args = append(run.Args, flags...)
	output, err := run.CombinedOutput()
	t.Logf("%s", output)
	if err != nil {
		t.Fatal(err)
	}
}

// TestShortFaultSuite runs one fault of each family.
func TestShortFaultSuite(t *testing.T) {
	t.Parallel()
	directory := buildPrograms(t)
	// With the default interval, only a start or a read finds damage. With a short one, scrubs race with the faults.
	for name, scrubInterval := range map[string]string{"default scrub interval": "0", "frequent scrubs": "1s"} {
		t.Run(name, func(t *testing.T) {
			checkLocalHistory(t, directory, "-scrub-interval", scrubInterval,
				"-faults", "kill-leader,pause-worker,drop-from-leader,corrupt-worker,fill-worker,rollback-worker,wipe-leader,kill-all-and-lose-disks")
		})
	}
}

func TestTableLifecyclesWithZonesAndTLS(t *testing.T) {
	t.Parallel()
	checkLocalHistory(t, buildPrograms(t), "-lifecycle-clients", "3", "-zones", "2", "-tls",
		"-faults", "late-requests-follower,late-requests-leader,kill-each-zone,pause-zone,late-requests-worker,isolate-driver,isolate-driver")
}

func TestThreeCopiesAndMoves(t *testing.T) {
	t.Parallel()
	checkLocalHistory(t, buildPrograms(t), "-replicas", "3", "-workers", "5", "-faults", "wipe-two-workers,change-replicas,rebalance,wipe-two-workers")
}

func TestOutageOfAZoneWithTheLeader(t *testing.T) {
	t.Parallel()
	checkLocalHistory(t, buildPrograms(t), "-zones", "3", "-faults", "pause-zone")
}
