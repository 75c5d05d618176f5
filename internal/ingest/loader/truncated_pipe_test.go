package loader

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"github.com/shardstat/shardstat/client"
)

func TestCompletePipeClearsAFragmentThatIdentifiesIt(t *testing.T) {
	content := strings.ReplaceAll(formatLog(123, 130), "/a ", "/videos/2024/trailer-10.mp4 ")
	encoded, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(content)
	require.NoError(t, err)
	for length := minDistinctiveBytes; length <= strings.Index(content, "\n"); length++ {
		require.NoError(t, checkIncompleteLoadIsCleared(t, content[:length], content), "length %d", length)
	}
	require.NoError(t, checkIncompleteLoadIsCleared(t, logBanner+content[:70], logBanner+content))
	require.NoError(t, checkIncompleteLoadIsCleared(t, "\x00\x00"+content[:70], "\x00\x00"+content))
	require.NoError(t, checkIncompleteLoadIsCleared(t, encoded[:141], encoded))
	require.NoError(t, checkIncompleteLoadIsCleared(t, content[:70], compressGzip(t, content)))
}

func TestRepeatedPipeClearsItsFragment(t *testing.T) {
	cluster := newClusterWithTable()
	require.NoError(t, followFinishedPipe(t, cluster, formatLog(0, 10)))
	require.ErrorContains(t, followFinishedPipe(t, cluster, formatLog(0, 1)[:minDistinctiveBytes]), "unterminated")
	require.Equal(t, []string{client.LoadIncomplete}, cluster.listOpenStates())
	require.NoError(t, followFinishedPipe(t, cluster, formatLog(0, 10)))
	require.NoError(t, cluster.checkNoFalseGap(t, 10))
}

// Each content is another export than the one that was truncated.
func TestUnrelatedPipeDoesNotClearAFragmentThatItShares(t *testing.T) {
	const header = "object_id,response_bytes"
	objectID, firstBannerLine := strings.Repeat("/constant", 10), strings.SplitN(logBanner, "\n", 2)[0]
	for _, pipes := range []struct{ fragment, content string }{
		{header, header + "\n/a,1\n"},
		{header + "\n" + objectID, header + "\n" + objectID + ",1\n/b,2\n"},
		{"object_id,ts\n" + objectID + ",2024-01-31 ", "object_id,ts\n" + objectID + ",2024-01-31 10:00:00\n/b,2024-01-31 10:00:01\n"},
		{"ts,object_id\n2024-01-31," + objectID, "ts,object_id\n2024-01-31," + objectID + "/a\n2024-01-31," + objectID + "/b\n"},
		{formatLog(0, 1)[:20], formatLog(10, 20)},
		{formatLog(0, 1)[:minDistinctiveBytes], formatLog(10, 20)},
		{firstBannerLine, logBanner + formatLog(10, 20)},
	} {
		require.ErrorContains(t, checkIncompleteLoadIsCleared(t, pipes.fragment, pipes.content), "still listed", "fragment %q", pipes.fragment)
	}
}
