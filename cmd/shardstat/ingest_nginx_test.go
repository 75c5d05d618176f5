package main

import (
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/tools/localcluster/clustertest"
)

const nginxConfig = `daemon off; master_process off; pid %[1]s/nginx.pid; error_log %[1]s/error.log;
events {}
http {
	client_body_temp_path %[1]s; proxy_temp_path %[1]s; fastcgi_temp_path %[1]s; uwsgi_temp_path %[1]s; scgi_temp_path %[1]s;
	server { listen %[2]s; access_log %[1]s/access.log combined; return 200 "ok"; }
}`

// nginxServer is a real nginx that logs to access.log in directory.
type nginxServer struct {
	t                  *testing.T
	directory, address string
	process            *os.Process
	requestCount       int
}

func startNginx(t *testing.T) *nginxServer {
	server := &nginxServer{t: t, directory: t.TempDir(), address: fmt.Sprint("127.0.0.1:", clustertest.ReservePorts(t, 1)[0])}
	command := exec.CommandContext(t.Context(), "nginx", "-e", "stderr", "-c", writeTestFile(t, fmt.Sprintf(nginxConfig, server.directory, server.address)))
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() })
	server.process = command.Process
	waitUntil(t, "nginx listens", func() bool {
		connection, err := net.Dial("tcp", server.address)
		return err == nil && connection.Close() == nil
	})
	return server
}

// sendRequests requests distinct objects, and returns once the last one is logged.
func (s *nginxServer) sendRequests(count int) {
	for range count {
		s.requestCount++
		response, err := http.Get(fmt.Sprintf("http://%s/object/%d", s.address, s.requestCount))
		require.NoError(s.t, err)
		require.NoError(s.t, response.Body.Close())
	}
	waitUntil(s.t, "nginx has logged", func() bool {
		log, _ := os.ReadFile(filepath.Join(s.directory, "access.log"))
		return strings.Contains(string(log), fmt.Sprintf("/object/%d ", s.requestCount))
	})
}

// rotateLog runs logrotate with the given directives, and waits until nginx writes to the new file.
func (s *nginxServer) rotateLog(directives string) {
	path := filepath.Join(s.directory, "access.log")
	config := writeTestFile(s.t, fmt.Sprintf("%s {\nrotate 10\ncompress\n%s\n}\n", path, directives))
	output, err := exec.Command("logrotate", "--force", "--state", filepath.Join(s.directory, "state"), config).CombinedOutput()
	require.NoError(s.t, err, string(output))
	require.NoError(s.t, s.process.Signal(syscall.SIGUSR1))
	waitUntil(s.t, "nginx has reopened its log", func() bool { _, err := os.Stat(path); return err == nil })
}

func TestFollowNginxThroughRotationsAndKills(t *testing.T) {
	t.Parallel()
	for _, program := range []string{"nginx", "logrotate"} {
		if _, err := exec.LookPath(program); err != nil {
			require.Empty(t, os.Getenv("CI"), "%s is not installed", program)
			t.Skip(program, "is not installed")
		}
	}
	cli, server := startCommandLine(t), startNginx(t)
	startFollower := func() *exec.Cmd {
		follower := cli.newCommand("ingest", "--table=requests", "--follow", filepath.Join(server.directory, "access.log"))
		follower.Stderr = t.Output()
		require.NoError(t, follower.Start())
		return follower
	}
	waitUntilLoaded := func() {
		waitUntil(t, "every request is stored", func() bool {
			count, _, _ := cli.runWithInput("", "query", "--format=csv", "SELECT count(*) FROM requests")
			return count == fmt.Sprintf("count\n%d\n", server.requestCount)
		})
	}
	const renaming, truncating = "nocreate\ndelaycompress", "copytruncate"
	follower := startFollower()
	for _, directives := range []string{renaming, renaming, truncating} {
		server.sendRequests(200)
		waitUntilLoaded()
		server.sendRequests(100)
		server.rotateLog(directives)
	}
	server.sendRequests(200)
	require.NoError(t, follower.Process.Kill())
	require.Error(t, follower.Wait())
	for _, directives := range []string{truncating, renaming} {
		server.sendRequests(100)
		server.rotateLog(directives)
	}
	server.sendRequests(100)
	follower = startFollower()
	waitUntilLoaded()
	require.NoError(t, follower.Process.Signal(syscall.SIGTERM))
	require.NoError(t, follower.Wait())

	logs, err := filepath.Glob(filepath.Join(server.directory, "access.log*"))
	require.NoError(t, err)
	cli.requireOutput("stored 0 records", append([]string{"ingest", "--table=requests"}, logs...)...)
	require.Equal(t, "/object/1,1", cli.queryRows("SELECT object_id, count(*) FROM requests GROUP BY object_id ORDER BY count(*) DESC, object_id LIMIT 1"))
}
