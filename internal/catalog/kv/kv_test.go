package kv_test

import (
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/catalog/kv"
	"github.com/shardstat/shardstat/internal/catalog/kv/kvtest"
)

func drawKey(random *rand.Rand) []byte {
	key := make([]byte, 1+random.IntN(3))
	for index := range key {
		key[index] = []byte{0, 'a', 0xff}[random.IntN(3)]
	}
	return key
}

func checkReader(t *testing.T, random *rand.Rand, expected map[string]string, reader kv.Reader) {
	t.Helper()
	start, end := drawKey(random), drawKey(random)
	value, isPresent := expected[string(start)]
	require.Equal(t, isPresent, reader.Get(start) != nil)
	require.Equal(t, value, string(reader.Get(start)))
	pairs, isInRange := reader.Scan(start, end), func(key string) bool { return key >= string(start) && key < string(end) }
	if random.IntN(2) == 0 {
		pairs, isInRange = kv.ScanPrefix(reader, start), func(key string) bool { return strings.HasPrefix(key, string(start)) }
	}
	var expectedPairs, actualPairs []string
	for _, key := range slices.Sorted(maps.Keys(expected)) {
		if isInRange(key) {
			expectedPairs = append(expectedPairs, key, expected[key])
		}
	}
	for key, value := range pairs {
		actualPairs = append(actualPairs, string(key), string(value))
	}
	require.Equal(t, expectedPairs, actualPairs)
}

func TestOverlayAndStoresMatchMap(t *testing.T) {
	for name, disk := range map[string]kv.Disk{"memory": new(kvtest.Memory), "directory": kv.Directory{Path: t.TempDir()}} {
		t.Run(name, func(t *testing.T) {
			random := rand.New(rand.NewPCG(1, 2))
			expected := map[string]string{}
			for range 20 {
				store, err := disk.Open()
				require.NoError(t, err)
				snapshot, err := store.OpenSnapshot()
				require.NoError(t, err)
				overlay, committed := &kv.Overlay{Base: snapshot}, maps.Clone(expected)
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
				if start := drawKey(random); random.IntN(4) == 0 {
					end := append(slices.Clone(start), 'b')
					require.NoError(t, store.DeleteRange(start, end))
					maps.DeleteFunc(expected, func(key, _ string) bool { return key >= string(start) && key < string(end) })
				}
				checkReader(t, random, committed, snapshot)
				snapshot.Close()
				require.NoError(t, store.Close())
			}
		})
	}
}

func TestScanDoesNotObserveItsOwnWrites(t *testing.T) {
	overlay := &kv.Overlay{Base: new(kv.Overlay)}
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
	disk, changes := new(kvtest.Memory), new(kv.Overlay)
	store, err := disk.Open()
	require.NoError(t, err)
	disk.Crash()
	require.Error(t, store.Commit(changes.ListChanges()))
}
