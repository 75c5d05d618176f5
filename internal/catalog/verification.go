package catalog

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/shardstat/shardstat/internal/model/snapshot"
)

// verificationReportInterval limits the commits of a whole cluster that verifies its disks after a power loss.
const verificationReportInterval = 30 * time.Second

// ReportVerification declares that this process has read its copies of all extents from unverifiedEnd on, and has called
// ReportDamage for the damaged ones. The catalog relies on no copy until then, so the last call must pass 0. It does not block.
func (s *Session) ReportVerification(unverifiedEnd snapshot.ExtentID) {
	r := s.reconciler
	r.mu.Lock()
	defer r.mu.Unlock()
	r.unverifiedEnd = unverifiedEnd
	r.wakeups.Notify()
}

// verificationReport is the progress that the catalog has last accepted.
type verificationReport struct {
	incarnation   Incarnation
	unverifiedEnd snapshot.ExtentID
	time          time.Time
}

// maybeReportVerification requires that the catalog has all reports of missing copies, and of the damage that was found above unverifiedEnd.
func (r *reconciler) maybeReportVerification(ctx context.Context, incarnation Incarnation, unverifiedEnd snapshot.ExtentID) {
	last := r.lastVerification
	isDue := unverifiedEnd < last.unverifiedEnd && (unverifiedEnd == 0 || time.Since(last.time) >= verificationReportInterval)
	if incarnation == last.incarnation && !isDue {
		return
	}
	request := &ReportRequest{Incarnation: incarnation, UnverifiedEnd: &unverifiedEnd}
	if _, err := ReportCopiesProcedure.Call(ctx, r.session.client.leader, request); err == nil {
		r.lastVerification = verificationReport{incarnation: incarnation, unverifiedEnd: unverifiedEnd, time: time.Now()}
	}
}

func (r *reconciler) listDamageLocked() (reports []CopyReport) {
	for _, extent := range slices.Sorted(maps.Keys(r.damaged)) {
		reports = append(reports, CopyReport{Extent: extent})
	}
	return reports
}
