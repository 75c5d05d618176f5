package loader

import (
	"context"
	"encoding/base64"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
)

func TestInterruptedLoadOfRelease030WithABadRecordCompletes(t *testing.T) {
	t.Parallel()
	runner := &scriptRunner{fixture: newFixture(t, startCluster(t))}
	runner.runLines(`write a.log 0..100 "bad\n" 100..200`, "load --quarantine --chunk=700 --kill-after=1 a.log ! canceled", "downgrade 0.3.0")
	const lineCount = 201 // The sample of release 0.3.0 counts bad records too.
	load := runner.listLoads()[0]
	attributes := load.LoadAttributes
	attributes.Sample = base64.RawURLEncoding.EncodeToString(binary.AppendUvarint(nil, lineCount))
	require.NoError(t, SetAttributes(t.Context(), runner.cluster, runner.table, load, attributes))
	runner.runLines(`write older.log 0..100 "bad\n" 100..199`, "load --quarantine older.log")
	require.Equal(t, []string{client.LoadIncomplete}, runner.listOpenStates())
	runner.runLine("load --quarantine a.log")
	require.Len(t, runner.listNumbers(runner.table, "response_bytes"), lineCount-1)
	require.Empty(t, runner.listOpenStates())
}

// outageTransport answers the first export with shard_unavailable, and calls onRetry for each later one.
type outageTransport struct {
	http.RoundTripper
	hasFailed atomic.Bool
	onRetry   func()
}

func (o *outageTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if !strings.HasSuffix(request.URL.Path, "/export") {
		return o.RoundTripper.RoundTrip(request)
	}
	if o.hasFailed.Swap(true) {
		o.onRetry()
		return o.RoundTripper.RoundTrip(request)
	}
	response := httptest.NewRecorder()
	response.WriteHeader(http.StatusServiceUnavailable)
	err := json.NewEncoder(response).Encode(client.ErrorResponse{Error: &client.Error{Code: "shard_unavailable", Message: "no copy answered"}})
	return response.Result(), err
}

func TestFollowerRepeatsAComparisonAfterAnOutage(t *testing.T) {
	t.Parallel()
	runner := &scriptRunner{fixture: newFixture(t, startCluster(t))}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	transport := &outageTransport{RoundTripper: runner.fixture, onRetry: cancel}
	var err error
	runner.cluster, err = client.New(client.Config{Servers: []string{"http://" + runner.firstServer}, Transport: transport})
	require.NoError(t, err)
	runner.runLines("write access.log 0..100", "follow access.log", "mv access.log access.log.1", "write access.log 200..210", "settle")
	runner.runLine("append access.log 210..211:at=50") // The time of this line is within the previous file.
	require.False(t, transport.hasFailed.Load())
	require.ErrorIs(t, runner.followers[0].pollUntilError(ctx), context.Canceled)
	require.True(t, transport.hasFailed.Load())
	runner.runLines("settle", "rows 0..100 200..211")
}

// countThreadReadBytes returns the bytes that the calling thread has read. It skips the test if the kernel does not count them.
func countThreadReadBytes(t *testing.T) (byteCount int64) {
	counters, err := os.ReadFile("/proc/thread-self/io")
	if err != nil {
		t.Skip(err)
	}
	_, err = fmt.Sscanf(string(counters), "rchar: %d", &byteCount)
	require.NoError(t, err)
	return byteCount
}

func TestHoleOfAFollowedFileIsReadAtMostOnce(t *testing.T) {
	const holeBytes, line = 4 << 20, "first line\n"
	path := filepath.Join(t.TempDir(), "access.log")
	require.NoError(t, os.WriteFile(path, nil, 0o600))
	require.NoError(t, os.Truncate(path, holeBytes))
	appendFile(t, path, line)
	in, err := openInput(t.Context(), path)
	require.NoError(t, err)
	defer in.file.Close()
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	measureHash := func() int64 { // Each poll hashes the first bytes of the file.
		initialBytes := countThreadReadBytes(t)
		_, err := in.hashText(inputView{size: holeBytes + int64(len(line))}, uint64(len(line)))
		require.NoError(t, err)
		return countThreadReadBytes(t) - initialBytes
	}
	measureHash()
	require.Less(t, measureHash(), int64(holeBytes))
}
