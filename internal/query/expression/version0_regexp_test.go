package expression

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/tools/knownbug"
)

func TestVersion0RegexpStopsWithinOneText(t *testing.T) {
	const textBytes = 60_000
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	matcher, err := compileVersion0Regexp("a", false, &workMeter{ctx: ctx})
	require.NoError(t, err)
	matchCount := 0
	for range matcher.iterateMatches(strings.Repeat("a", textBytes), false) {
		cancel()
		matchCount++
	}
	if matchCount == textBytes {
		err = fmt.Errorf("all %d matches were found despite the cancellation", matchCount)
	}
	knownbug.ExpectFailure(t, "despite the cancellation", err)
}
