package archive

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/catalog"
)

func TestLatestBackupIsOfTheClusterThatWroteLast(t *testing.T) {
	location := t.TempDir()
	target, err := Open(location)
	require.NoError(t, err)
	requireLatest := func(expected catalog.Snapshot) {
		latest, err := target.FindManifest(t.Context(), 0)
		require.NoError(t, err)
		require.Equal(t, expected, latest.Snapshot)
		latest, err = target.FindIntactManifest(t.Context())
		require.NoError(t, err)
		require.Equal(t, expected, latest.Snapshot)
	}
	// Each manifest is written to an empty location, so that its name has the unchanged time, as in release 0.2.0.
	for _, manifest := range []Manifest{
		{ClusterID: 2, Snapshot: catalog.Snapshot{ID: 100, Time: 2}},
		{ClusterID: 1, Snapshot: catalog.Snapshot{ID: 2, Time: 9}},
		{ClusterID: 1, Snapshot: catalog.Snapshot{ID: 3, Time: 4}},
	} {
		directory := t.TempDir()
		empty, err := Open(directory)
		require.NoError(t, err)
		require.NoError(t, empty.PutManifest(t.Context(), &manifest))
		require.NoError(t, os.CopyFS(location, os.DirFS(directory)))
	}
	requireLatest(catalog.Snapshot{ID: 3, Time: 4})

	restored := &Manifest{ClusterID: 3, Snapshot: catalog.Snapshot{ID: 50, Time: 5}}
	require.NoError(t, target.PutManifest(t.Context(), restored))
	requireLatest(restored.Snapshot)
}
