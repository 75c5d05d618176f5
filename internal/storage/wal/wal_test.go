package wal

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/vfs"
	"github.com/shardstat/shardstat/internal/base/vfs/vfstest"
)

func readValidRecords(t *testing.T, fs vfs.FS) [][]byte {
	t.Helper()
	data, err := fs.ReadFile("d/log")
	require.NoError(t, err)
	payloads := [][]byte{}
	for offset := 0; ; {
		var payload []byte
		if payload, offset, err = ReadRecord(data, offset); err != nil {
			return payloads
		}
		payloads = append(payloads, payload)
	}
}

func TestReaderSeesAPrefixThatIncludesEverySyncedRecord(t *testing.T) {
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 0))
		var payloads [][]byte
		for index := range 6 {
			payloads = append(payloads, bytes.Repeat([]byte{byte(index)}, random.IntN(40)))
		}
		memory := vfstest.NewMemory()
		writer, err := Create(memory, "d/log")
		require.NoError(t, err)
		require.NoError(t, writer.Append(payloads[:2]))
		memory.SetFaultHook(func(operation vfstest.Operation, _ string) error {
			if operation == vfstest.OperationSync {
				return vfstest.ErrCrashed
			}
			return nil
		})
		require.Error(t, writer.Append(payloads[2:]))

		survivor := memory.Crash(random)
		recovered := readValidRecords(t, survivor)
		require.GreaterOrEqual(t, len(recovered), 2)
		require.Equal(t, payloads[:len(recovered)], recovered)

		survivor.Corrupt(random)
		recovered = readValidRecords(t, survivor)
		require.Equal(t, payloads[:len(recovered)], recovered)
	}
}
