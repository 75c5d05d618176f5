package test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/tools/localcluster"
	"github.com/shardstat/shardstat/internal/tools/localcluster/clustertest"
)

// The 95th percentile of a contract counts every interval of the month, also those without a request.
func TestBillsOfTheManualCountIdleIntervals(t *testing.T) {
	t.Parallel()
	const intervalCount, billedIndex = 31 * 288, 8482 - 1
	// One unit of traffic is 0.001 Mbit/s, which is the precision of the bill.
	const unitBytes = 300 * 1000 / 8
	random, monthStart := rand.New(rand.NewPCG(1, 0)), time.Date(2026, 1, 1, 0, 0, 0, 0, time.UTC)
	var body strings.Builder
	body.WriteString("ts,customer,object_id,response_bytes\n2025-12-31T23:59:59Z,former,/,1\n2026-01-01T00:00:00Z,unknown_size,/,\n")
	billedUnits, acmeUnitCount := map[string]int{"unknown_size": 0}, 0
	for customer, busyCount := range map[string]int{"acme": 900, "below": 446, "at": 447, "above": 448, "sparse": 3, "steady": intervalCount} {
		units := make([]int, intervalCount)
		for _, interval := range random.Perm(intervalCount)[:busyCount] {
			for range 2 {
				unitCount, offset := 1+random.IntN(5000), time.Duration(300*interval+random.IntN(300))*time.Second
				if units[interval] += unitCount; customer == "acme" {
					acmeUnitCount += unitCount
				}
				fmt.Fprintf(&body, "%s,%s,/,%d\n", monthStart.Add(offset).Format(time.RFC3339), customer, unitCount*unitBytes)
			}
		}
		slices.Sort(units)
		billedUnits[customer] = units[billedIndex]
	}
	var expectedBill []string
	for _, customer := range slices.Sorted(maps.Keys(billedUnits)) {
		expectedBill = append(expectedBill, fmt.Sprintf("%s %d.%03d", customer, billedUnits[customer]/1000, billedUnits[customer]%1000))
	}

	coordinators := clustertest.Start(t, localcluster.Config{}).ListCoordinators()
	api := clustertest.NewClient(t, client.Config{}, coordinators...)
	shell := &tutorialShell{t: t, directory: t.TempDir()}
	require.NoError(t, os.Symlink(clustertest.BuildBinary(t), filepath.Join(shell.directory, "shardstat")))
	shell.environment = []string{"SHARDSTAT_SERVER=" + coordinators[0].HTTP, "PATH=" + shell.directory + ":" + os.Getenv("PATH")}
	runScript := func(script string) {
		output, err := shell.newCommand(script).CombinedOutput()
		require.NoError(t, err, "%s\n%s", script, output)
	}
	listRows := func(sql string) []string {
		response, err := api.Query(t.Context(), client.QueryRequest{SQL: sql})
		require.NoError(t, err, sql)
		return clustertest.FormatRows(response, " ")
	}
	listRows("CREATE TABLE requests (ts timestamptz, customer text, object_id text, response_bytes bigint)")
	_, err := api.WriteBatch(t.Context(), client.BatchRequest{Table: "requests", ContentType: client.ContentTypeCSV, Body: []byte(body.String())})
	require.NoError(t, err)
	page, err := os.ReadFile("../docs/guides/billing.md")
	require.NoError(t, err)
	var answers [][]string
	var invoiceQuery string
	var checkQueries []string
	for _, block := range regexp.MustCompile("(?s)```(\\w+)\n(.*?)```").FindAllStringSubmatch(string(page), -1) {
		if block[1] == "sh" {
			runScript(block[2])
			continue
		}
		for statement := range strings.SplitSeq(strings.TrimSuffix(block[2], ";\n"), ";") {
			switch rows := listRows(statement); {
			case strings.Contains(statement, "'5 minutes'"):
				answers = append(answers, rows)
			case strings.Contains(statement, "FROM invoices"):
				answers, invoiceQuery = append(answers, rows), statement
			case strings.Contains(statement, " AS duplicate_"), strings.Contains(statement, " AS missing_"):
				checkQueries = append(checkQueries, statement)
			}
		}
	}
	formatInvoice := func(price float64) []string {
		return []string{fmt.Sprintf("Acme %.2f", float64(acmeUnitCount*unitBytes)*price/1e9)}
	}
	require.Equal(t, [][]string{{fmt.Sprint(billedUnits["acme"] * unitBytes)}, expectedBill, formatInvoice(0.0125)}, answers)
	require.Equal(t, formatInvoice(0.0120), listRows(invoiceQuery), "the invoice after the last command of the page")

	listFaultyKeys := func() (keys []string) {
		for _, query := range checkQueries {
			keys = append(keys, listRows(query)...)
		}
		return keys
	}
	unbilledCustomers := []string{"above", "at", "below", "former", "sparse", "steady", "unknown_size"}
	require.ElementsMatch(t, unbilledCustomers, listFaultyKeys())
	listRows("INSERT INTO accounts VALUES ('acme-eu', 'Acme', 'pro'), ('beta', 'Beta', 'unlisted'), ('gamma', 'Gamma', 'unpriced')")
	runScript(`shardstat query "INSERT INTO prices VALUES ('pro', 1), ('unpriced', NULL)" 2> batch.txt`)
	require.ElementsMatch(t, append([]string{"acme-eu", "pro", "unlisted", "unpriced"}, unbilledCustomers...), listFaultyKeys())
	runScript(`shardstat retract --table prices --$(cat batch.txt)`)
	require.Equal(t, formatInvoice(0.0120), listRows(invoiceQuery), "the invoice after the retraction of the INSERT")
}
