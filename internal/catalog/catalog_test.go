package catalog

import (
	"math"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/wire"
)

func newTestGroup() *Group {
	load := &LoadRange{ID: "id", Name: "name", StartOffset: 1, StartDigest: "a", EndOffset: 2, EndDigest: "b"}
	return &Group{Extent: 7, Start: 3, MinTime: math.MaxInt64, MaxTime: math.MinInt64, Batches: []BatchSummary{
		{RecordCount: 1, RawBytes: 2},
		{Identity: NewKeyIdentity("key", [16]byte{1})},
		{Identity: NewContentIdentity([16]byte{2}, "")},
		{Identity: NewContentIdentity([16]byte{2}, "ams1")},
		{Identity: NewProducerIdentity("producer", math.MaxUint64, [16]byte{3})},
		{Identity: Identity{Kind: ByLoad, Load: load}},
	}}
}

func TestGroupRoundTrip(t *testing.T) {
	var decoded Group
	require.NoError(t, wire.Unmarshal(wire.Marshal(newTestGroup()), &decoded))
	require.Equal(t, newTestGroup(), &decoded)
}

func TestTruncatedGroupIsRefused(t *testing.T) {
	encoded, err := newTestGroup().MarshalBinary()
	require.NoError(t, err)
	for length := range encoded {
		require.ErrorIs(t, new(Group).UnmarshalBinary(encoded[:length]), wire.ErrMalformed)
	}
}

func TestTypicalCommitIsSmall(t *testing.T) {
	batch := BatchSummary{Identity: NewKeyIdentity(strings.Repeat("k", 200), [16]byte{1}), RecordCount: 1_200, RawBytes: 100_000}
	group := &Group{Extent: 60_000, Start: 5_000, MinTime: 1.8e15, MaxTime: 1.8e15 + 1e6, Batches: []BatchSummary{batch}}
	require.LessOrEqual(t, len(wire.Marshal(group)), 50)
}

func TestParseBatchID(t *testing.T) {
	id, err := ParseBatchID(BatchID{Extent: 12, Sequence: 34}.String())
	require.NoError(t, err)
	require.Equal(t, BatchID{Extent: 12, Sequence: 34}, id)
	for _, text := range []string{"", "12", "12.", "-1.0", "1.2.3", "1.4294967296"} {
		_, err := ParseBatchID(text)
		require.Equal(t, errcode.InvalidInput, errcode.Get(err), text)
	}
}

func TestInvalidLoadRangeIsRefused(t *testing.T) {
	for _, load := range []LoadRange{
		{EndOffset: 1},
		{ID: strings.Repeat("x", MaxLoadIDBytes+1), EndOffset: 1},
		{ID: "id", Name: strings.Repeat("x", MaxLoadNameBytes+1), EndOffset: 1},
		{ID: "id", EndDigest: strings.Repeat("x", MaxLoadDigestBytes+1), EndOffset: 1},
		{ID: "id", StartOffset: 1, EndOffset: 1},
	} {
		_, err := NewLoadIdentity(load)
		require.Equal(t, errcode.InvalidInput, errcode.Get(err))
	}
}

func TestLongestLoadIDCanHaveRejectsOfAnyTable(t *testing.T) {
	id := GetRejectsLoadID(1<<32-1, strings.Repeat("x", MaxLoadIDBytes))
	_, err := NewLoadIdentity(LoadRange{ID: id, IsRejects: true, EndOffset: 1})
	require.NoError(t, err)
}
