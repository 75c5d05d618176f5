package pki

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/clock/clocktest"
)

func TestRenewalKeepsHostsUnlessItNamesSome(t *testing.T) {
	directory := t.TempDir()
	createCertificate := func(hosts ...string) (verifyHost func(string) error) {
		require.NoError(t, Create(directory, hosts, time.Hour))
		identity, err := Load(directory)
		require.NoError(t, err)
		return identity.certificate.Leaf.VerifyHostname
	}
	createCertificate("*.example.com", "192.0.2.1")

	verifyHost := createCertificate()
	require.NoError(t, verifyHost("c0.example.com"))
	require.NoError(t, verifyHost("192.0.2.1"))

	verifyHost = createCertificate("example.org")
	require.NoError(t, verifyHost("example.org"))
	require.Error(t, verifyHost("c0.example.com"))
}

func TestCertificatesAreValidOnAClockThatIsBehind(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, Create(directory, nil, time.Hour))
	clocktest.RunInBubble(t, func(t *testing.T) { // The bubble's clock starts in the year 2000.
		_, err := Load(directory)
		require.NoError(t, err)
	})
}

func TestIncompleteAuthorityIsRefusedAndNoFileChanges(t *testing.T) {
	complete := t.TempDir()
	require.NoError(t, Create(complete, nil, time.Hour))
	for _, keptName := range []string{AuthorityKeyFile, AuthorityFile, NodeKeyFile, NodeFile} {
		directory := t.TempDir()
		original, err := os.ReadFile(filepath.Join(complete, keptName))
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(filepath.Join(directory, keptName), original, 0o600))

		require.Error(t, Create(directory, []string{"example.com"}, time.Hour), keptName)
		current, err := os.ReadFile(filepath.Join(directory, keptName))
		require.NoError(t, err)
		require.Equal(t, original, current, keptName)
		entries, err := os.ReadDir(directory)
		require.NoError(t, err)
		require.Len(t, entries, 1, keptName)
	}
}

func TestRenewalNeedsNoNodeKey(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, Create(directory, []string{"example.org"}, time.Hour))
	require.NoError(t, os.Remove(filepath.Join(directory, NodeKeyFile)))
	require.NoError(t, Create(directory, nil, time.Hour))
	identity, err := Load(directory)
	require.NoError(t, err)
	require.NoError(t, identity.certificate.Leaf.VerifyHostname("example.org"))
}

func TestZeroLifetimeIsRefused(t *testing.T) {
	directory := t.TempDir()
	require.ErrorContains(t, Create(directory, nil, 0), "lifetime")
	require.NoFileExists(t, filepath.Join(directory, NodeFile))
}

func TestCertificateDoesNotOutliveItsAuthority(t *testing.T) {
	directory := t.TempDir()
	clocktest.RunInBubble(t, func(t *testing.T) {
		authorityExpiry := time.Now().Add(authorityLifetime)
		require.NoError(t, Create(directory, nil, time.Hour))
		time.Sleep(authorityLifetime - 2*renewalPeriod)
		require.NoError(t, Create(directory, nil, authorityLifetime))
		identity, err := Load(directory)
		require.NoError(t, err)
		require.WithinDuration(t, authorityExpiry, identity.certificate.Leaf.NotAfter, 0)
		require.Empty(t, DescribeNearExpiry(identity.GetExpiry(), time.Now()))

		time.Sleep(renewalPeriod)
		require.Contains(t, DescribeNearExpiry(identity.GetExpiry(), time.Now()), authorityExpiry.UTC().Format(time.RFC3339))
		time.Sleep(2 * renewalPeriod)
		require.ErrorContains(t, Create(directory, nil, time.Hour), "expired")
	})
}
