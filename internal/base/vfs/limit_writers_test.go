package vfs

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSyncedFilesOverTheLimitReleaseTheirDescriptors(t *testing.T) {
	const maxOpenCount, fileCount = 2, 5
	limited, directory := LimitSyncedFiles(OS, maxOpenCount), t.TempDir()
	filesByName := map[string]*syncLimitedFile{}
	for round := range 3 {
		for index := range fileCount {
			name := filepath.Join(directory, fmt.Sprint(index))
			if round == 0 {
				file, err := limited.Create(name)
				require.NoError(t, err)
				filesByName[name] = file.(*syncLimitedFile)
			}
			_, err := fmt.Fprint(filesByName[name], round)
			require.NoError(t, err)
			require.NoError(t, filesByName[name].Sync())
			require.Equal(t, index < maxOpenCount, filesByName[name].file != nil, "file %d", index)
		}
	}
	for name, file := range filesByName {
		require.NoError(t, file.Close())
		contents, err := limited.ReadFile(name)
		require.NoError(t, err)
		require.Equal(t, "012", string(contents))
	}
	require.Zero(t, limited.(*syncLimitedFS).openCount.Load())
}
