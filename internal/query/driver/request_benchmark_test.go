package driver

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/model/value"
)

// BenchmarkRequestPath times the steps of a query between its snapshot and its rounds, and after them, for 1,000 workers whose extents all grow.
func BenchmarkRequestPath(b *testing.B) {
	const workerCount = 1000
	random := rand.New(rand.NewPCG(1, 0))
	before := generateHistory(random, 3, workerCount)
	after := slices.Clone(before)
	for index := len(after) - workerCount; index < len(after); index++ {
		grown := *after[index]
		grown.BatchCount, grown.RecordCount, grown.MaxTime = grown.BatchCount+1, grown.RecordCount+1+random.Uint64N(2400), grown.MaxTime+tickLength
		after[index] = &grown
	}
	base, err := new(view).apply(NewViewDelta(nil, 0, before))
	require.NoError(b, err)
	delta := NewViewDelta(before, base.digest, after)
	reply := new(Reply)
	for rank := range 1000 {
		url := fmt.Sprintf("/customer-%d/assets/images/%x/%x.jpg", random.IntN(100), random.Uint64(), random.Uint64())
		reply.Rows = append(reply.Rows, []value.Value{value.NewText(url), value.NewInt(1e9 / int64(rank+1))})
	}
	encodedReply := wire.Marshal(reply)
	for name, runStep := range map[string]func(){
		"encode delta":     func() { NewViewDelta(before, base.digest, after) },
		"apply delta":      func() { _, err = base.apply(delta) },
		"plan readers":     func() { newDataset(planReaders(base.selectExtents(nil), workerCount, 2, nil).listParts()) },
		"encode top-1,000": func() { wire.Marshal(reply) },
		"decode top-1,000": func() { err = wire.Unmarshal(encodedReply, new(Reply)) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				runStep()
			}
			require.NoError(b, err)
		})
	}
}
