package kv

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// The pairs have the size of idempotency keys. The file is cached.
func BenchmarkBolt(b *testing.B) {
	for _, pairCount := range []int{100_000, 1_000_000, 4_000_000} {
		b.Run(fmt.Sprint(pairCount), func(b *testing.B) { benchmarkBolt(b, pairCount) })
	}
}

func encodeBenchmarkKey(index int) []byte {
	return binary.BigEndian.AppendUint64(make([]byte, 16, 24), uint64(index))
}

func benchmarkBolt(b *testing.B, pairCount int) {
	const keySpacing, loadCommitPairs, checkpointPairs = 1 << 20, 100_000, 4096
	path, random := filepath.Join(b.TempDir(), "state.db"), rand.New(rand.NewPCG(1, 2))
	store, err := BoltFile(path).Open()
	require.NoError(b, err)
	commitPairs := func(count int, getIndex func(offset int) int) {
		changes := new(Overlay)
		for offset := range count {
			changes.Put(encodeBenchmarkKey(getIndex(offset)), make([]byte, 32))
		}
		require.NoError(b, store.Commit(changes.ListChanges()))
	}
	readKeys := func(keyCount int) {
		snapshot, err := store.OpenSnapshot()
		require.NoError(b, err)
		for range keyCount {
			snapshot.Get(encodeBenchmarkKey(random.IntN(pairCount * keySpacing)))
		}
		snapshot.Close()
	}
	reopen := func() {
		require.NoError(b, store.Close())
		store, err = BoltFile(path).Open()
		require.NoError(b, err)
	}
	run := func(name string, operation func()) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				operation()
			}
		})
	}
	for first := 0; first < pairCount; first += loadCommitPairs {
		commitPairs(loadCommitPairs, func(offset int) int { return (first + offset) * keySpacing })
	}
	run("open and get", func() { reopen(); readKeys(1) })
	run("open and verify", func() { reopen(); require.NoError(b, waitForVerification(store)) })
	run("1000 gets", func() { readKeys(1000) })
	store.(*boltStore).isVerified.Store(false)
	run("1000 gets before verification", func() { readKeys(1000) })
	store.(*boltStore).isVerified.Store(true)
	b.Run("checkpoint", func(b *testing.B) {
		before := store.(*boltStore).database.Stats()
		for b.Loop() {
			commitPairs(checkpointPairs, func(int) int { return random.IntN(pairCount * keySpacing) })
		}
		after := store.(*boltStore).database.Stats()
		b.ReportMetric(float64(after.TxStats.GetPageAlloc()-before.TxStats.GetPageAlloc())/float64(b.N), "written-B/op")
	})
	require.NoError(b, store.Close())
}
