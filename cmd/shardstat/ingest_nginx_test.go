package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/shardstat/shardstat/internal/tools/localcluster/clustertest"
)

const nginxConfig = `daemon off; master_process off; pid %[1]s/nginx.pid; error_log %[1]s/error.log;
events {}
http {
	client_body_temp_path %[1]s; proxy_temp_path %[1]s; fastcgi_temp_path %[1]s; uwsgi_temp_path %[1]s; scgi_temp_path %[1]s;
	server {
		listen %[2]s; access_log %[1]s/access.log combined;
		location / { return 200 "ok"; }
		location /unlogged { access_log off; return 200 "ok"; }
	}
}`

const logrotateConfig = `%[1]s {
	rotate 10
	%[2]s
	postrotate
		kill -USR1 %[3]d; while [ ! -e %[1]s ]; do sleep 0.01; done
	endscript
}
`

// nginxServer is a real nginx that logs to access.log in directory.
type nginxServer struct {
	t                             *testing.T
	directory, address            string
	process                       *os.Process
	objectCount, healthCheckCount int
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

// requestObjects requests distinct objects, the last of them after ctx has ended.
func (s *nginxServer) requestObjects(ctx context.Context) error {
	for ; ; time.Sleep(time.Millisecond) {
		isLast := ctx.Err() != nil
		s.objectCount++
		if err := s.sendRequest(fmt.Sprint("/object/", s.objectCount)); err != nil || isLast {
			return err
		}
	}
}

// sendTraffic begins and ends with a health check, so that a rotation between two calls has equal lines on both sides.
// It returns once those are logged, because nginx has one process, which logs a request before it reads the next.
func (s *nginxServer) sendTraffic(duration time.Duration) {
	ctx, cancel := context.WithTimeout(s.t.Context(), duration)
	defer cancel()
	s.healthCheckCount += 2
	require.NoError(s.t, errors.Join(s.sendRequest("/health"), s.requestObjects(ctx), s.sendRequest("/health"), s.sendRequest("/unlogged")))
}

func (s *nginxServer) sendRequest(path string) error {
	response, err := http.Get("http://" + s.address + path)
	if err != nil {
		return err
	}
	_, err = io.Copy(io.Discard, response.Body)
	return errors.Join(err, response.Body.Close())
}

// rotateLog runs logrotate with the given directives. Its script waits until nginx writes to the new file, so that no line goes to a deleted one.
func (s *nginxServer) rotateLog(directives string) {
	config := writeTestFile(s.t, fmt.Sprintf(logrotateConfig, filepath.Join(s.directory, "access.log"), directives, s.process.Pid))
	output, err := exec.Command("logrotate", "--force", "--state", filepath.Join(s.directory, "state"), config).CombinedOutput()
	require.NoError(s.t, err, string(output))
}

func TestFollowNginxThroughRotationsAndKills(t *testing.T) {
	t.Parallel()
	for _, program := range []string{"nginx", "logrotate"} {
		if _, err := exec.LookPath(program); err != nil {
			require.Empty(t, os.Getenv("CI"), "%s is not installed", program)
			t.Skip(program, "is not installed")
		}
	}
	// A rotation without traffic has equal lines on both sides. Copytruncate would lose the lines between its copy and its truncation.
	for name, test := range map[string]struct {
		directives string
		hasTraffic bool
	}{
		"rename":                 {"nocreate", true},
		"compress":               {"nocreate\ncompress", true},
		"compress, no traffic":   {"nocreate\ncompress", false},
		"delaycompress":          {"nocreate\ncompress\ndelaycompress", true},
		"olddir":                 {"nocreate\nolddir old\ncreateolddir\ncompress", true},
		"dateext":                {"nocreate\ndateext\ndateformat -%Y%m%d-%s\ncompress", true},
		"copytruncate":           {"copytruncate", false},
		"copytruncate, compress": {"copytruncate\ncompress", false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runNginxHistory(t, test.directives, test.hasTraffic)
		})
	}
}

// runNginxHistory rotates a busy log six times, while its follower runs, starts, or has been killed.
func runNginxHistory(t *testing.T, directives string, hasTraffic bool) {
	cli, server := startCommandLine(t), startNginx(t)
	var follower *exec.Cmd
	startFollower := func() {
		follower = cli.newCommand("ingest", "--table=requests", "--follow", filepath.Join(server.directory, "access.log"))
		follower.Stderr = t.Output()
		require.NoError(t, follower.Start())
	}
	killFollower := func() {
		require.NoError(t, follower.Process.Kill())
		require.Error(t, follower.Wait())
	}
	restartFollower := func() { killFollower(); startFollower() }
	waitUntilLoaded := func() {
		waitUntil(t, "every request is stored", func() bool {
			count, _, _ := cli.runWithInput("", "query", "--format=csv", "SELECT count(*) FROM requests")
			return count == fmt.Sprintf("count\n%d\n", server.objectCount+server.healthCheckCount)
		})
	}
	// A follower that is killed before it has recorded the end of a deleted file leaves a gap. The poll that stores
	// the first requests after a rotation records that end, and has finished once later requests are stored.
	waitUntilDeletedFileIsFinished := func() {
		for range 2 {
			server.sendTraffic(0)
			waitUntilLoaded()
		}
	}
	deletesRotatedFile := slices.Contains(strings.Fields(directives), "compress") && !strings.Contains(directives, "delaycompress")
	// A follower that is delayed for a second cannot tell whether a log without any record has been rotated meanwhile.
	server.sendTraffic(100 * time.Millisecond)
	startFollower()
	waitUntilLoaded()
	for _, changeFollower := range []func(){func() {}, restartFollower, killFollower, func() {}, startFollower, restartFollower} {
		// The names of dateext differ only if a second has passed.
		server.sendTraffic(time.Second)
		var traffic errgroup.Group
		rotationContext, endRotation := context.WithCancel(t.Context())
		if hasTraffic {
			traffic.Go(func() error { return server.requestObjects(rotationContext) })
		}
		changeFollower()
		server.rotateLog(directives)
		endRotation()
		require.NoError(t, traffic.Wait())
		if isRunning := follower.ProcessState == nil; isRunning && deletesRotatedFile {
			waitUntilDeletedFileIsFinished()
		}
	}
	server.sendTraffic(100 * time.Millisecond)
	waitUntilLoaded()
	require.NoError(t, follower.Process.Signal(syscall.SIGTERM))
	require.NoError(t, follower.Wait())

	logs, err := filepath.Glob(filepath.Join(server.directory, "access.log*"))
	require.NoError(t, err)
	loads, _ := cli.requireSuccess("loads", "--table=requests")
	require.NotRegexp(t, `\b(gap|incomplete)\b`, loads)
	cli.requireOutput("stored 0 records", append([]string{"ingest", "--table=requests"}, logs...)...)
	require.Equal(t, fmt.Sprintf("%[1]d,%[1]d", server.objectCount),
		cli.queryRows("SELECT count(*), count(DISTINCT object_id) FROM requests WHERE object_id <> '/health'"))
}
