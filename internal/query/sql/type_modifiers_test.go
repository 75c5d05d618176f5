package sql

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestArrayElementHasItsTypeModifiers(t *testing.T) {
	columns, _, err := describeWithOneParameter(t, "SELECT (ARRAY[$1::numeric(9, 2)])[1]")
	require.NoError(t, err)
	require.Equal(t, TypeModifiers{Size: 9, Scale: 2}, columns[0].Modifiers)
}
