package main

import (
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOutputFileKeepsLinksAndPermissions(t *testing.T) {
	directory := t.TempDir()
	link, target, reference := filepath.Join(directory, "link"), filepath.Join(directory, "target"), filepath.Join(directory, "reference")
	getMode := func(path string) fs.FileMode {
		info, err := os.Lstat(path)
		require.NoError(t, err)
		return info.Mode()
	}
	writeText := func(text string, failure error) string {
		require.ErrorIs(t, writeWholeFile(link, func(output io.Writer) error {
			_, err := io.WriteString(output, text)
			require.NoError(t, err)
			return failure
		}), failure)
		content, err := os.ReadFile(target)
		require.NoError(t, err)
		return string(content)
	}
	require.NoError(t, os.WriteFile(reference, nil, 0o666))
	require.NoError(t, os.Symlink("target", link))
	require.Equal(t, "first", writeText("first", nil))
	require.Equal(t, getMode(reference), getMode(target))

	require.NoError(t, os.Chmod(target, 0o660))
	require.Equal(t, "second", writeText("second", nil))
	require.Equal(t, "second", writeText("third", io.ErrUnexpectedEOF))
	require.Equal(t, fs.FileMode(0o660), getMode(target))
	require.Equal(t, fs.ModeSymlink, getMode(link).Type())
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Len(t, entries, 3)
}
