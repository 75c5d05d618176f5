package test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/tools/localcluster/clustertest"
	"github.com/shardstat/shardstat/internal/tools/shorttest"
)

// readGuideBlock returns the code block of the guide to log shippers that begins with prefix.
func readGuideBlock(t testing.TB, prefix string) string {
	guide, err := os.ReadFile("../docs/guides/log-shippers.md")
	require.NoError(t, err)
	match := regexp.MustCompile("(?s)```[a-z]*\n(" + regexp.QuoteMeta(prefix) + ".*?)```").FindSubmatch(guide)
	require.NotNil(t, match, "the guide has no code block that begins with %q", prefix)
	return string(match[1])
}

// faultyProxy sends each request to the next worker, and fails some before or after that.
type faultyProxy struct {
	workers []*httputil.ReverseProxy
	// statusByRequest replaces the responses to requests, by their number from 1. Status 0 closes the connection.
	statusByRequest map[int64]int
	requestCount    atomic.Int64
	// dropsAllReplies makes every request take effect without a response.
	dropsAllReplies atomic.Bool
}

func (p *faultyProxy) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	number := p.requestCount.Add(1)
	worker := p.workers[int(number)%len(p.workers)]
	switch status, isFaulty := p.statusByRequest[number]; {
	case p.dropsAllReplies.Load() || isFaulty && status == 0:
		worker.ServeHTTP(httptest.NewRecorder(), request)
		panic(http.ErrAbortHandler)
	case isFaulty:
		writer.WriteHeader(status)
	default:
		worker.ServeHTTP(writer, request)
	}
}

// syslogShipper is a real syslog-ng with the guide's configuration.
type syslogShipper struct {
	t         *testing.T
	cluster   *testCluster
	directory string
	proxy     *faultyProxy
	command   *exec.Cmd
	lineCount int
}

func newSyslogShipper(t *testing.T, replacements ...string) *syslogShipper {
	if _, err := exec.LookPath("syslog-ng"); err != nil {
		require.Empty(t, os.Getenv("CI"), "syslog-ng is not installed")
		t.Skip("syslog-ng is not installed")
	}
	s := &syslogShipper{t: t, cluster: startCluster(t, 3), directory: t.TempDir(), proxy: new(faultyProxy)}
	_, err := s.cluster.client.Query(t.Context(), client.QueryRequest{SQL: readGuideBlock(t, "CREATE TABLE")})
	require.NoError(t, err)
	for _, worker := range s.cluster.ListWorkers() {
		target, err := url.Parse(worker.HTTP)
		require.NoError(t, err)
		s.proxy.workers = append(s.proxy.workers, httputil.NewSingleHostReverseProxy(target))
	}
	server := httptest.NewServer(s.proxy)
	t.Cleanup(server.Close)
	configuration := readGuideBlock(t, "@version")
	replacements = append(replacements, "http://worker1:7500", server.URL, "/var/log/nginx", s.directory)
	for index := 0; index < len(replacements); index += 2 {
		require.Contains(t, configuration, replacements[index])
	}
	require.NoError(t, os.WriteFile(s.getPath("syslog-ng.conf"), []byte(strings.NewReplacer(replacements...).Replace(configuration)), 0o600))
	return s
}

func (s *syslogShipper) getPath(name string) string { return filepath.Join(s.directory, name) }

func (s *syslogShipper) start() {
	s.command = exec.CommandContext(s.t.Context(), "syslog-ng", "--foreground", "--stderr", "--no-caps", "--cfgfile", s.getPath("syslog-ng.conf"),
		"--persist-file", s.getPath("persist"), "--pidfile", s.getPath("pid"), "--control", s.getPath("ctl"))
	s.command.Env, s.command.Stderr = append(os.Environ(), "SHARDSTAT_TOKEN=unused"), s.t.Output()
	require.NoError(s.t, s.command.Start())
	s.t.Cleanup(s.kill)
}

// kill ignores errors, because the process may have been killed before.
func (s *syslogShipper) kill() {
	_ = s.command.Process.Kill()
	_ = s.command.Wait()
}

