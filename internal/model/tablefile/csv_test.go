package tablefile

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEndMarkerOfCopyIsQuoted(t *testing.T) {
	require.Equal(t, `"\."`, string(AppendCSVField(nil, `\.`, false)))
	require.Equal(t, `\.a`, string(AppendCSVField(nil, `\.a`, false)))
}
