package memory

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/clock/clocktest"
	"github.com/shardstat/shardstat/internal/base/errcode"
)

func TestOnlyAProducerDoesNotWaitForTheMemoryOfAConsumer(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		budget, startTime, outcome := NewBudget(testSize), time.Now(), make(chan error)
		consumer, producer, other := budget.NewReservation(Query, ""), budget.NewReservation(Query, ""), budget.NewReservation(Query, "")
		consumer.MarkConsumer()
		producer.MarkProducer()
		require.NoError(t, consumer.TryGrow(1000))
		require.NoError(t, producer.TryGrow(maxReservationBytes-1000))
		require.Equal(t, errcode.TooLarge, errcode.Get(producer.Grow(t.Context(), 500)))
		require.Equal(t, errcode.TooLarge, errcode.Get(producer.NewSibling("").Grow(t.Context(), 500)))
		producer.Release()

		go func() { outcome <- other.Grow(t.Context(), maxReservationBytes) }()
		synctest.Wait()
		consumer.Release()
		require.NoError(t, <-outcome)
		other.Release()
		require.NoError(t, producer.Grow(t.Context(), maxReservationBytes))
		require.Zero(t, time.Since(startTime))
	})
}
