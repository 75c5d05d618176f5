package postgres

import (
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"strconv"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// findProgram returns the path of a PostgreSQL program. If there is none it skips the test, except in CI.
func findProgram(t *testing.T, name string) string {
	if paths, _ := filepath.Glob("/usr/lib/postgresql/*/bin/" + name); len(paths) > 0 {
		return paths[len(paths)-1]
	}
	path, err := exec.LookPath(name)
	requireInstalled(t, name, err)
	return path
}

func requireInstalled(t *testing.T, name string, err error) {
	if err != nil && os.Getenv("CI") == "" {
		t.Skipf("%s is not installed: %v", name, err)
	}
	require.NoError(t, err, "CI must install %s", name)
}

// startPostgres starts the system's PostgreSQL, and returns its connection string.
func startPostgres(t *testing.T) string {
	return startServer(t, findProgram(t, "initdb"), findProgram(t, "pg_ctl"))
}

// startPostgres18 is for grouping sets, in which earlier versions can read a key's value from an arbitrary record.
func startPostgres18(t *testing.T) string {
	directory := filepath.Join(os.Getenv("SHARDSTAT_TEST_POSTGRES18"), "bin")
	initdbPath, err := exec.LookPath(filepath.Join(directory, "initdb"))
	requireInstalled(t, "the PostgreSQL of SHARDSTAT_TEST_POSTGRES18", err)
	return startServer(t, initdbPath, filepath.Join(directory, "pg_ctl"))
}

// startServer starts a PostgreSQL with the C locale on a Unix socket.
func startServer(t *testing.T, initdbPath, controlPath string) string {
	// Unlike t.TempDir, this is short enough for a socket, and another user can reach it.
	directory, err := os.MkdirTemp("", "postgres")
	require.NoError(t, err)
	t.Cleanup(func() { os.RemoveAll(directory) })
	attributes := &syscall.SysProcAttr{}
	if os.Geteuid() == 0 { // PostgreSQL refuses to run as root.
		nobody, err := user.Lookup("nobody")
		require.NoError(t, err)
		userID, _ := strconv.Atoi(nobody.Uid)
		groupID, _ := strconv.Atoi(nobody.Gid)
		require.NoError(t, os.Chown(directory, userID, groupID))
		attributes.Credential = &syscall.Credential{Uid: uint32(userID), Gid: uint32(groupID)}
	}
	runProgram := func(path string, arguments ...string) {
		command := exec.Command(path, append([]string{"-D", "data"}, arguments...)...)
		command.Dir, command.SysProcAttr = directory, attributes
		output, err := command.CombinedOutput()
		require.NoError(t, err, "%s", output)
	}
	runProgram(initdbPath, "--locale=C", "--encoding=UTF8", "--auth=trust", "--username=postgres", "--no-sync")
	runProgram(controlPath, "start", "--wait", "--log=log", "--options=-F -h '' -k "+directory)
	t.Cleanup(func() { runProgram(controlPath, "stop", "--mode=immediate") })
	return "user=postgres host=" + directory
}
