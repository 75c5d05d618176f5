package state

import (
	"fmt"
	"os"
	"testing"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/kv"
)

// version1History was recorded on the state machine of release 0.1.0. It has a random history with keys,
// expiries, pins and sweeps, then two extents of over 1,000 batches from interleaved loads, and then retractions.
type version1History struct {
	Commands []struct {
		Encoded []byte
		Outcome string
	}
	Checkpoints []struct {
		CommandCount int
		Pairs        map[string]string
	}
	// Snapshots has the manifests after the last command.
	Snapshots []struct {
		Snapshot catalog.Snapshot
		Manifest string
	}
}

func readVersion1History(t *testing.T) (history version1History) {
	compressed, err := os.ReadFile("testdata/version1.cbor.zst")
	require.NoError(t, err)
	decoder, err := zstd.NewReader(nil)
	require.NoError(t, err)
	defer decoder.Close()
	encoded, err := decoder.DecodeAll(compressed, nil)
	require.NoError(t, err)
	require.NoError(t, wire.Unmarshal(encoded, &history))
	return history
}

func formatOutcome(result Result) string {
	switch value := result.value.(type) {
	case []*catalog.CommitReply:
		return fmt.Sprint(value[0].Status)
	case catalog.Retraction:
		return fmt.Sprintf("{%d %d}", value.BatchCount, value.RecordCount)
	}
	return fmt.Sprint(result.err != nil)
}

func formatManifest(view *View) (text string) {
	for _, e := range view.Manifest.Extents {
		text += fmt.Sprintln(e.ID, e.BatchCount, len(e.ListRanges()), e.RecordCount, e.RawBytes, e.MinTime, e.MaxTime)
	}
	return text
}

// Members migrate at different log indexes. Each must then decide and answer as release 0.1.0 did.
func TestMigrationAtAnyCheckpointKeepsOutcomesAndSnapshots(t *testing.T) {
	history := readVersion1History(t)
	for _, checkpoint := range history.Checkpoints {
		for _, keyCount := range []int{1, 97, migrationKeyCount} {
			t.Run(fmt.Sprintf("command %d, parts of %d keys", checkpoint.CommandCount, keyCount), func(t *testing.T) {
				f := &fixture{replica: replica{machine: new(Machine), store: new(kv.Overlay)}, t: t}
				for key, encoded := range checkpoint.Pairs {
					f.store.Put([]byte(key), []byte(encoded))
				}
				for isCurrent := false; !isCurrent; {
					isCurrent = migrateKeys(f.store, keyCount)
				}
				for _, prefix := range []keyPrefix{version1LoadBatchPrefix, version1CommitPrefix, batchLoadPrefix, migrationPrefix} {
					require.Zero(t, countKeys(f.store, prefix), "prefix %c", prefix)
				}
				require.NoError(t, f.machine.Restore(f.store))
				for index, command := range history.Commands[checkpoint.CommandCount:] {
					require.Equal(t, command.Outcome, formatOutcome(f.machine.Apply(f.store, command.Encoded).(Result)), "command %d", index)
				}
				for _, taken := range history.Snapshots {
					require.Equal(t, taken.Manifest, formatManifest(f.getView(taken.Snapshot)), "snapshot %d", taken.Snapshot.ID)
				}
			})
		}
	}
}
