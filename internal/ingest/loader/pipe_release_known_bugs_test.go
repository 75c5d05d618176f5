package loader

import (
	"compress/gzip"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/tools/knownbug"
)

// checkKeptBytes fails if the temporary file keeps more than its head and its tail.
func (p *releasingPipe) checkKeptBytes() error {
	const maxKeptBytes = headBytes + testPipeTailBytes + 3*testPipeChunkBytes
	released := p.load.file.released
	if keptBytes := int64(p.text.Len()) - (released.holeEnd - released.holeStart); keptBytes > maxKeptBytes {
		return fmt.Errorf("the temporary file keeps %d of %d bytes, over maxKeptBytes %d", keptBytes, p.text.Len(), maxKeptBytes)
	}
	return nil
}

func TestEveryKindOfFollowedPipeReleasesItsText(t *testing.T) {
	t.Parallel()
	const lineCount = 400
	nodes := startCluster(t)
	text := "customer,response_bytes\n" + strings.Repeat(strings.Repeat("a", testPipeLineBytes)+",1\n", lineCount)
	for name, writePipe := range map[string]func(*releasingPipe){
		"compressed": func(pipe *releasingPipe) {
			var compressed strings.Builder
			writer, err := gzip.NewWriterLevel(&compressed, gzip.NoCompression)
			require.NoError(pipe.t, err)
			_, err = writer.Write([]byte(text))
			require.NoError(pipe.t, err)
			require.NoError(pipe.t, writer.Flush())
			require.NoError(pipe.t, pipe.storeText(compressed.String()))
		},
		"UTF-16": func(pipe *releasingPipe) {
			encoded, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(text)
			require.NoError(pipe.t, err)
			require.NoError(pipe.t, pipe.storeText(encoded))
		},
		"replacing": func(pipe *releasingPipe) {
			pipe.storeLinesUntil(1)
			pipe.load.config.OnConflict = Replace
			pipe.storeLinesUntil(lineCount)
		},
		"repeating a retracted load": func(pipe *releasingPipe) {
			original := &releasingPipe{scriptRunner: pipe.scriptRunner}
			original.openPipe()
			original.storeLinesUntil(lineCount)
			close(original.load.file.copyDone)
			require.NoError(pipe.t, original.storeText(""))
			_, err := pipe.cluster.Retract(pipe.t.Context(), pipe.table, client.RetractRequest{Load: original.load.stored.ID})
			require.NoError(pipe.t, err)
			pipe.storeLinesUntil(lineCount)
		},
	} {
		t.Run(name, func(t *testing.T) {
			pipe := startReleasingPipe(t, nodes)
			writePipe(pipe)
			knownbug.ExpectFailure(t, "over maxKeptBytes", pipe.checkKeptBytes())
		})
	}
}
