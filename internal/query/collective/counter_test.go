package collective

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/wire"
)

func TestRequestNamesTheRecentFinishedQueriesAndNoRunningOne(t *testing.T) {
	random, counter := rand.New(rand.NewPCG(1, 2)), newQueryCounter(1)
	var running []queryID
	for range 2000 {
		if running = append(running, counter.start()); len(running) > 8 {
			index := random.IntN(len(running))
			counter.finish(running[index])
			running = slices.Delete(running, index, index+1)
		}
		query := running[random.IntN(len(running))]
		sent, _ := counter.describeRunning(query)
		var writer wire.Writer
		sent.write(&writer, query.Number)
		received := readFinishedQueries(wire.NewReader(writer.Buffer), query.Number)
		for number := query.Number - min(query.Number, 100); number < query.Number+10; number++ {
			isRunning := slices.ContainsFunc(running, func(other queryID) bool { return other.Number == number })
			isKnown := number < running[0].Number || number < query.Number && query.Number-number <= recentQueryCount
			require.Equal(t, isKnown && !isRunning, received.contains(number, query.Number))
		}
	}
}
