package auth

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/errcode"
)

func TestTokensGrantTheirRolesUntilRevoked(t *testing.T) {
	path := filepath.Join(t.TempDir(), "tokens")
	require.NoError(t, os.WriteFile(path, []byte("# comment without a newline"), 0o600))
	token, err := CreateToken(path, Grant{Role: Write}, "shipper\nadmin 00")
	require.NoError(t, err)
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NotContains(t, string(content), token)

	tokens, err := LoadTokens(path)
	require.NoError(t, err)
	role, _, err := tokens.Authenticate(token)
	require.NoError(t, err)
	require.NoError(t, role.Require(Read))
	require.NoError(t, role.Require(Write))
	require.Equal(t, errcode.Forbidden, errcode.Get(role.Require(Admin)))
	for _, invalid := range []string{"", token + "x"} {
		_, _, err = tokens.Authenticate(invalid)
		require.Equal(t, errcode.Unauthenticated, errcode.Get(err))
	}

	require.NoError(t, os.WriteFile(path, []byte("\r\nwrite "+token), 0o600))
	err = tokens.Reload()
	require.ErrorContains(t, err, "line 2")
	require.NotContains(t, err.Error(), token)
	_, _, err = tokens.Authenticate(token)
	require.NoError(t, err, "a malformed file keeps the previous tokens")

	require.NoError(t, os.WriteFile(path, nil, 0o600))
	require.NoError(t, tokens.Reload())
	_, _, err = tokens.Authenticate(token)
	require.Equal(t, errcode.Unauthenticated, errcode.Get(err))
}
