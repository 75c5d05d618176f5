package loader

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/base/clock/clocktest"
	"github.com/shardstat/shardstat/internal/ingest/logformat"
)

// appendEncoded appends text to a file in a form that decodes without an error after each call.
type appendEncoded func(t *testing.T, path, text string)

func appendUTF16(t *testing.T, path, text string) {
	policy := unicode.UseBOM
	if info, err := os.Stat(path); err == nil && info.Size() > 0 {
		policy = unicode.IgnoreBOM
	}
	encoded, err := unicode.UTF16(unicode.LittleEndian, policy).NewEncoder().String(text)
	require.NoError(t, err)
	appendFile(t, path, encoded)
}

func appendGzipMember(t *testing.T, path, text string) { appendFile(t, path, compressGzip(t, text)) }

func runEncodedCases(t *testing.T, check func(t *testing.T, cluster *fakeCluster, path string, appendText appendEncoded)) {
	for name, appendText := range map[string]appendEncoded{"utf-16": appendUTF16, "gzip": appendGzipMember} {
		t.Run(name, func(t *testing.T) {
			clocktest.RunInBubble(t, func(t *testing.T) {
				check(t, newFakeCluster(), filepath.Join(t.TempDir(), "access.log"), appendText)
			})
		})
	}
}

// splitLastNumber returns a log of 124 records, cut so that its last number reads as 12 instead of 123.
func splitLastNumber() (first, second string) {
	log := formatLog(0, 124)
	index := strings.LastIndex(log, "123") + 2
	return log[:index], log[index:]
}

func TestFollowWaitsForUnterminatedEncodedLine(t *testing.T) {
	for _, suffix := range []string{"", ".1"} {
		runEncodedCases(t, func(t *testing.T, cluster *fakeCluster, path string, appendText appendEncoded) {
			defer startFollower(t, cluster, path)()
			first, second := splitLastNumber()
			appendText(t, path+suffix, first)
			waitForPolls(5)
			require.Equal(t, listRange(0, 123), cluster.listNumbers("requests"))
			appendText(t, path+suffix, second)
			waitForPolls(2)
			require.Equal(t, listRange(0, 124), cluster.listNumbers("requests"))
		})
	}
}

func TestFollowCountsUnterminatedLineOfIdleArchive(t *testing.T) {
	runEncodedCases(t, func(t *testing.T, cluster *fakeCluster, path string, appendText appendEncoded) {
		defer startFollower(t, cluster, path)()
		appendText(t, path+".1", strings.TrimSuffix(formatLog(0, 3), "\n"))
		waitForPolls(int(abandonedIdleTime/pollInterval) + 2)
		require.Equal(t, listRange(0, 3), cluster.listNumbers("requests"))
	})
}

func TestFollowNoticesRewrittenEncodedFile(t *testing.T) {
	runEncodedCases(t, func(t *testing.T, cluster *fakeCluster, path string, appendText appendEncoded) {
		appendText(t, path, formatLog(0, 10))
		defer startFollower(t, cluster, path)()
		require.NoError(t, os.Truncate(path, 0))
		appendText(t, path, formatLog(10, 40))
		waitForPolls(2)
		require.Equal(t, listRange(0, 40), cluster.listNumbers("requests"))
	})
}

func TestLoadLeavesUnterminatedLineOfGrowingEncodedFile(t *testing.T) {
	runEncodedCases(t, func(t *testing.T, cluster *fakeCluster, path string, appendText appendEncoded) {
		first, second := splitLastNumber()
		appendText(t, path, first)
		require.NoError(t, os.Chtimes(path, time.Time{}, time.Now()))
		result := make(chan error, 1)
		go func() {
			_, err := cluster.newLoader(Config{}).LoadFile(t.Context(), path)
			result <- err
		}()
		synctest.Wait()
		appendText(t, path, second)
		require.NoError(t, <-result)
		require.Equal(t, listRange(0, 123), cluster.listNumbers("requests"))
	})
}

// interruptingCluster calls a function before each ListLoads and WriteBatch.
type interruptingCluster struct {
	*fakeCluster
	onListLoads, onWriteBatch func()
}

func (c *interruptingCluster) ListLoads(ctx context.Context, table, idPrefix string) ([]client.Load, error) {
	c.onListLoads()
	return c.fakeCluster.ListLoads(ctx, table, idPrefix)
}

func (c *interruptingCluster) WriteBatch(ctx context.Context, batch client.BatchRequest) (*client.BatchResponse, error) {
	c.onWriteBatch()
	return c.fakeCluster.WriteBatch(ctx, batch)
}

func TestEncodedFileRewrittenDuringIdentificationStoresNothing(t *testing.T) {
	runEncodedCases(t, func(t *testing.T, cluster *fakeCluster, path string, appendText appendEncoded) {
		appendText(t, path, formatLog(0, 40))
		files := cluster.newLoader(Config{})
		files.config.Cluster = &interruptingCluster{fakeCluster: cluster, onWriteBatch: func() {}, onListLoads: sync.OnceFunc(func() {
			require.NoError(t, os.Truncate(path, 0))
			appendText(t, path, formatLog(40, 50))
		})}
		_, err := files.LoadFile(t.Context(), path)
		require.ErrorIs(t, err, errRewritten)
		_, err = files.LoadFile(t.Context(), path)
		require.NoError(t, err)
		require.Equal(t, listRange(40, 50), cluster.listNumbers("requests"))
	})
}

func TestUTF16FileTruncatedDuringLoadIsCompletedFromItsCopy(t *testing.T) {
	const recordCount = 20_000
	cluster, path := newFakeCluster(), filepath.Join(t.TempDir(), "access.log")
	for _, name := range []string{path, path + ".1"} {
		appendUTF16(t, name, formatLog(0, recordCount))
		require.NoError(t, os.Chtimes(name, time.Time{}, time.Now().Add(-time.Hour)))
	}
	files := cluster.newLoader(Config{ChunkBytes: 1000, Options: logformat.Options{Quarantine: true}})
	files.config.Cluster = &interruptingCluster{fakeCluster: cluster, onListLoads: func() {}, onWriteBatch: sync.OnceFunc(func() {
		assert.NoError(t, os.Truncate(path, 0))
	})}
	_, err := files.LoadFile(t.Context(), path)
	require.ErrorIs(t, err, errRewritten)
	_, err = files.LoadFile(t.Context(), path+".1")
	require.NoError(t, err)
	require.Equal(t, listRange(0, recordCount), cluster.listNumbers("requests"))
}

func TestCompressedUTF16HasTheIdentityOfItsText(t *testing.T) {
	for _, byteOrder := range []unicode.Endianness{unicode.LittleEndian, unicode.BigEndian} {
		encodeLog := func(end int) string {
			encoded, err := unicode.UTF16(byteOrder, unicode.UseBOM).NewEncoder().String(formatLog(0, end))
			require.NoError(t, err)
			return encoded
		}
		cluster := newFakeCluster()
		files := cluster.newLoader(Config{})
		requireLoad(t, files, encodeLog(100), 100)
		requireLoad(t, files, compressGzip(t, encodeLog(100)), 0)
		archive := compressGzip(t, encodeLog(200))
		for _, length := range []int{11, len(archive) / 2, len(archive) - 1} {
			requireLoadError(t, files, archive[:length], "truncated or corrupt")
		}
		requireLoad(t, files, archive, 100)
		requireLoad(t, files, compressZstd(t, encodeLog(300)), 100)
		requireLoad(t, files, formatLog(0, 300), 0)
		require.Equal(t, listRange(0, 300), cluster.listNumbers("requests"))
	}
}
