package clustertest

import (
	"bytes"
	"context"
	"fmt"
	"os/exec"
	"strings"
	"testing"
)

// NewCommand returns a command that runs shardstat with arguments, and is killed when the test ends.
func NewCommand(t testing.TB, arguments ...string) *exec.Cmd {
	t.Helper()
	return exec.CommandContext(t.Context(), BuildBinary(t), arguments...)
}

// RunCommand runs shardstat with arguments, and returns its trimmed standard output. An error includes its standard error.
func RunCommand(t testing.TB, arguments ...string) (string, error) {
	t.Helper()
	binary := BuildBinary(t)
	ctx, cancel := context.WithTimeout(t.Context(), ConvergenceTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, binary, arguments...)
	var diagnostics bytes.Buffer
	command.Stderr = &diagnostics
	output, err := command.Output()
	if err != nil {
		return "", fmt.Errorf("%w: %s", err, &diagnostics)
	}
	return strings.TrimSpace(string(output)), nil
}