// appendLines appends lines that differ in nothing but their IDs.
func (s *syslogShipper) appendLines(lineCount int) {
	var lines []byte
	for range lineCount {
		s.lineCount++
		lines = fmt.Appendf(lines, `{"ts":"2027-01-09T12:00:00+00:00","request_id":"%032x","customer":"a.example","object_id":"/","status":200,"response_bytes":1}`+"\n", s.lineCount)
	}
	file, err := os.OpenFile(s.getPath("shardstat.log"), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	require.NoError(s.t, err)
	_, err = file.Write(lines)
	require.NoError(s.t, err)
	require.NoError(s.t, file.Close())
}

// requireAllLinesOnce waits for the last line. syslog-ng sends in order, so every retry of another has preceded it.
func (s *syslogShipper) requireAllLinesOnce() {
	query := func(t require.TestingT, sql string) []string {
		response, err := s.cluster.client.Query(s.t.Context(), client.QueryRequest{SQL: sql})
		require.NoError(t, err)
		return clustertest.FormatRows(response, " ")
	}
	require.EventuallyWithT(s.t, func(t *assert.CollectT) {
		require.Equal(t, []string{fmt.Sprintf("%032x", s.lineCount)}, query(t, "SELECT max(request_id) FROM requests"))
	}, 2*time.Minute, 100*time.Millisecond)
	require.Equal(s.t, []string{fmt.Sprint(s.lineCount, " ", s.lineCount)}, query(s.t, "SELECT count(*), count(DISTINCT request_id) FROM requests"))
}

func TestSyslogNGStoresEachLineOnce(t *testing.T) {
	shorttest.Skip(t)
	t.Parallel()
	for name, run := range map[string]func(*testing.T){
		"single lines": func(t *testing.T) {
			s := newSyslogShipper(t, "batch-lines(1000) batch-bytes(1000000) batch-timeout(1000)", "")
			s.proxy.statusByRequest = map[int64]int{3: 0, 50: 0}
			s.appendLines(100)
			s.start()
			s.requireAllLinesOnce()
			require.GreaterOrEqual(t, s.proxy.requestCount.Load(), int64(102))
		},
		"a retry in a larger batch": func(t *testing.T) {
			s := newSyslogShipper(t)
			s.proxy.dropsAllReplies.Store(true)
			s.appendLines(183)
			s.start()
			s.requireAllLinesOnce()
			s.appendLines(1817)
			s.proxy.dropsAllReplies.Store(false)
			s.requireAllLinesOnce()
		},
		"errors": func(t *testing.T) {
			s := newSyslogShipper(t)
			// By default, syslog-ng discards a batch after some of these, or after three of a kind.
			s.proxy.statusByRequest = map[int64]int{}
			for index, status := range []int{429, 429, 429, 429, 503, 503, 503, 503, 504, 504, 504, 504, 401, 404} {
				s.proxy.statusByRequest[int64(2+index)] = status
			}
			s.appendLines(3000)
			s.start()
			s.requireAllLinesOnce()
		},
		"a crash of the shipper": func(t *testing.T) {
			s := newSyslogShipper(t)
			s.proxy.dropsAllReplies.Store(true)
			s.appendLines(500)
			s.start()
			s.requireAllLinesOnce()
			s.kill()
			s.appendLines(20_000)
			s.proxy.dropsAllReplies.Store(false)
			s.start()
			s.requireAllLinesOnce()
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			run(t)
		})
	}
}

func TestRecordIDsOutliveRestartsAndRestore(t *testing.T) {
	shorttest.Skip(t)
	t.Parallel()
	cluster := startCluster(t, 3)
	table := cluster.createTable(t, "bigint")
	// Each request repeats all earlier records and one bad one, and adds a record.
	valueCount := 0
	sendAll := func(workerIndex int) {
		t.Helper()
		valueCount++
		body := append(formatCSV(listRange(0, valueCount, 1)...), "-1,bad\n"...)
		response, err := table.sendBatch(workerIndex, client.BatchRequest{Shard: "edge", IDColumn: "v", Body: body, Quarantine: true})
		require.NoError(t, err)
		rejectCount := max(0, 2-valueCount)
		require.Equal(t, client.BatchResponse{Batch: response.Batch, Records: 1, Rejected: rejectCount, Duplicates: valueCount - rejectCount}, *response)
		table.requireCount(valueCount)
	}
	sendAll(0)
	sendAll(0)
	sendAll(1)
	clustertest.RestartNodes(t, cluster.Cluster, "w0")
	sendAll(0)
	cluster.crashAndReopen(t)
	sendAll(2)

	backup := filepath.Join(t.TempDir(), "backup")
	_, err := cluster.client.BackUp(t.Context(), client.BackupRequest{To: backup})
	require.NoError(t, err)
	backedUpCount := valueCount
	sendAll(2)
	sendAll(2)
	for _, name := range []string{table.name + "_rejects", table.name} {
		_, err = cluster.client.Query(t.Context(), client.QueryRequest{SQL: "DROP TABLE " + name})
		require.NoError(t, err)
		_, err = cluster.client.PurgeDropped(t.Context(), name)
		require.NoError(t, err)
	}
	// The last worker of the first cluster still caches two IDs that the backup lacks.
	for _, target := range []*testCluster{cluster, startCluster(t, 3)} {
		table.cluster, valueCount = target, backedUpCount
		require.EventuallyWithT(t, func(collect *assert.CollectT) { // The catalog is empty only once the purged extents are deleted.
			_, err := target.client.Restore(t.Context(), client.RestoreRequest{From: backup})
			require.NoError(collect, err)
		}, time.Minute, 200*time.Millisecond)
		sendAll(2)
		sendAll(0)
		table.requireRows(client.QueryRequest{SQL: "SELECT record, count(*) FROM $table_rejects GROUP BY record"}, "-1,bad 1")
	}
}
