package consensus

import (
	"bytes"
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/vfs/vfstest"
)

// writeLogRecords returns a log file, and the end offset and last position of each of its records.
func writeLogRecords(t *testing.T) (content []byte, ends []int, lasts []position) {
	file := logFile{fs: vfstest.NewMemory(), directory: "/data"}
	require.NoError(t, file.fs.MakeDirectory(file.directory))
	start := position{Term: 1, Index: 4}
	require.NoError(t, file.rewriteLog(&raftLog{identity: identity{ClusterID: 7}, term: 1, start: start}))
	ends, lasts = []int{file.size}, []position{start}
	for _, last := range []position{{Term: 1, Index: 5}, {Term: 1, Index: 6}, {Term: 2, Index: 5}, {Term: 2, Index: 6}} {
		require.NoError(t, file.appendUpdate(last.Term, 1, []*raftpb.Entry{{Term: &last.Term, Index: &last.Index, Data: []byte("data")}}))
		ends, lasts = append(ends, file.size), append(lasts, last)
	}
	content, err := file.fs.ReadFile(file.getPath())
	require.NoError(t, err)
	return content, ends, lasts
}

func TestTruncatedLogYieldsItsCompleteRecords(t *testing.T) {
	content, ends, lasts := writeLogRecords(t)
	recordCount := 0
	for size := range len(content) + 1 {
		if size == ends[recordCount] {
			recordCount++
		}
		log, err := decodeLog(content[:size])
		if recordCount == 0 {
			require.ErrorIs(t, err, errCorrupt)
			continue
		}
		require.NoError(t, err)
		require.Equal(t, lasts[recordCount-1], log.getLast())
	}
}

func TestFlippedBitIsCorruptionExceptInLastRecord(t *testing.T) {
	content, ends, lasts := writeLogRecords(t)
	for bit := range 8 * len(content) {
		damaged := bytes.Clone(content)
		damaged[bit/8] ^= 1 << (bit % 8)
		log, err := decodeLog(damaged)
		if bit/8 < ends[len(ends)-2] {
			require.ErrorIs(t, err, errCorrupt)
			continue
		}
		require.NoError(t, err)
		require.Equal(t, lasts[len(lasts)-2], log.getLast())
	}
}

func TestUnknownLogVersionIsRefused(t *testing.T) {
	content, ends, _ := writeLogRecords(t)
	content[recordPrefixBytes] = logVersion + 1
	binary.LittleEndian.PutUint64(content, xxh3.HashSeed(content[checksumBytes:ends[0]], 0))
	_, err := decodeLog(content)
	require.Equal(t, errcode.Unsupported, errcode.Get(err))
	require.ErrorContains(t, err, "format version 4")
}

func TestLogIsWrittenInVersion3AndReadInEarlierVersions(t *testing.T) {
	content, ends, _ := writeLogRecords(t)
	require.Equal(t, byte(3), content[recordPrefixBytes], "release 0.2.0 would open a log of version 2, and panic on its commands")
	for version := range byte(3) {
		content[recordPrefixBytes] = version + 1
		binary.LittleEndian.PutUint64(content, xxh3.HashSeed(content[checksumBytes:ends[0]], 0))
		_, err := decodeLog(content)
		require.NoError(t, err)
	}
}
