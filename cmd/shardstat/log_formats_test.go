package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFollowerStoresNoNullForAMisspelledMappedField(t *testing.T) {
	t.Parallel()
	cli := startCommandLine(t)
	cli.requireSuccess("query", "CREATE TABLE requests (ts timestamptz, response_bytes bigint, customer text)")
	const log = `{"ts":1709287200,"size":5,"tenant":"a"}` + "\n"
	path := writeTestFile(t, log)
	for mapping, field := range map[string]string{"response_bytes=sise": "sise", "customer=tennant": "tennant"} {
		cli.requireFailure(field, "ingest", "--table=requests", "--ignore=*", "--map", mapping, "--follow", path)
		_, report, err := cli.runWithInput(log, "ingest", "--table=requests", "--ignore=*", "--map", mapping, "--follow", "-")
		require.Error(t, err)
		require.Contains(t, report, field)
	}
	require.Equal(t, "0", cli.queryRows("SELECT count(*) FROM requests"))

	_, report, err := cli.runWithInput(log, "ingest", "--table=requests", "--source=other", "--ignore=*,customer", "--map=customer=optional", "--follow", "-")
	require.NoError(t, err, report)
	require.Equal(t, "1,0", cli.queryRows("SELECT count(*), count(customer) FROM requests"))
}

func TestIngestNamesDiscardedFieldsAndKeepsThemAsAdvised(t *testing.T) {
	t.Parallel()
	cli := startCommandLine(t)
	const line = `192.0.2.1 - - [01/Mar/2024:10:00:00 +0000] "GET /a HTTP/1.1" 200 5 "-" "curl/8"` + "\n"
	path := writeTestFile(t, line)
	_, report := cli.requireSuccess("ingest", "--table=requests", path, writeTestFile(t, strings.Replace(line, "10:00:00", "11:00:00", 1)))
	require.Equal(t, 1, strings.Count(report, "discarded: client_ip, remote_user, method, protocol, referer, user_agent."), report)
	require.Contains(t, report, "no field for these columns: customer, pop.")

	cli.requireSuccess("query", findSubmatch(t, `\((ALTER TABLE .*?)\)`, report))
	cli.requireSuccess("ingest", "--table=requests", "--replace", path)
	require.Equal(t, "2,192.0.2.1", cli.queryRows("SELECT count(*), mode(client_ip) FROM requests"))
}

func TestEqualFilesOfTwoPartitionsAreBothLoaded(t *testing.T) {
	t.Parallel()
	cli := startCommandLine(t)
	cli.requireSuccess("query", "CREATE TABLE requests (ts timestamptz, customer text)")
	directory := t.TempDir()
	for name, content := range map[string]string{"part.csv": "ts\n1709287200\n", "part.json": `{"ts":1709290800}` + "\n"} {
		for _, partition := range []string{"customer=a", "customer=b"} {
			path := filepath.Join(directory, partition, name)
			require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
			require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
			cli.requireOutput("stored 1 records", "ingest", "--table=requests", path)
			cli.requireOutput("stored 0 records", "ingest", "--table=requests", path)
		}
	}
	require.Equal(t, "a,2\nb,2", cli.queryRows("SELECT customer, count(*) FROM requests GROUP BY customer ORDER BY customer"))
}
