package auth

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/model/schema"
)

var (
	customerGrant = TableGrant{Name: "cdn", ID: 3, Condition: "customer = 'a  \"b\"' AND\nsize < 5", Columns: []schema.ColumnID{2, 4}}
	pricesGrant   = TableGrant{Name: "price list", ID: 5}
)

func TestRolesIncludeOnlyTheirOwnRights(t *testing.T) {
	for role, expected := range map[Role]string{0: "", Ingest: "ingest", Read: "read", Write: "ingest read write", Admin: "ingest read write admin"} {
		var included []string
		for required := Ingest; required <= Admin; required++ {
			if role.Require(required) == nil {
				included = append(included, required.String())
			}
		}
		require.Equal(t, expected, strings.Join(included, " "))
	}
}

func TestRestrictionSurvivesTheTokensFile(t *testing.T) {
	path, restriction := filepath.Join(t.TempDir(), "tokens"), Restriction{customerGrant, pricesGrant}
	token, err := CreateToken(path, Grant{Role: Read, SkipsReceipts: true, Restriction: restriction}, "[acme] portal")
	require.NoError(t, err)
	tokens, err := LoadTokens(path)
	require.NoError(t, err)
	role, user, err := tokens.Authenticate(token)
	require.NoError(t, err)
	require.Equal(t, Read, role)
	require.Equal(t, User{ID: user.ID, Name: "[acme] portal", SkipsReceipts: true, Restriction: restriction}, user)

	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, "read,restricted,no-receipts", strings.Fields(string(content))[0], "earlier releases refuse a file with this role")
}

func TestMalformedRestrictionIsRefused(t *testing.T) {
	path, digest := filepath.Join(t.TempDir(), "tokens"), strings.Repeat("ab", 32)
	for _, format := range []string{
		`read,restricted %s`, `read,restricted %s []`, `read,restricted %s null`, `read,restricted %s acme`,
		`read,restricted %s [{"table":"cdn","id":3,"were":"customer = 'a'"}]`,
		`read,restricted %s [{"table":"cdn","id":3},{"table":"cdn","id":3,"where":"false"}]`,
		`read,restricted %s [{"table":"cdn","id":3}`,
		`write,restricted %s [{"table":"cdn","id":3}]`,
		`admin,restricted %s [{"table":"cdn","id":3}]`,
		`ingest,restricted %s [{"table":"cdn","id":3,"where":"false"}]`,
	} {
		require.NoError(t, os.WriteFile(path, fmt.Appendf(nil, format, digest), 0o600))
		_, err := LoadTokens(path)
		require.ErrorContains(t, err, "line 1", format)
	}
}

func TestRestrictionIncludesOnlyEqualGrants(t *testing.T) {
	other := customerGrant
	other.Condition = "customer = 'b'"
	both := Restriction{customerGrant, pricesGrant}
	require.True(t, Restriction(nil).Includes(both))
	require.True(t, both.Includes(Restriction{customerGrant}))
	require.False(t, Restriction{customerGrant}.Includes(both))
	require.False(t, both.Includes(nil))
	require.False(t, both.Includes(Restriction{other}))
}

func TestRedactedErrorKeepsOnlyItsCode(t *testing.T) {
	const detail = "shard globex has 12345 records"
	for _, cause := range []error{
		errors.New(detail), errcode.New(errcode.TooLarge, detail), errcode.New(errcode.ShardUnavailable, detail), errcode.New(errcode.Expired, detail),
	} {
		redacted := Restriction{customerGrant}.RedactError(cause)
		require.Equal(t, errcode.Get(cause), errcode.Get(redacted))
		require.NotRegexp(t, "globex|12345", fmt.Errorf("wrapped: %w", redacted).Error())
		require.Equal(t, cause, RevealError(fmt.Errorf("wrapped: %w", redacted)))
		require.Equal(t, cause, Restriction{pricesGrant}.RedactError(cause))
	}
}

func TestExpiredErrorHidesTheTimeOfAQuarantinedRecord(t *testing.T) {
	cause := errcode.New(errcode.Expired, "table is complete only from 2027-01-09T13:02:25.424243Z")
	redacted := Restriction{customerGrant}.RedactNodeError(cause)
	require.Equal(t, errcode.Expired, errcode.Get(redacted))
	require.NotContains(t, redacted.Error(), "2027")
	require.Equal(t, cause, Restriction{pricesGrant}.RedactNodeError(cause))
}

func TestNodeWithoutTokensRefusesOnlyARestrictedToken(t *testing.T) {
	path := filepath.Join(t.TempDir(), "tokens")
	var noTokens *Tokens
	unrestricted, err := CreateToken(path, Grant{Role: Read}, "")
	require.NoError(t, err)
	_, _, err = noTokens.Authenticate(unrestricted)
	require.NoError(t, err)

	restricted, err := CreateToken(path, Grant{Role: Read, Restriction: Restriction{customerGrant}}, "")
	require.NoError(t, err)
	_, _, err = noTokens.Authenticate(restricted)
	require.Equal(t, errcode.Unauthenticated, errcode.Get(err))
}
