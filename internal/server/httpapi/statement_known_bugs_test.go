package httpapi

import (
	"fmt"
	"testing"

	"github.com/shardstat/shardstat/internal/tools/knownbug"
)

func TestGeneratedColumnThatOverflowsForAStoredRecordIsRefused(t *testing.T) {
	runAPICluster(t, 0, func(c *apiCluster) {
		c.requireCalls(parseCalls("CREATE TABLE samples (x float8)", "INSERT INTO samples VALUES (1), ('1e308')")...)
		var err error
		if c.tryRequest("ALTER TABLE samples ADD COLUMN y float8 GENERATED ALWAYS AS (x * 1000) STORED") {
			err = fmt.Errorf("the column is accepted, and SELECT * gives %s", c.readRows("SELECT * FROM samples"))
		}
		knownbug.ExpectFailure(c.t, "accepted, and SELECT * gives 400", err)
	})
}
