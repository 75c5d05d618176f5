package coordinator

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/query/sql"
	"github.com/shardstat/shardstat/internal/server/auth"
	"github.com/shardstat/shardstat/internal/tools/knownbug"
)

func TestRestrictedTokenReadsARedefinedViewOnAnEarlierSnapshot(t *testing.T) {
	runCoordinator(t, func(t *testing.T, c *Coordinator) {
		const text = "SELECT usd FROM invoices"
		createRestriction := func() auth.Restriction {
			table, err := c.catalog.GetTable(t.Context(), "requests")
			require.NoError(t, err)
			views, err := c.catalog.ListSQLViews(t.Context())
			require.NoError(t, err)
			return auth.Restriction{{Name: "requests", ID: table.Schema.ID}, {Name: "invoices", ID: views[0].ID}}
		}
		executeSQL(t, c, "CREATE TABLE requests (bytes bigint)")
		executeSQL(t, c, "CREATE VIEW invoices AS SELECT sum(bytes) * 2 AS usd FROM requests")
		snapshotID := executeSQL(t, c, text).Snapshot
		readSnapshot := func(restriction auth.Restriction) error {
			statement, err := sql.Parse(text)
			require.NoError(t, err)
			_, err = c.Execute(t.Context(), &Request{
				Statement: statement, SQL: text, Snapshot: fmt.Sprint(snapshotID), Role: auth.Read, User: auth.User{Restriction: restriction},
			})
			return err
		}
		oldRestriction := createRestriction()
		require.NoError(t, readSnapshot(oldRestriction))
		executeSQL(t, c, "DROP VIEW invoices")
		executeSQL(t, c, "CREATE VIEW invoices AS SELECT sum(bytes) * 3 AS usd FROM requests")
		err := readSnapshot(oldRestriction)
		if err != nil {
			err = readSnapshot(createRestriction())
		}
		knownbug.ExpectFailure(t, "that name belongs to another table", err)
	})
}
