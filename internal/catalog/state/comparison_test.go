package state

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/placement"
	"github.com/shardstat/shardstat/internal/model/snapshot"
)

const confirmationToken, choiceToken, lostToken snapshot.Token = 0xa1, 0xb1, 0xc1

// upgradeFixture has one extent of release 0.1.0, with copies on workers 0 and 1.
type upgradeFixture struct {
	*fixture
	extent *extent
}

func newUpgradeFixture(t *testing.T, mayBeRestored bool) *upgradeFixture {
	f := newFixture(t, 2, nil)
	id := f.writeExtent(0)
	f.workers = append(f.workers, f.register(2))
	// The extent now precedes the first epoch, and no command of version 4 has run.
	if f.machine.FirstEpoch, f.machine.HasBegunComparisons = f.machine.Revision, false; mayBeRestored {
		f.machine.IDOffset = 1 << 20
	}
	f.takeSnapshot()
	f.restart(t)
	return &upgradeFixture{f, f.machine.extents[id]}
}

// report sends a digest that has the catalog's record count and times, unless edit changes them.
func (f *upgradeFixture) report(worker int, hash uint64, edit ...func(*catalog.DigestReport)) {
	totals := f.extent.Totals
	report := catalog.DigestReport{
		Copy:   snapshot.ExtentIdentity{Extent: f.extent.ID},
		Digest: snapshot.RowDigest{Hash: hash, RecordCount: totals.RecordCount, MinTime: totals.MinTime, MaxTime: totals.MaxTime},
	}
	for _, apply := range edit {
		apply(&report)
	}
	run[any](f.fixture, &ReportCopies{Request: catalog.ReportRequest{Incarnation: f.workers[worker], Digests: []catalog.DigestReport{report}}})
}

func (f *upgradeFixture) setDown(worker int, isDown bool) {
	run[any](f.fixture, &SetWorkerHealth{Workers: []WorkerHealth{{Incarnation: f.workers[worker], IsDown: isDown}}})
}

// getPublished lets the leader confirm what it can after delay, and returns the extent as a query gets it.
func (f *upgradeFixture) getPublished(delay time.Duration) *snapshot.Extent {
	f.now = f.now.Add(delay)
	if command := f.machine.PlanConfirmations(confirmationToken); command != nil {
		run[any](f.fixture, command)
	}
	f.restart(f.t)
	f.extent = f.machine.extents[f.extent.ID]
	return f.getView(f.takeSnapshot()).Manifest.Extents[0]
}

func (f *upgradeFixture) requireUnconfirmed(delay time.Duration, isDisputed bool, message string) {
	f.t.Helper()
	published := f.getPublished(delay)
	require.NotNil(f.t, published.Unconfirmed)
	require.Equal(f.t, isDisputed, published.Unconfirmed.IsDisputed)
	require.Contains(f.t, published.Unconfirmed.Message, message)
	require.Empty(f.t, published.Replicas)
	require.Empty(f.t, f.machine.ListReadableCopies(f.extent.ID))
	require.Equal(f.t, published.Unconfirmed, f.machine.FindUnconfirmed())
	require.Nil(f.t, f.machine.PlanRepairs([]placement.CopyVerificationState{placement.Verified, placement.Lost, placement.Verified}).Command)
}

func (f *upgradeFixture) requireConfirmed(token snapshot.Token, hash uint64) {
	f.t.Helper()
	published := f.getPublished(0)
	require.Nil(f.t, published.Unconfirmed)
	require.Equal(f.t, token, published.Token)
	assignment := f.machine.getAssignment(f.machine.workers[0], f.extent)
	require.Equal(f.t, token, assignment.Token)
	require.Equal(f.t, hash, assignment.Comparison.Digest.Hash)
}

func (f *upgradeFixture) isComplete(worker snapshot.WorkerID) bool {
	return f.extent.findCopy(worker).IncompleteSince == 0
}

