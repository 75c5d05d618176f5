package state

import "github.com/shardstat/shardstat/internal/catalog"

// IsNewExpiredTime reports whether RecordExpiredTime would change anything.
func (m *Machine) IsNewExpiredTime(report *catalog.ExpiredTimeReport) bool {
	t := m.tablesByName[report.Table]
	return t != nil && len(t.Cutoffs) > 0 && report.Time < t.getOldestTime()
}

// RecordExpiredTime counts a record that the cutoff has kept out of a table toward cutoffPeriod.OldestTime. Later snapshots
// then report their cutoff, and refuse the periods that lack the record. It ignores an unknown table, and has no result.
type RecordExpiredTime struct {
	Report catalog.ExpiredTimeReport `cbor:"1,keyasint"`
}

func (c *RecordExpiredTime) apply(tx *transaction) (any, error) {
	if !tx.IsNewExpiredTime(&c.Report) {
		return nil, nil
	}
	t := tx.tablesByName[c.Report.Table]
	period := t.Cutoffs[len(t.Cutoffs)-1]
	// The earlier snapshots that report no cutoff must keep their answers.
	if period.getCutoff(period.StartTime) <= period.OldestTime && c.Report.Time < period.getCutoff(tx.now) {
		period.StartRevision, period.StartTime = tx.Revision, tx.now
		t.Cutoffs = append(t.Cutoffs, period)
	}
	t.Cutoffs[len(t.Cutoffs)-1].OldestTime = c.Report.Time
	tx.saveTable(t)
	return nil, nil
}
