package collective

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/model/snapshot"
)

func generatePart(random *rand.Rand) Part {
	part := Part{Extent: snapshot.ExtentID(random.Uint64N(1 << 40)), RecordCount: random.Uint64() >> random.IntN(64)}
	part.Token = []snapshot.Token{snapshot.NoToken, 1, 1<<63 + 1, math.MaxUint64}[random.IntN(4)]
	for range 1 + random.IntN(2) {
		start := snapshot.Sequence(random.IntN(2))
		part.Spans = append(part.Spans, snapshot.Span{Start: start, End: start + 1 + snapshot.Sequence(random.IntN(1000))})
		part.Replicas = append(part.Replicas, snapshot.WorkerID(500*random.IntN(3)))
	}
	return part
}

func TestTasksSurviveEncodingAndLeavesGetNoRecordCount(t *testing.T) {
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 0))
		parts := make([]Part, random.IntN(50))
		for index := range parts {
			parts[index] = generatePart(random)
		}
		tasks := assignTasks(parts, func(part *Part) snapshot.WorkerID { return part.Replicas[0] })
		transmit := func(recipient role) []task {
			var writer wire.Writer
			writeTasks(&writer, tasks, recipient)
			reader := wire.NewReader(writer.Buffer)
			received := readTasks(reader, recipient)
			require.NoError(t, reader.Finish())
			return received
		}
		require.Equal(t, tasks, transmit(roleAggregator), "seed %d", seed)

		leafTasks := transmit(roleLeaf)
		for taskIndex, task := range tasks {
			for index := range task.parts {
				task.parts[index].RecordCount, task.parts[index].Replicas = 0, nil
			}
			tasks[taskIndex] = newTask(task.worker, task.parts)
			require.Equal(t, task.coverage.digest, tasks[taskIndex].coverage.digest)
		}
		require.Equal(t, tasks, leafTasks, "seed %d", seed)
	}
}

func TestListEncodesEachTokenOnce(t *testing.T) {
	const workerCount, dayCount = 1_000, 35
	measureList := func(tokenCount int) int {
		var parts []Part
		for index := range workerCount * dayCount {
			token := snapshot.Token(keyhash.Mix(int64(index*tokenCount/(workerCount*dayCount) + min(tokenCount, 1))))
			replicas := []snapshot.WorkerID{snapshot.WorkerID(index % workerCount)}
			parts = append(parts, Part{Extent: snapshot.ExtentID(index), Token: token, Spans: []snapshot.Span{{End: 86_400}}, Replicas: replicas})
		}
		var writer wire.Writer
		writeTasks(&writer, assignTasks(parts, func(part *Part) snapshot.WorkerID { return part.Replicas[0] }), roleAggregator)
		return len(writer.Buffer)
	}
	baseBytes := measureList(0)
	t.Logf("%d bytes without tokens, %d with one, and %d with one per day", baseBytes, measureList(1), measureList(dayCount))
	require.Equal(t, baseBytes+1+tokenBytes, measureList(1))
	require.Equal(t, baseBytes+dayCount*(workerCount+tokenBytes), measureList(dayCount))
}
