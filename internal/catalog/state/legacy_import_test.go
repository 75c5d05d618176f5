package state

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/tools/knownbug"
)

// unconfirmedEpoch has no MajorityTime, so it raises IDOffset.
var unconfirmedEpoch = &StartEpoch{Nonce: 1 << 30}

// checkLegacyDirectoryTrust starts an unconfirmed epoch, and fails if worker 0 would then quarantine a directory from before its upgrade.
func (f *fixture) checkLegacyDirectoryTrust() error {
	f.machine.Apply(f.store, Proposal{Time: f.now, Command: unconfirmedEpoch, Version: version3}.Encode())
	require.NotZero(f.t, f.machine.IDOffset)
	f.machine.workers[0].HasUpgradedDirectory = true
	if end := f.machine.GetUntrustedLegacyExtentEnd(0); end != 0 {
		return fmt.Errorf("the extents below %d are untrusted", end)
	}
	return nil
}

func TestUnconfirmedEpochAfterTheUpgradeIsNoEvidenceOfAnImport(t *testing.T) {
	require.NoError(t, newFixture(t, 2, nil).checkLegacyDirectoryTrust())

	restored := newFixture(t, 2, nil)
	restored.machine.IDOffset = 1 << 20
	require.ErrorContains(t, restored.checkLegacyDirectoryTrust(), "untrusted")
}

func TestUnconfirmedEpochOfRelease020IsNoEvidenceOfAnImport(t *testing.T) {
	f := newFixture(t, 2, nil)
	require.NoError(t, f.applyVersion2(0, unconfirmedEpoch).err)
	knownbug.ExpectFailure(t, "untrusted", f.checkLegacyDirectoryTrust())
}
