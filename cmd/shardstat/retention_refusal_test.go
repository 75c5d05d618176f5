package main

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/ingest/logformat"
	"github.com/shardstat/shardstat/internal/tools/localcluster"
	"github.com/shardstat/shardstat/internal/tools/localcluster/clustertest"
)

func TestPeriodThatLacksARefusedOrQuarantinedRecordIsExpired(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Config{})
	cli := &commandLine{t: t, servers: cluster.ListCoordinators()[0].HTTP}
	api := clustertest.NewClient(t, client.Config{}, cluster.ListCoordinators()...)
	oldTime, retainedTime := time.Now().Add(-40*day).UTC().Format(time.RFC3339), time.Now().UTC().Format(time.RFC3339)
	body := fmt.Sprintf("ts,size\n%s,1\n%s,2\n", oldTime, retainedTime)
	path := filepath.Join(t.TempDir(), "usage.csv")
	require.NoError(t, os.WriteFile(path, []byte(body), 0o600))
	writeBatch := func(table string, quarantine bool) error {
		_, err := api.WriteBatch(t.Context(), client.BatchRequest{Table: table, ContentType: client.ContentTypeCSV, Body: []byte(body), Quarantine: quarantine})
		return err
	}

	requireStatus := func(expectedStatus int, table, parameters, body string) {
		url := cluster.ListWorkers()[0].HTTP + "/v1/tables/" + table + "/batches?on_error=quarantine" + parameters
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, strings.NewReader(body))
		require.NoError(t, err)
		request.Header.Set("Content-Type", client.ContentTypeCSV)
		if !strings.Contains(parameters, "dedup=record") {
			request.Header.Set("Idempotency-Key", table)
		}
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, expectedStatus, response.StatusCode, table)
	}

	for table, writeRecords := range map[string]func(table string){
		"refused_batch":     func(table string) { require.Equal(t, "expired", client.GetErrorCode(writeBatch(table, false))) },
		"quarantined_batch": func(table string) { require.NoError(t, writeBatch(table, true)) },
		"refused_over_reject_limit": func(table string) {
			requireStatus(http.StatusRequestEntityTooLarge, table, "", "ts,size\n"+strings.Repeat(oldTime+",1\n", logformat.MaxRejects+1))
		},
		"refused_constant": func(table string) { requireStatus(http.StatusGone, table, "&set=ts="+oldTime, "size\n1\n") },
		"refused_constant_with_ids": func(table string) {
			requireStatus(http.StatusGone, table, "&dedup=record&id_column=size&shard=a&set=ts="+oldTime, "size\n1\n")
		},
		"refused_insert": func(table string) {
			cli.requireFailure("retention", "query", fmt.Sprintf("INSERT INTO %s VALUES ('%s', 1)", table, oldTime))
		},
		"refused_file":     func(table string) { cli.requireFailure("line 2", "ingest", "--table", table, path) },
		"quarantined_file": func(table string) { cli.requireSuccess("ingest", "--table", table, "--on-error=quarantine", path) },
	} {
		cli.requireSuccess("query", "CREATE TABLE "+table+" (ts timestamptz, size bigint)")
		cli.requireSuccess("retention", "--table", table, "30d")
		periodSQL := "SELECT count(*) FROM " + table + " WHERE ts >= now() - interval '45 days'"
		before := clustertest.RunQuery(t, api, periodSQL)

		writeRecords(table)
		cli.requireFailure("expired", "query", periodSQL)
		cli.requireSuccess("query", "SELECT count(*) FROM "+table+" WHERE ts >= now() - interval '29 days'")
		require.Equal(t, "0", cli.queryRows(periodSQL, "--snapshot", before.Snapshot), table)
		dailySQL := "SELECT date_trunc('day', ts), count(*) FROM " + table + " GROUP BY 1"
		cli.requireFailure("expired", "query", dailySQL)
		if laterSQL := "SELECT count(*) FROM " + table + " WHERE ts >= now() - interval '39 days'"; strings.HasPrefix(table, "quarantined") {
			cli.requireSuccess("query", laterSQL)
		} else {
			cli.requireFailure("expired", "query", laterSQL)
		}

		cli.requireSuccess("retention", "--table", table, "60d")
		cli.requireSuccess("loads", "--table", table, "--accept-rejects")
		_, err := api.Query(t.Context(), client.QueryRequest{SQL: periodSQL})
		require.ErrorContains(t, err, "--accept-expired", table)
		if table == "quarantined_file" {
			cli.requireSuccess("ingest", "--table", table, "--on-error=quarantine", "--replace", path)
		} else {
			remedy := regexp.MustCompile(`'shardstat (.*)'`).FindStringSubmatch(err.Error())[1]
			cli.requireSuccess(strings.Fields(remedy)...)
		}
		cli.requireSuccess("query", periodSQL)
		cli.requireSuccess("query", dailySQL)
	}
}
