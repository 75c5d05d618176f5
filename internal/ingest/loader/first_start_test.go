package loader

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFirstLineDuringTheFirstPollIsNoGap(t *testing.T) {
	t.Parallel()
	runner := &scriptRunner{fixture: newFixture(t, startCluster(t))}
	runner.runLine("write access.log")
	files := runner.newLoader(Config{})
	files.getTime = runner.getTime
	started, err := files.newFollower(runner.getPath("access.log"))
	require.NoError(t, err)
	runner.followers = append(runner.followers, started)
	require.NoError(t, started.resume(t.Context()))
	runner.runLines("append access.log 0..10", "expect 0..10")
}
