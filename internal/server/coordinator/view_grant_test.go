package coordinator

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/query/sql"
	"github.com/shardstat/shardstat/internal/server/auth"
)

const invoiceQuery = "SELECT usd FROM invoices"

func bindInvoiceGrants(t *testing.T, c *Coordinator, condition string) auth.Restriction {
	restriction, err := c.BindGrants(t.Context(), auth.Restriction{{Name: "requests", Condition: condition}, {Name: "invoices"}})
	require.NoError(t, err)
	return restriction
}

func queryInvoices(t *testing.T, c *Coordinator, restriction auth.Restriction, snapshot, receipt string) (*Result, error) {
	statement, err := sql.Parse(invoiceQuery)
	require.NoError(t, err)
	return c.Execute(t.Context(), &Request{
		Statement: statement, SQL: invoiceQuery, Snapshot: snapshot, Receipt: receipt, Role: auth.Read, User: auth.User{Restriction: restriction},
	})
}

func TestRestrictedTokenReadsARedefinedViewOnAnEarlierSnapshot(t *testing.T) {
	runCoordinator(t, func(t *testing.T, c *Coordinator) {
		executeSQL(t, c, "CREATE TABLE requests (customer text)")
		executeSQL(t, c, "CREATE VIEW invoices AS SELECT count(*) + 2 AS usd FROM requests")
		oldRestriction := bindInvoiceGrants(t, c, "customer = 'acme'")
		original, err := queryInvoices(t, c, oldRestriction, "", "")
		require.NoError(t, err)
		snapshot := fmt.Sprint(original.Snapshot)
		executeSQL(t, c, "DROP VIEW invoices")
		executeSQL(t, c, "CREATE VIEW invoices AS SELECT count(*) + 3 AS usd FROM requests")

		newRestriction := bindInvoiceGrants(t, c, "customer = 'acme'")
		repeated, err := queryInvoices(t, c, newRestriction, snapshot, original.Receipt)
		require.NoError(t, err)
		require.Equal(t, original.Rows, repeated.Rows)
		for _, restriction := range []auth.Restriction{newRestriction, nil} {
			result, err := queryInvoices(t, c, restriction, snapshot, repeated.Receipt)
			require.NoError(t, err)
			require.Equal(t, original.Rows, result.Rows)
		}

		_, err = queryInvoices(t, c, oldRestriction, "", "")
		require.Equal(t, errcode.Forbidden, errcode.Get(err))
		for _, restriction := range []auth.Restriction{bindInvoiceGrants(t, c, "customer = 'other'"), newRestriction[:1]} {
			for _, receipt := range []string{original.Receipt, repeated.Receipt} {
				_, err = c.GetReceipt(t.Context(), receipt, restriction)
				require.Equal(t, errcode.NotFound, errcode.Get(err))
			}
		}
	})
}

func TestGrantDoesNotPassBetweenATableAndAViewOfOneName(t *testing.T) {
	table := [2]string{"CREATE TABLE invoices (usd bigint)", "DROP TABLE invoices"}
	view := [2]string{"CREATE VIEW invoices AS SELECT count(*) AS usd FROM requests", "DROP VIEW invoices"}
	for _, statements := range [][2][2]string{{table, view}, {view, table}} {
		runCoordinator(t, func(t *testing.T, c *Coordinator) {
			executeSQL(t, c, "CREATE TABLE requests (customer text)")
			executeSQL(t, c, statements[0][0])
			original, err := queryInvoices(t, c, bindInvoiceGrants(t, c, ""), "", "")
			require.NoError(t, err)
			executeSQL(t, c, statements[0][1])
			executeSQL(t, c, statements[1][0])

			restriction := bindInvoiceGrants(t, c, "")
			_, err = queryInvoices(t, c, restriction, fmt.Sprint(original.Snapshot), "")
			require.Error(t, err, statements[0][0])
			_, err = c.GetReceipt(t.Context(), original.Receipt, restriction)
			require.Equal(t, errcode.NotFound, errcode.Get(err), statements[0][0])
		})
	}
}