func TestExtentOfALaterReleaseNeedsNoComparison(t *testing.T) {
	f := newFixture(t, 2, nil)
	f.writeExtent(0)
	f.machine.HasBegunComparisons = false
	require.Nil(t, f.getView(f.takeSnapshot()).Manifest.Extents[0].Unconfirmed)
}

func TestEqualCopiesAreConfirmedAndALaterSwapIsRepaired(t *testing.T) {
	for _, mayBeRestored := range []bool{false, true} {
		f := newUpgradeFixture(t, mayBeRestored)
		f.requireUnconfirmed(0, false, "waits for its workers")
		f.report(0, 1)
		f.report(0, 1)
		f.requireUnconfirmed(time.Minute, false, "")
		f.report(1, 1)
		f.requireConfirmed(confirmationToken, 1)

		f.report(0, 1)
		f.report(1, 2)
		f.requireConfirmed(confirmationToken, 1)
		require.Equal(t, []bool{true, false}, []bool{f.isComplete(0), f.isComplete(1)})
	}
}

func TestDifferentCopiesAreRefusedUntilOneIsChosen(t *testing.T) {
	f := newUpgradeFixture(t, false)
	f.requireError(errcode.NotFound, &ChooseCopies{Worker: "w1", Token: choiceToken})
	f.report(0, 1)
	f.requireError(errcode.NotFound, &ChooseCopies{Worker: "w0", Token: choiceToken})
	f.report(1, 2)
	f.requireUnconfirmed(time.Hour, true, "shardstat upgrade choose-copy")
	f.requireError(errcode.NotFound, &ChooseCopies{Worker: "w1", Extent: f.extent.ID + 1, Token: choiceToken})
	require.Equal(t, []snapshot.ExtentID{f.extent.ID}, run[[]snapshot.ExtentID](f.fixture, &ChooseCopies{Worker: "w1", Token: choiceToken}))
	f.requireConfirmed(choiceToken, 2)
	f.requireError(errcode.NotFound, &ChooseCopies{Worker: "w0", Token: lostToken})
	f.report(0, 1)
	require.False(t, f.isComplete(0))
	require.Empty(t, f.offerCopies(f.extent.ID), "the rejected copy stays until the extent is purged")
	f.deleteTable()
	require.Len(t, f.offerCopies(f.extent.ID), 1)
}

func TestWorkerThatIsDownIsAwaitedUntilTheOtherCopyIsChosen(t *testing.T) {
	f := newUpgradeFixture(t, false)
	f.setDown(1, true)
	f.report(0, 1)
	f.requireUnconfirmed(time.Hour, false, "shardstat upgrade choose-copy")
	run[any](f.fixture, &ChooseCopies{Worker: "w0", Token: choiceToken})
	f.requireConfirmed(choiceToken, 1)
}

func TestOneCopyAnswersIfTheOtherIsLostUntilThatContradictsIt(t *testing.T) {
	f := newUpgradeFixture(t, false)
	f.reportCopy(1, catalog.CopyReport{Extent: f.extent.ID})
	f.report(0, 1)
	f.requireConfirmed(confirmationToken, 1)
	// A repaired copy is no second witness.
	run[any](f.fixture, &RepairExtents{Repairs: []ExtentRepair{{Extent: f.extent.ID, Add: []snapshot.WorkerID{2}}}})
	f.reportCopy(2, catalog.CopyReport{Extent: f.extent.ID, IsComplete: true, IncompleteSince: f.machine.Revision})
	f.report(2, 1, func(report *catalog.DigestReport) { report.Copy.Token = confirmationToken })
	f.reportCopy(1, catalog.CopyReport{Extent: f.extent.ID, IsComplete: true, IncompleteSince: f.extent.findCopy(1).IncompleteSince})
	f.report(1, 2)
	f.requireUnconfirmed(0, true, "worker w1 has 1 records with digest 0000000000000002")
}

