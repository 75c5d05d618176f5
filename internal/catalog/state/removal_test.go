package state

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/model/snapshot"
)

// prepareVerification returns the report with which worker would answer its current assignment of extent.
func (f *fixture) prepareVerification(worker snapshot.WorkerID, extent snapshot.ExtentID) *ReportCopies {
	verifySince := f.machine.getAssignment(f.machine.workers[worker], f.machine.extents[extent]).VerifySince
	verifications := []catalog.CopyVerification{{Extent: extent, VerifySince: verifySince}}
	return &ReportCopies{Request: catalog.ReportRequest{Incarnation: f.workers[worker], Verifications: verifications}}
}

// verifyCopies answers the assignments of all workers of extent.
func (f *fixture) verifyCopies(extent snapshot.ExtentID) {
	var reports []*ReportCopies
	for _, held := range f.machine.extents[extent].Copies {
		reports = append(reports, f.prepareVerification(held.Worker, extent))
	}
	for _, report := range reports {
		run[any](f, report)
	}
}

// newRemovalFixture returns an extent on the workers 0, 1 and 2, from which the catalog has decided to remove the last.
func newRemovalFixture(t *testing.T) (*fixture, *extent) {
	f := newFixture(t, 3, nil)
	run[any](f, &SetReplicaCount{Table: testTable, ReplicaCount: 3})
	id := f.writeExtent(0)
	run[any](f, &SetReplicaCount{Table: testTable, ReplicaCount: 2})
	run[any](f, f.planVerifiedRepairs().Command)
	f.restart(t)
	require.Equal(t, []snapshot.WorkerID{2}, f.machine.extents[id].Removal.Surplus)
	return f, f.machine.extents[id]
}

func TestCopyIsRemovedWithTheLastVerificationOfTheOthers(t *testing.T) {
	f, e := newRemovalFixture(t)
	for _, worker := range []snapshot.WorkerID{0, 0, 2} {
		run[any](f, f.prepareVerification(worker, e.ID))
		require.Len(t, e.Copies, 3)
		require.Nil(t, f.planVerifiedRepairs().Command, "a plan does not restart the pending removal")
	}
	run[any](f, f.prepareVerification(1, e.ID))
	require.Nil(t, e.findCopy(2))
	require.Len(t, e.Copies, 2)
}

func TestEventsBetweenTwoVerificationsVoidTheRemoval(t *testing.T) {
	for name, event := range map[string]func(*fixture, *extent){
		"restart":                     func(f *fixture, _ *extent) { f.workers[0] = f.register(0) },
		"failure":                     func(f *fixture, _ *extent) { f.setDown(0, true) },
		"outage before a late report": func(f *fixture, _ *extent) { f.setDown(1, true); f.setDown(1, false) },
		"damage and repair": func(f *fixture, e *extent) {
			f.reportCopy(0, catalog.CopyReport{Extent: e.ID})
			f.reportCopy(0, catalog.CopyReport{Extent: e.ID, IsComplete: true, IncompleteSince: f.machine.Revision})
		},
		"higher count": func(f *fixture, _ *extent) { run[any](f, &SetReplicaCount{Table: testTable, ReplicaCount: 3}) },
		"later decision": func(f *fixture, e *extent) {
			run[any](f, &RepairExtents{Repairs: []ExtentRepair{{Extent: e.ID, Remove: []snapshot.WorkerID{2}}}, PlannedAt: f.machine.Revision})
			run[any](f, f.prepareVerification(0, e.ID))
		},
	} {
		t.Run(name, func(t *testing.T) {
			f, e := newRemovalFixture(t)
			lateReport := f.prepareVerification(1, e.ID)
			run[any](f, f.prepareVerification(0, e.ID))
			event(f, e)
			run[any](f, lateReport)
			require.Len(t, e.Copies, 3)

			// Once the cause is gone, a new decision completes.
			run[any](f, &SetReplicaCount{Table: testTable, ReplicaCount: 2})
			f.setDown(0, false)
			run[any](f, &ReportCopies{Request: catalog.ReportRequest{Incarnation: f.workers[0], UnverifiedEnd: new(snapshot.ExtentID)}})
			if command := f.planVerifiedRepairs().Command; command != nil {
				run[any](f, command)
			}
			f.verifyCopies(e.ID)
			require.Len(t, e.Copies, 2)
		})
	}
}

func (f *fixture) setDown(worker snapshot.WorkerID, isDown bool) {
	run[any](f, &SetWorkerHealth{Workers: []WorkerHealth{{Incarnation: f.workers[worker], IsDown: isDown}}})
}

func (f *fixture) offerSurplusCopy(e *extent) catalog.OfferReply {
	request := catalog.OfferRequest{Incarnation: f.workers[2], Copies: []snapshot.ExtentIdentity{{Extent: e.ID, Token: e.Token}}}
	return run[catalog.OfferReply](f, &OfferCopies{Request: request})
}

func TestOfferOfARemovedCopyNeedsAnotherVerificationAfterAnInterruption(t *testing.T) {
	for name, interrupt := range map[string]func(*fixture){
		// The disk may have been rolled back to a time before the deletion.
		"restart":                  func(f *fixture) { f.workers[2] = f.register(2) },
		"outage":                   func(f *fixture) { f.setDown(2, true); f.setDown(2, false) },
		"outage of a holder":       func(f *fixture) { f.setDown(0, true); f.setDown(0, false) },
		"restart of a coordinator": func(f *fixture) { run[any](f, &StartEpoch{MajorityTime: f.now.UnixMicro()}) },
	} {
		t.Run(name, func(t *testing.T) {
			f, e := newRemovalFixture(t)
			f.verifyCopies(e.ID)
			require.NotEmpty(t, f.offerSurplusCopy(e).Obsolete)
			interrupt(f)
			f.restart(t)
			for _, worker := range []snapshot.WorkerID{0, 1} {
				require.NotEmpty(t, f.offerSurplusCopy(e).Deferred)
				run[any](f, f.prepareVerification(worker, e.ID))
			}
			require.NotEmpty(t, f.offerSurplusCopy(e).Obsolete)
		})
	}
}

func TestCopyThatLeftItsExtentIsAssignedAgainAfterALoss(t *testing.T) {
	f, e := newRemovalFixture(t)
	request := &catalog.AssignmentRequest{Incarnation: f.workers[2], Since: f.machine.Revision, LastChange: f.machine.workers[2].getLastChange()}
	f.verifyCopies(e.ID)
	f.reportCopy(0, catalog.CopyReport{Extent: e.ID})
	list, err := f.machine.ListAssignments(request)
	require.NoError(t, err)
	require.Equal(t, []catalog.Assignment{{Extent: e.ID, Token: e.Token, State: catalog.CopyUnlisted}}, list.Assignments)
	require.Zero(t, f.offerSurplusCopy(e))
	require.NotNil(t, e.findCopy(2))
}

func TestWorkerThatIsDownOrRemovedDeletesNoCopy(t *testing.T) {
	f, e := newRemovalFixture(t)
	f.setDown(2, true)
	f.verifyCopies(e.ID)
	require.NotEmpty(t, f.offerSurplusCopy(e).Deferred)
	run[any](f, &RemoveWorker{Worker: "w2"})
	require.Zero(t, f.offerSurplusCopy(e))
}
