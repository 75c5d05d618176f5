package main

import (
	"io"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTokenCreateFailsIfItCannotPrintTheToken(t *testing.T) {
	t.Parallel()
	reader, writer := io.Pipe()
	require.NoError(t, reader.Close())
	command := newRootCommand()
	command.SetOut(writer)
	command.SetArgs([]string{"token", "create", "--role", "read", "--tokens-file", filepath.Join(t.TempDir(), "tokens")})
	require.ErrorIs(t, command.ExecuteContext(t.Context()), io.ErrClosedPipe)
}
