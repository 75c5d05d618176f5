package recorder

import (
	"context"
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
)

// newCommand returns a shardstat command against the coordinators.
func (r *Recorder) newCommand(ctx context.Context, arguments ...string) *exec.Cmd {
	arguments = append(arguments, "--server", strings.Join(r.config.Coordinators, ","), "--token", r.config.AdminToken)
	if r.config.CAFile != "" {
		arguments = append(arguments, "--ca-file", r.config.CAFile)
	}
	return exec.CommandContext(ctx, r.config.Binary, arguments...)
}

// runCommand records that a shardstat command against the coordinators succeeds.
func (r *Recorder) runCommand(ctx context.Context, conditionName string, arguments ...string) bool {
	start := r.GetTime()
	output, err := r.newCommand(ctx, arguments...).CombinedOutput()
	if err != nil {
		err = fmt.Errorf("%w: %s", err, output)
	}
	r.RecordCondition(conditionName, start, err)
	return err == nil
}

func (r *Recorder) getBackupDirectory() string { return filepath.Join(r.config.Directory, "backup") }

// BackUp requires that a backup succeeds. It must follow the last write.
func (r *Recorder) BackUp(ctx context.Context) bool {
	return r.runCommand(ctx, "the backup succeeds", "backup", "--to", r.getBackupDirectory())
}

// RestoreInto continues the history on an empty cluster, which must get all tables and receipts from the backup.
// No client may be running.
func (r *Recorder) RestoreInto(ctx context.Context, coordinators, workers []string) {
	r.config.Coordinators, r.config.Workers, r.config.PostgresURLs = coordinators, workers, nil
	if r.WaitUntilHealthy(ctx) && r.runCommand(ctx, "the restore succeeds", "restore", "--from", r.getBackupDirectory()) {
		r.ReadAllTables(ctx, "after the restore")
		r.readSessionTables(ctx)
		r.verifyReceipts(ctx)
	}
}
