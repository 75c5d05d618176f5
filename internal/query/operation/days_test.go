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
