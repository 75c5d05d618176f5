package operation

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/shardstat/shardstat/internal/base/defects"
	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/query/dayscan"
	"github.com/shardstat/shardstat/internal/storage/pagefile"
)

func TestOnlyAFallbackWithoutAKnownCauseIsADefect(t *testing.T) {
	for _, test := range []struct {
		failure       error
		expectedCount uint64
	}{
		{nil, 0},
		{dayscan.ErrUnused, 0},
		{&pagefile.ReadError{Err: pagefile.ErrCorrupt}, 0},
		{errcode.New(errcode.Overloaded, "no memory"), 0},
		{errors.New("a day file has cells of a key, but not its hash"), 1},
	} {
		initialCount := defects.GetCount()
		new(Executor).observeDayRound(test.failure)
		assert.Equal(t, test.expectedCount, defects.GetCount()-initialCount, "failure: %v", test.failure)
	}
}

func TestAbandonedDayScanIsReleasedOnceAfterItsLastRound(t *testing.T) {
	releaseCount := 0
	shared := &dayScan[int]{release: func() { releaseCount++ }}
	assert.True(t, shared.maybeStartRound())
	shared.finishRound(false)
	assert.True(t, shared.maybeStartRound())
	assert.True(t, shared.maybeStartRound())
	shared.finishRound(true)
	assert.False(t, shared.maybeStartRound())
	assert.Zero(t, releaseCount)
	shared.finishRound(false)
	assert.Equal(t, 1, releaseCount)
	shared.closeSource()
	assert.Equal(t, 1, releaseCount)
}