func TestReplacedCopyIsComparedWithTheOnlyWitnessBeforeItsDeletion(t *testing.T) {
	f := newUpgradeFixture(t, false)
	f.reportCopy(0, catalog.CopyReport{Extent: f.extent.ID})
	f.report(1, 1)
	f.getPublished(0)
	run[any](f.fixture, &RepairExtents{Repairs: []ExtentRepair{{Extent: f.extent.ID, Add: []snapshot.WorkerID{2}}}})
	f.reportCopy(2, catalog.CopyReport{Extent: f.extent.ID, IsComplete: true, IncompleteSince: f.machine.Revision})
	run[any](f.fixture, &RepairExtents{Repairs: []ExtentRepair{{Extent: f.extent.ID, Remove: []snapshot.WorkerID{0}}}, PlannedAt: f.machine.Revision})
	f.verifyCopies(f.extent.ID)
	require.Nil(t, f.extent.findCopy(0))
	require.Empty(t, f.offerCopies(f.extent.ID))
	require.False(t, f.machine.getAssignment(f.machine.workers[0], f.extent).Comparison.IsFinal)
}

func TestRestoredCatalogConfirmsNoSingleCopy(t *testing.T) {
	f := newUpgradeFixture(t, true)
	f.reportCopy(1, catalog.CopyReport{Extent: f.extent.ID})
	f.report(0, 1)
	f.requireUnconfirmed(time.Hour, false, "shardstat upgrade choose-copy")
	require.Empty(t, f.machine.getAssignment(f.machine.workers[1], f.extent).Sources, "an unconfirmed copy is no source of a repair")
	run[any](f.fixture, &ChooseCopies{Worker: "w0", Token: choiceToken})
	f.requireConfirmed(choiceToken, 1)
	require.NotEmpty(t, f.machine.getAssignment(f.machine.workers[1], f.extent).Sources)
}

func TestDamagedUnconfirmedCopiesMayRepairEachOther(t *testing.T) {
	f := newUpgradeFixture(t, false)
	for worker := range 2 {
		f.reportCopy(worker, catalog.CopyReport{Extent: f.extent.ID})
	}
	require.NotEmpty(t, f.machine.getAssignment(f.machine.workers[1], f.extent).Sources)
}

func TestEqualCopiesOfAnotherHistoryAreRefused(t *testing.T) {
	for name, test := range map[string]struct {
		edit        func(*catalog.DigestReport)
		message     string
		isChoosable bool
	}{
		"other record count": {edit: func(report *catalog.DigestReport) { report.Digest.RecordCount++ }, message: "contradict the catalog"},
		"other times":        {edit: func(report *catalog.DigestReport) { report.Digest.MaxTime = math.MaxInt64 }, message: "contradict the catalog"},
		"earlier times": {edit: func(report *catalog.DigestReport) {
			report.Digest.MinTime, report.Digest.MaxTime = math.MinInt64, math.MinInt64
		}, message: "contradict"},
		"lost upgrade": {edit: func(report *catalog.DigestReport) { report.Copy.Token = lostToken }, message: "upgraded with a catalog", isChoosable: true},
	} {
		t.Run(name, func(t *testing.T) {
			f := newUpgradeFixture(t, false)
			f.report(0, 1, test.edit)
			f.report(1, 1, test.edit)
			f.requireUnconfirmed(time.Hour, true, test.message)
			err := f.apply(0, &ChooseCopies{Worker: "w0", Token: choiceToken}).err
			require.Equal(t, test.isChoosable, err == nil, "error: %v", err)
		})
	}
}

func TestUnconfirmedTimeAfterTheUpgradeIsNoEvidenceOfARestore(t *testing.T) {
	f := newFixture(t, 2, nil)
	id := f.writeExtent(0)
	f.machine.FirstEpoch, f.machine.HasBegunComparisons = f.machine.Revision+1, false
	for _, version := range []int{version3, version4} {
		f.machine.Apply(f.store, Proposal{Time: f.now, Command: &StartEpoch{Nonce: 1 << 30}, Version: version}.Encode())
	}
	require.NotZero(t, f.machine.IDOffset)
	require.False(t, f.machine.extents[id].Comparison.NeedsTwoCopies)
}
