package worker

import "testing"

func TestBadAndValidCopyOfAStoredIDInOneBodyAreBothDuplicates(t *testing.T) {
	const idCount = 10
	for setting := range dedupSettings {
		t.Run(setting, func(t *testing.T) {
			runDedupCluster(t, setting, func(_ *testing.T, c *cluster) {
				c.requireCounts(0, formatRecords(0, idCount, 0), recordCounts{stored: idCount})
				var body string
				for id := range idCount {
					body += formatRecord(id, 0, true) + formatRecord(id, 0, false)
				}
				c.requireCounts(1, body, recordCounts{duplicate: 2 * idCount})
			})
		})
	}
}
