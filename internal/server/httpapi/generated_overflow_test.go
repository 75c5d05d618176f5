package httpapi

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestGeneratedColumnThatOverflowsForAStoredRecordIsRefused(t *testing.T) {
	runAPICluster(t, 0, func(c *apiCluster) {
		c.requireCalls(parseCalls("CREATE TABLE samples (x float8, n numeric)", "INSERT INTO samples VALUES (1, 1), ('1e308', '1e999'), ('5e-324', 1)")...)
		expectedRows := c.readRows("SELECT * FROM samples")
		for _, column := range []string{
			"float8 GENERATED ALWAYS AS (x * 1000)", "float8 GENERATED ALWAYS AS (x / 1000)",
			"float8 GENERATED ALWAYS AS (n)", "numeric GENERATED ALWAYS AS (n * 1000)",
		} {
			require.False(c.t, c.tryRequest("ALTER TABLE samples ADD COLUMN y "+column+" STORED"), column)
		}
		require.Equal(c.t, expectedRows, c.readRows("SELECT * FROM samples"))
		require.True(c.t, c.tryRequest("ALTER TABLE samples ADD COLUMN y float8 GENERATED ALWAYS AS (x * 1) STORED"))
	})
}
