package sql

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/tools/knownbug"
)

func TestExpHasTheLastBitOfTheCLibrary(t *testing.T) {
	const expected = "11.787032658941122" // The GNU C library returns this on x86-64.
	lines, err := runText("SELECT exp(2.467::float8)", newEnvironment())
	require.NoError(t, err)
	if lines[1] != expected {
		err = fmt.Errorf("exp returned %s instead of %s", lines[1], expected)
	}
	knownbug.ExpectFailure(t, "exp returned "+expected[:14], err)
}
