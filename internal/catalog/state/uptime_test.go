package state

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/catalog"
)

// advanceUptime advances the time as a running cluster does, without a step, and enforces retention meanwhile.
func (f *fixture) advanceUptime(uptime time.Duration) {
	f.applyRetentionPlan()
	for end := f.now.Add(uptime); f.now.Before(end); f.applyRetentionPlan() {
		f.now = f.now.Add(min(maxTimeStep, end.Sub(f.now)))
	}
}

// restoreBackup replaces the catalog by a new one, into which it restores a backup of the given age.
func (f *fixture) restoreBackup(age time.Duration) {
	target := newEmptyFixture(f.t, len(f.workers), f.now.Add(age))
	run[any](target, &FinishRestore{Attempt: target.stagePairs(f.exportPairs())})
	*f = *target
}

func TestTimeStepDoesNotShortenTheUndoPeriod(t *testing.T) {
	for name, stepTime := range map[string]func(*fixture){
		"clock step": func(f *fixture) { f.now = f.now.Add(40 * day) },
		"old backup": func(f *fixture) { f.restoreBackup(3 * day) },
		"many steps": func(f *fixture) {
			for range 2 * maxTimeStepCount {
				f.now = f.now.Add(time.Hour)
				f.applyRetentionPlan()
			}
		},
		"step and reset": func(f *fixture) {
			trueTime := f.now
			f.now = f.now.Add(40 * day)
			f.applyRetentionPlan()
			f.now = trueTime
			run[any](f, &ResetTime{MajorityTime: trueTime.UnixMicro()})
		},
	} {
		for _, mistake := range []Command{&DropTable{Name: testTable}, &SetRetention{Table: testTable, Retention: time.Minute}} {
			t.Run(name, func(t *testing.T) {
				f := newFixture(t, 2, nil)
				f.writeExtent(0)
				f.advanceUptime(time.Hour)
				run[any](f, mistake)
				f.advanceUptime(time.Hour)
				stepTime(f)
				f.advanceUptime(catalog.UndoPeriod - time.Hour - time.Minute)
				f.restart(t)
				require.Len(t, f.machine.extents, 1, "after %T", mistake)
				for _, dropped := range f.machine.ListDroppedTables() {
					require.Equal(t, f.now.Add(time.Minute).UnixMicro(), dropped.UndoEnd)
				}
				f.advanceUptime(time.Minute)
				require.Empty(t, f.machine.extents, "after %T", mistake)
			})
		}
	}
}
