package kv

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/bbolt"
)

var offsetStride = flag.Int("stride", 211, "distance between the file offsets at which a bit is flipped")

// commitRandomChanges writes or deletes changeCount keys, either adjacent or scattered, in store and in expected.
func commitRandomChanges(t *testing.T, random *rand.Rand, store Store, expected map[string]string, keyCount, changeCount int) {
	changes, first := new(Overlay), random.IntN(keyCount)
	isAdjacent, isDeletion := random.IntN(2) == 0, random.IntN(3) == 0
	for offset := range changeCount {
		index := (first + offset) % keyCount
		if !isAdjacent {
			index = random.IntN(keyCount)
		}
		if key := formatKey(index); isDeletion {
			changes.Delete([]byte(key))
			delete(expected, key)
		} else {
			expected[key] = fmt.Sprint(random.IntN(1000))
			changes.Put([]byte(key), []byte(expected[key]))
		}
	}
	require.NoError(t, store.Commit(changes.ListChanges()))
}

func formatKey(index int) string { return fmt.Sprintf("%06d", index) }

func waitForVerification(store Store) error {
	<-store.(*boltStore).verificationDone
	_, err := store.GetVerification()
	return err
}

// compareReads checks a scan and searches for every keyStride-th key. Each either
// returns what expected holds or finds corruption, which compareReads returns.
func compareReads(t *testing.T, store Store, expected map[string]string, keyCount, keyStride int) (corruption error) {
	snapshot, err := store.OpenSnapshot()
	if err != nil {
		return err
	}
	defer snapshot.Close()
	corruption = CatchCorruption(func() {
		keys := slices.Sorted(maps.Keys(expected))
		for key, value := range snapshot.Scan(nil, nil) {
			if len(keys) == 0 || keys[0] != string(key) || expected[keys[0]] != string(value) {
				t.Fatalf("scan returned %q = %q with %d keys remaining", key, value, len(keys))
			}
			keys = keys[1:]
		}
		require.Empty(t, keys)
	})
	for index := 0; index < keyCount; index += keyStride {
		key := formatKey(index)
		err := CatchCorruption(func() {
			if actual := snapshot.Get([]byte(key)); string(actual) != expected[key] {
				t.Fatalf("key %s is %q, expected %q", key, actual, expected[key])
			}
		})
		if err != nil {
			corruption = err
		}
	}
	return corruption
}

// With up to 30,000 pairs, the ranges of two levels are split and joined.
func TestDigestsFollowRandomCommits(t *testing.T) {
	const keyCount = 30_000
	path, random, expected := filepath.Join(t.TempDir(), "state.db"), rand.New(rand.NewPCG(5, 6)), map[string]string{}
	maxRangeCount := 0
	for range 30 {
		store, err := openBolt(path)
		require.NoError(t, err)
		require.NoError(t, compareReads(t, store, expected, keyCount, 101))
		store.startVerification()
		commitRandomChanges(t, random, store, expected, keyCount, 1+random.IntN(keyCount>>random.IntN(4)))
		require.NoError(t, compareReads(t, store, expected, keyCount, 101))
		require.NoError(t, store.database.View(func(transaction *bbolt.Tx) error {
			maxRangeCount = max(maxRangeCount, transaction.Bucket(getBucketName(2)).Stats().KeyN)
			return nil
		}))
		require.NoError(t, store.Close())
	}
	require.Greater(t, maxRangeCount, 1)
}

// damageFixture is a file whose free pages hold earlier versions of its pairs and digests.
type damageFixture struct {
	path     string
	intact   []byte
	expected map[string]string
}

const fixtureKeyCount = 900

func newDamageFixture(t *testing.T) *damageFixture {
	f := &damageFixture{path: filepath.Join(t.TempDir(), "state.db"), expected: map[string]string{}}
	store, err := openBolt(f.path)
	require.NoError(t, err)
	store.startVerification()
	random := rand.New(rand.NewPCG(3, 4))
	for range 12 {
		commitRandomChanges(t, random, store, f.expected, fixtureKeyCount, 300)
	}
	// Damage to the newer meta page opens the previous commit, so the last one changes nothing.
	require.NoError(t, store.Commit(new(Overlay).ListChanges()))
	require.NoError(t, store.database.View(func(transaction *bbolt.Tx) (err error) {
		if f.intact, err = os.ReadFile(f.path); err == nil {
			f.intact = f.intact[:transaction.Size()]
		}
		return err
	}))
	require.NoError(t, store.Close())
	require.Greater(t, len(f.expected), 2*maxRangePairs)
	return f
}

