package grouped

import (
	"encoding/binary"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/query/aggregate"
	"github.com/shardstat/shardstat/internal/query/keyed"
)

const longKeyBytes = 4000

// longKeyPart has keys that differ only in their last bytes.
type longKeyPart struct{ Part }

func (longKeyPart) ScanKeys(codes []uint32, visit func(index int, key aggregate.GroupKey)) {
	key := make(aggregate.GroupKey, longKeyBytes)
	for index, code := range codes {
		binary.BigEndian.PutUint32(key[longKeyBytes-4:], code)
		visit(index, key)
	}
}

func newTestBufferMemory(t *testing.T, size memory.Size) *bufferMemory {
	return newBufferMemory(memory.WithReservation(t.Context(), memory.NewBudget(size).NewReservation(memory.Query, "the query")))
}

// writeLongKeys returns the scan that has written one section with candidateCount keys.
func writeLongKeys(t *testing.T, candidateCount int, size memory.Size) *verifyScan {
	scan := &verifyScan{
		partScan: &partScan{ctx: t.Context(), part: longKeyPart{}, report: new(reportWriter), memory: newTestBufferMemory(t, size)},
		handler:  new(verifyHandler), totals: make([]keyed.KeyTotal, candidateCount), pending: []pendingTotals{{0, candidateCount}},
	}
	for code := range uint32(candidateCount) {
		scan.codes = append(scan.codes, code)
	}
	scan.report.reset(false)
	scan.writeSections()
	return scan
}

func TestLongKeysThatPassAHavingAreReserved(t *testing.T) {
	const candidateCount, budgetBytes = 1000, 4 << 20
	var before, after runtime.MemStats
	runtime.GC()
	runtime.GC() // The second cycle empties the pools.
	runtime.ReadMemStats(&before)
	scan := writeLongKeys(t, candidateCount, budgetBytes)
	runtime.GC()
	runtime.ReadMemStats(&after)
	require.Equal(t, errcode.TooLarge, errcode.Get(scan.memory.err))
	require.Less(t, int64(after.HeapAlloc)-int64(before.HeapAlloc), int64(budgetBytes))
}

func TestFrontCodedKeysAreReservedWhereverTheyAreDecoded(t *testing.T) {
	const candidateCount, budgetBytes = 10_000, 32 << 20
	scan := writeLongKeys(t, candidateCount, budgetBytes)
	require.NoError(t, scan.memory.err)
	section := newReportReader(scan.report.Buffer).section

	merger := &verifyHandler{memory: newTestBufferMemory(t, budgetBytes)}
	merger.addSections([]wire.Reader{*wire.NewReader(section)})
	require.Equal(t, errcode.TooLarge, errcode.Get(merger.memory.err))
	_, err := decodeLeaders(section, newTestBufferMemory(t, budgetBytes).allowance)
	require.Equal(t, errcode.TooLarge, errcode.Get(err))

	leaders, err := decodeLeaders(section, nil)
	require.NoError(t, err)
	require.Len(t, leaders, candidateCount)
	for index, leader := range leaders {
		require.EqualValues(t, index, binary.BigEndian.Uint32(leader.Key[longKeyBytes-4:]))
	}
}

func TestDecodedGroupsShareOneArray(t *testing.T) {
	subrequests := make([]subrequest, 100)
	for index := range subrequests {
		subrequests[index].group = binary.BigEndian.AppendUint32(make([]byte, longKeyBytes), uint32(index*index))
	}
	var list subrequestList
	decoded, err := list.decodeSubrequests(encodeSubrequests(subrequests))
	require.NoError(t, err)
	for index := range decoded {
		require.Equal(t, subrequests[index].group, decoded[index].group)
		require.Same(t, &list.arena[index*(longKeyBytes+4)], &decoded[index].group[0])
	}
}
