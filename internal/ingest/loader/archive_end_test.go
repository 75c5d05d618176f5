package loader

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/ulikunitz/xz"
)

func decodeArchive(t *testing.T, path, archive string) (string, error) {
	require.NoError(t, os.WriteFile(path, []byte(archive), 0o600))
	file, view, err := openRegularFile(path)
	require.NoError(t, err)
	defer file.close()
	content, err := file.openText(view, 0)
	if err != nil {
		return "", err
	}
	defer content.Close()
	text, err := io.ReadAll(content)
	return string(text), err
}

func compressXZBlocks(t *testing.T, text string) string {
	var compressed bytes.Buffer
	writer, err := xz.WriterConfig{BlockSize: int64(len(text) / 3), DictCap: 4096}.NewWriter(&compressed)
	require.NoError(t, err)
	_, err = io.WriteString(writer, text)
	require.NoError(t, err)
	require.NoError(t, writer.Close())
	return compressed.String()
}

// Each archive has two streams. The only truncation that leaves a valid archive is the one between them.
func TestArchiveDecodesWholeOrFailsAtEveryLength(t *testing.T) {
	t.Parallel()
	text := formatTerms(t, []string{"0..100"})
	for name, stream := range map[string]string{
		"gzip": compressText(t, ".gz", text), "zstd": compressText(t, ".zst", text), "xz": compressXZBlocks(t, text),
		"lzma": formatTerm(t, "@first_100_records.lzma"), "bzip2": formatTerm(t, "@first_100_records.bz2"), "lz4": compressText(t, ".lz4", text),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			path, archive := filepath.Join(t.TempDir(), "archive"), stream+stream
			streamText, err := decodeArchive(t, path, stream)
			require.NoError(t, err)
			archiveText, err := decodeArchive(t, path, archive)
			require.NoError(t, err)
			require.Equal(t, streamText+streamText, archiveText)
			for length := magicLength; length < len(archive); length++ {
				_, err := decodeArchive(t, path, archive[:length])
				require.Equal(t, length != len(stream), isUndecodable(err), "%d of %d bytes: %v", length, len(archive), err)
			}
		})
	}
}

func TestXZStreamsMayHavePadding(t *testing.T) {
	t.Parallel()
	text := formatTerms(t, []string{"0..10"})
	padded := compressXZBlocks(t, text) + string(make([]byte, 512<<10))
	decoded, err := decodeArchive(t, filepath.Join(t.TempDir(), "archive"), padded+padded)
	require.NoError(t, err)
	require.Equal(t, text+text, decoded)
}