// checkDamage reads damaged before its verification, and again if that passes. It reports whether corruption was found.
func (f *damageFixture) checkDamage(t *testing.T, damaged []byte) (isCorrupt bool) {
	require.NoError(t, BoltFile(f.path).Discard())
	require.NoError(t, os.WriteFile(f.path, damaged, 0o600))
	store, err := openBolt(f.path)
	if err != nil {
		require.ErrorIs(t, err, ErrCorrupt)
		return true
	}
	readErr := compareReads(t, store, f.expected, fixtureKeyCount, 43)
	_, recordedErr := store.GetVerification()
	require.Equal(t, readErr != nil, recordedErr != nil)

	store.corruption.Store(nil) // the verification must find it independently
	store.startVerification()
	defer func() { require.NoError(t, store.Close()) }()
	if err := waitForVerification(store); err != nil {
		require.ErrorIs(t, err, ErrCorrupt)
		require.ErrorIs(t, store.Commit(new(Overlay).ListChanges()), ErrCorrupt)
		return true
	}
	require.NoError(t, readErr)
	require.NoError(t, compareReads(t, store, f.expected, fixtureKeyCount, 1))
	return false
}

func TestDamagedBoltFileIsCorruptOrIntact(t *testing.T) {
	f, pageBytes := newDamageFixture(t), os.Getpagesize()
	random, pageCount := rand.New(rand.NewPCG(7, 8)), len(f.intact)/pageBytes
	flipBit := func(offset int) []byte {
		damaged := slices.Clone(f.intact)
		damaged[offset] ^= 1 << random.IntN(8)
		return damaged
	}
	for name, kind := range map[string]struct {
		trialCount int
		damage     func(trial int) []byte
	}{
		"any bit":    {len(f.intact) / *offsetStride, func(trial int) []byte { return flipBit(trial * *offsetStride) }},
		"header bit": {len(f.intact) / *offsetStride, func(trial int) []byte { return flipBit(trial%pageCount*pageBytes + random.IntN(96)) }},
		"truncation": {2 * pageCount, func(trial int) []byte { return f.intact[:trial*pageBytes/2] }},
		// A lost write leaves a valid page with the right ID and other pairs.
		"stale page": {(pageCount - 2) * (pageCount - 2), func(trial int) []byte {
			const pageIDBytes = 8
			damaged, target, source := slices.Clone(f.intact), 2+trial/(pageCount-2), 2+trial%(pageCount-2)
			copy(damaged[target*pageBytes+pageIDBytes:], f.intact[source*pageBytes+pageIDBytes:(source+1)*pageBytes])
			return damaged
		}},
	} {
		t.Run(name, func(t *testing.T) {
			random = rand.New(rand.NewPCG(7, 8))
			corruptCount := 0
			for trial := range kind.trialCount {
				if f.checkDamage(t, kind.damage(trial)) {
					corruptCount++
				}
			}
			t.Logf("%d of %d files are corrupt", corruptCount, kind.trialCount)
			require.Greater(t, corruptCount, kind.trialCount/20)
		})
	}
}

func TestVersion0IsRefusedAndNotCorrupt(t *testing.T) {
	path := filepath.Join(t.TempDir(), "state.db")
	database, err := bbolt.Open(path, 0o600, nil)
	require.NoError(t, err)
	require.NoError(t, database.Update(func(transaction *bbolt.Tx) error {
		_, err := transaction.CreateBucket([]byte(version0Bucket))
		return err
	}))
	require.NoError(t, database.Close())
	_, err = BoltFile(path).Open()
	require.ErrorContains(t, err, "format version 0")
	require.NotErrorIs(t, err, ErrCorrupt)
}
