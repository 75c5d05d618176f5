package wal

import (
	"bytes"
	"iter"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/vfs"
	"github.com/shardstat/shardstat/internal/base/vfs/vfstest"
)

const firstSequence, recordCount = 100, 60

// generatePayload gives all files the same sizes, so that a misplaced page lines up with the records that it replaces.
func generatePayload(name string, sequence uint32) []byte {
	return bytes.Repeat([]byte{name[0], byte(sequence)}, int(sequence%7*100))
}

func writeLog(t *testing.T, disk vfs.FS, name string) (records []Record) {
	writer, err := Create(disk, name, []byte(name))
	require.NoError(t, err)
	for sequence := uint32(firstSequence); sequence < firstSequence+recordCount; sequence += 2 {
		appended, err := writer.Append(sequence, [][]byte{generatePayload(name, sequence), generatePayload(name, sequence+1)})
		require.NoError(t, err)
		records = append(records, appended...)
	}
	return records
}

func openLog(t *testing.T, disk vfs.FS, name string) vfs.Reader {
	file, err := disk.Open(name)
	require.NoError(t, err)
	return file
}

func collectRecords(t *testing.T, scan iter.Seq2[Record, []byte]) (records []Record) {
	for record, payload := range scan {
		require.Equal(t, generatePayload("a", record.Sequence), payload)
		records = append(records, record)
	}
	return records
}

func TestAppendedRecordsSurviveAPowerLoss(t *testing.T) {
	disk := vfstest.NewMemory()
	expected := writeLog(t, disk, "a")
	file := openLog(t, disk.Crash(nil), "a")
	header, err := ReadHeader(file)
	require.NoError(t, err)
	require.Equal(t, expected, collectRecords(t, Scan(file, header)))
	require.Empty(t, collectRecords(t, Scan(file, []byte("b"))))
}

func TestDamageLosesOnlyTheRecordsNearIt(t *testing.T) {
	for seed := range uint64(400) {
		random, disk := rand.New(rand.NewPCG(seed, 0)), vfstest.NewMemory()
		written := writeLog(t, disk, "a")
		writeLog(t, disk, "b")
		offset := random.IntN(disk.GetFileSize("a"))
		disk.DamageFileAt(random, "a", vfstest.AllDamage[seed%4], offset)
		file, pageStart := openLog(t, disk, "a"), int64(offset/vfstest.PageBytes*vfstest.PageBytes)
		found := collectRecords(t, Scan(file, []byte("a")))
		for _, record := range written {
			if payload, err := ReadPayload(file, record); err == nil {
				require.Equal(t, generatePayload("a", record.Sequence), payload)
			}
			isNear := record.getEnd() > pageStart && record.Offset-frameBytes < pageStart+vfstest.PageBytes
			require.True(t, isNear || slices.Contains(found, record), "seed %d: record %+v", seed, record)
		}
	}
}

func TestVersion1EndsAtItsFirstInvalidRecord(t *testing.T) {
	frames := [][]byte{frameVersion1([]byte("a"))}
	for index := range uint32(5) {
		frames = append(frames, frameVersion1(generatePayload("a", firstSequence+index)))
	}
	frames[4][version1FrameBytes]++
	disk := vfstest.NewMemory()
	require.NoError(t, vfs.WriteFile(disk, "a", frames...))
	file := openLog(t, disk, "a")
	records := collectRecords(t, ScanVersion1(file, []byte("a"), firstSequence))
	require.Len(t, records, 3)
	payload, err := ReadPayload(file, records[2])
	require.NoError(t, err)
	require.Equal(t, generatePayload("a", firstSequence+2), payload)
}
