package kv

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func drawKey(random *rand.Rand) []byte {
	key := make([]byte, 1+random.IntN(3))
	for index := range key {
		key[index] = []byte{0, 'a', 0xff}[random.IntN(3)]
	}
	return key
}

func checkReader(t *testing.T, random *rand.Rand, expected map[string]string, reader Reader) {
	t.Helper()
	start, end := drawKey(random), drawKey(random)
	value, isPresent := expected[string(start)]
	require.Equal(t, isPresent, reader.Get(start) != nil)
	require.Equal(t, value, string(reader.Get(start)))
	if random.IntN(2) == 0 {
		end = getPrefixEnd(start)
	}
	var expectedPairs, actualPairs []string
	for _, key := range slices.Sorted(maps.Keys(expected)) {
		if key >= string(start) && (end == nil || key < string(end)) {
			expectedPairs = append(expectedPairs, key, expected[key])
		}
	}
	for key, value := range reader.Scan(start, end) {
		actualPairs = append(actualPairs, string(key), string(value))
	}
	require.Equal(t, expectedPairs, actualPairs)
}

func TestOverlayAndStoresMatchMap(t *testing.T) {
	for name, disk := range map[string]Disk{"memory": new(Memory), "bolt": BoltFile(filepath.Join(t.TempDir(), "state.db"))} {
		t.Run(name, func(t *testing.T) {
			random := rand.New(rand.NewPCG(1, 2))
			expected := map[string]string{}
			for range 20 {
				store, err := disk.Open()
				require.NoError(t, err)
				snapshot, err := store.OpenSnapshot()
				require.NoError(t, err)
				overlay, committed := &Overlay{Base: snapshot}, maps.Clone(expected)
				for range 30 {
					if key, value := drawKey(random), "value"[:random.IntN(6)]; random.IntN(3) == 0 {
						overlay.Delete(key)
						delete(expected, string(key))
					} else {
						overlay.Put(key, []byte(value))
						expected[string(key)] = value
					}
					checkReader(t, random, expected, overlay)
				}
				require.NoError(t, store.Commit(overlay.ListChanges()))
				checkReader(t, random, committed, snapshot)
				snapshot.Close()
				require.NoError(t, store.Close())
			}
		})
	}
}

func TestScanDoesNotObserveItsOwnWrites(t *testing.T) {
	overlay := &Overlay{Base: new(Overlay)}
	overlay.Put([]byte("a"), nil)
	overlay.Put([]byte("b"), nil)
	var keys []string
	for key := range overlay.Scan(nil, nil) {
		keys = append(keys, string(key))
		overlay.Delete([]byte("b"))
		overlay.Put(append(key, 'x'), nil)
	}
	require.Equal(t, []string{"a", "b"}, keys)
}

func TestCrashedMemoryRefusesCommits(t *testing.T) {
	disk, changes := new(Memory), new(Overlay)
	store, err := disk.Open()
	require.NoError(t, err)
	disk.Crash()
	require.Error(t, store.Commit(changes.ListChanges()))
}

func readAllPairs(t *testing.T, store Store) map[string]string {
	snapshot, err := store.OpenSnapshot()
	require.NoError(t, err)
	defer snapshot.Close()
	pairs := map[string]string{}
	for key := range snapshot.Scan(nil, nil) {
		pairs[string(key)] = string(snapshot.Get(key))
	}
	return pairs
}

// Damage to the newer meta page makes bbolt open the previous commit, which here is the empty store.
func TestDamagedBoltFileIsCorruptOrIntact(t *testing.T) {
	path := filepath.Join(t.TempDir(), "state.db")
	store, err := BoltFile(path).Open()
	require.NoError(t, err)
	changes := new(Overlay)
	for index := range 500 {
		changes.Put(fmt.Appendf(nil, "key %d", index), fmt.Appendf(nil, "value %d", index))
	}
	require.NoError(t, store.Commit(changes.ListChanges()))
	expected := readAllPairs(t, store)
	require.NoError(t, store.Close())
	intact, err := os.ReadFile(path)
	require.NoError(t, err)
	pageBytes := os.Getpagesize()
	intact = intact[:min(len(intact), 20*pageBytes)]

	random, corruptCount := rand.New(rand.NewPCG(3, 4)), 0
	for trial := range 1000 {
		damaged := slices.Clone(intact)
		switch offset := random.IntN(len(intact)); trial % 4 {
		case 0:
			damaged = damaged[:offset*min(trial, 1)]
		case 1:
			damaged[offset] ^= 1 << random.IntN(8)
		default: // the header and the first elements of a page
			damaged[offset-offset%pageBytes+random.IntN(96)] ^= 1 << random.IntN(8)
		}
		require.NoError(t, os.WriteFile(path, damaged, 0o600))
		store, err := BoltFile(path).Open()
		if err != nil {
			require.ErrorIs(t, err, ErrCorrupt)
			require.NoError(t, BoltFile(path).Discard())
			corruptCount++
			continue
		}
		if actual := readAllPairs(t, store); len(actual) > 0 {
			require.Equal(t, expected, actual)
		}
		require.NoError(t, store.Close())
	}
	require.Greater(t, corruptCount, 100)
}

// BenchmarkOpen measures the verification of a cached file with the size of pairs that idempotency keys have.
func BenchmarkOpen(b *testing.B) {
	const pairCount = 1_000_000
	disk, changes := BoltFile(filepath.Join(b.TempDir(), "state.db")), new(Overlay)
	for index := range pairCount {
		changes.Put(fmt.Appendf(nil, "%024d", index), make([]byte, 32))
	}
	store, err := disk.Open()
	require.NoError(b, err)
	require.NoError(b, store.Commit(changes.ListChanges()))
	for b.Loop() {
		require.NoError(b, store.Close())
		store, err = disk.Open()
		require.NoError(b, err)
	}
	require.NoError(b, store.Close())
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N)/pairCount, "ns/pair")
}
