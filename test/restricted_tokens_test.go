package test

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/tools/localcluster"
	"github.com/shardstat/shardstat/internal/tools/localcluster/clustertest"
)

// tenantCluster has the tables of several customers. Its client has the admin role.
type tenantCluster struct {
	*testCluster
	tokensFile, adminToken string
}

// acmeFlags are those of the token of the customer acme.
var acmeFlags = []string{
	"--table", "requests", "--where", "customer = 'acme'", "--table", "accounts", "--where", "lower(customer) = 'acme'",
	"--table", "prices", "--where", "true", "--view", "usage", "--description", "acme",
}

func startTenantCluster(t *testing.T, coordinatorArguments ...string) *tenantCluster {
	c := &tenantCluster{tokensFile: filepath.Join(t.TempDir(), "tokens")}
	var err error
	c.adminToken, err = clustertest.RunCommand(t, "token", "create", "--tokens-file", c.tokensFile, "--role", "admin")
	require.NoError(t, err)
	arguments := []string{"--tokens-file", c.tokensFile}
	c.testCluster = startConfiguredCluster(t, localcluster.Config{WorkerCount: 2, CoordinatorCount: 1, WorkerArguments: arguments, CoordinatorArguments: slices.Concat(arguments, coordinatorArguments)})
	c.client = c.newClient(t, c.adminToken)
	c.runStatements(t,
		"CREATE TABLE requests (ts timestamptz, customer text, url text, code text, size bigint) WITH (key_column = 'url', cluster_column = 'customer')",
		"CREATE TABLE accounts (customer text, plan text)", "CREATE TABLE prices (plan text, price numeric(8, 2))", "CREATE TABLE payroll (salary bigint)",
		"CREATE VIEW usage AS SELECT customer, sum(size) AS bytes FROM requests GROUP BY 1", "CREATE VIEW discounts AS VALUES ('globex', 30)",
		"INSERT INTO accounts VALUES ('acme', 'gold')", "INSERT INTO prices VALUES ('gold', 0.25), ('basic', 0.50)")
	c.writeRequests(t, "w0", generateRequests(1, 600, "acme"))
	return c
}

func (c *tenantCluster) newClient(t *testing.T, token string) *client.Client {
	return clustertest.NewClient(t, client.Config{Token: token}, c.ListCoordinators()...)
}

func (c *tenantCluster) runStatements(t *testing.T, statements ...string) {
	t.Helper()
	for _, statement := range statements {
		clustertest.RunQuery(t, c.client, statement)
	}
}

func (c *tenantCluster) runCommand(t *testing.T, token string, arguments ...string) (string, error) {
	return clustertest.RunCommand(t, append(arguments, "--server", c.ListCoordinators()[0].HTTP, "--token", token)...)
}

// createToken returns a new token once every node accepts it.
func (c *tenantCluster) createToken(t *testing.T, flags ...string) string {
	t.Helper()
	token, err := c.runCommand(t, c.adminToken, append([]string{"token", "create", "--tokens-file", c.tokensFile}, flags...)...)
	require.NoError(t, err)
	for _, node := range slices.Concat(c.ListCoordinators(), c.ListWorkers()) {
		require.NoError(t, syscall.Kill(node.PID, syscall.SIGHUP))
		require.Eventually(t, func() bool {
			return !strings.HasPrefix(sendWithToken(t, token, http.MethodGet, node.HTTP+"/v1/tables", nil), "401")
		}, clustertest.ConvergenceTimeout, clustertest.PollInterval)
	}
	return token
}

// generateRequests returns CSV rows. Only those of acme have a numeric code and a size other than 0 throughout.
func generateRequests(seed uint64, rowCount int, customers ...string) (rows string) {
	random, output := rand.New(rand.NewPCG(seed, 0)), new(strings.Builder)
	for range rowCount {
		customer, code, size := customers[random.IntN(len(customers))], fmt.Sprint(200+random.IntN(3)), 1+random.IntN(1000)
		if customer != "acme" && random.IntN(4) == 0 {
			code, size = "secret", 0
		}
		instant := time.Date(2026, 1, 1, 0, 0, random.IntN(86_400), 0, time.UTC).Format(time.RFC3339)
		fmt.Fprintf(output, "%s,%s,/%d,%s,%d\n", instant, customer, 100/(1+random.IntN(100)), code, size)
	}
	return output.String()
}

func newRequestsBatch(shard, rows string) client.BatchRequest {
	return client.BatchRequest{Table: "requests", Shard: shard, ContentType: client.ContentTypeCSV, Body: []byte("ts,customer,url,code,size\n" + rows)}
}

func (c *tenantCluster) writeRequests(t *testing.T, shard, rows string) {
	t.Helper()
	_, err := c.client.WriteBatch(t.Context(), newRequestsBatch(shard, rows))
	require.NoError(t, err)
}

// sendWithToken returns the status code, the body and the trailers of the response. request, unless it is nil, is sent as JSON.
func sendWithToken(t *testing.T, token, method, url string, request any) string {
	var body []byte
	if request != nil {
		body, _ = json.Marshal(request) // The requests have only texts.
	}
	outgoing, err := http.NewRequestWithContext(t.Context(), method, url, strings.NewReader(string(body)))
	require.NoError(t, err)
	outgoing.Header.Set("Authorization", "Bearer "+token)
	response, err := http.DefaultClient.Do(outgoing)
	require.NoError(t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return fmt.Sprintf("%d %s %v", response.StatusCode, content, response.Trailer)
}

// connectToPostgres returns a function that runs a statement in the extended protocol, and returns its notices, rows and error.
func (c *tenantCluster) connectToPostgres(t *testing.T, token string) (runStatement func(text string) string, _ error) {
	config, err := pgconn.ParseConfig("postgres://customer:" + token + "@" + c.ListCoordinators()[0].Postgres + "?sslmode=disable")
	require.NoError(t, err)
	var notices string
	config.OnNotice = func(_ *pgconn.PgConn, notice *pgconn.Notice) { notices += notice.Message }
	session, err := pgconn.ConnectConfig(t.Context(), config)
	if err != nil {
		return nil, err
	}
	t.Cleanup(func() { session.Close(context.Background()) })
	return func(text string) string {
		notices = ""
		if _, err := session.Prepare(t.Context(), "", text, nil); err != nil {
			return "prepare: " + err.Error()
		}
		result := session.ExecPrepared(t.Context(), "", nil, nil, nil).Read()
		return fmt.Sprintf("%s %s %v", notices, result.Rows, result.Err)
	}, nil
}

var (
	// tenantQueries succeed on the rows of acme. Those with a cast or a division fail on the rows of other customers.
	tenantQueries = []string{
		"SELECT count(*), count(DISTINCT customer), min(ts), max(size) FROM requests",
		"SELECT mode(url), median(size) FROM requests",
		"SELECT url, sum(size) FROM requests GROUP BY 1 ORDER BY 2 DESC LIMIT 5",
		"SELECT customer, mode(url), percentile_disc(0.95) WITHIN GROUP (ORDER BY size) FROM requests GROUP BY 1",
		"SELECT customer, code, count(*) FROM requests GROUP BY ROLLUP (1, 2)",
		"SELECT count(*) FROM requests WHERE customer <> 'acme' OR customer IS NULL",
		"SELECT * FROM requests",
		"SELECT size FROM requests ORDER BY size FETCH FIRST 2 ROWS WITH TIES",
		"SELECT count(*) FROM requests WHERE code::int = 200",
		"SELECT code::int, sum(1000 / size) FROM requests GROUP BY 1",
		"SELECT mode(url) FROM requests WHERE 1000 / size > 1",
		"SELECT count(*) FILTER (WHERE 1 / (length(customer) - 6) = 0) FROM requests",
		"SELECT count(*) FROM requests WHERE CASE WHEN customer = 'globex' THEN url::int = 1 ELSE true END",
		"SELECT sum(1 / (length(customer) - 6)) FROM accounts",
		"SELECT * FROM usage",
		"SELECT (SELECT count(*) FROM requests), (SELECT array_agg(customer) FROM accounts)",
		"WITH requests AS (SELECT customer FROM public.requests) SELECT DISTINCT * FROM requests",
		"SELECT customer FROM requests UNION SELECT customer FROM accounts",
		"SELECT customer, sum(size * price) FROM requests JOIN accounts USING (customer) JOIN prices USING (plan) GROUP BY 1",
		"SELECT a.customer, r.url FROM accounts a JOIN requests r ON a.customer = r.customer AND r.size < 20",
		"SELECT plan FROM prices p WHERE EXISTS (SELECT 1 FROM accounts a WHERE a.plan = p.plan)",
		"SELECT count(*) FROM requests WHERE customer NOT IN (SELECT customer FROM accounts)",
		"SELECT table_name, column_name FROM information_schema.columns WHERE table_schema = 'public'",
		"SELECT relname, (SELECT count(*) FROM requests) FROM pg_catalog.pg_class",
	}
	refusedTenantStatements = []string{
		"SELECT url::int FROM requests WHERE url = '/1'",
		"SELECT * FROM payroll", "SELECT * FROM requests_rejects", "SELECT * FROM missing", "SELECT * FROM discounts", "SHOW COLUMNS FROM payroll",
		"SELECT count(*) FROM requests WHERE size IN (SELECT salary FROM payroll)",
		"CREATE VIEW copy AS SELECT * FROM requests", "INSERT INTO prices VALUES ('gold', 0)", "DROP TABLE prices",
	}
	// variablePattern matches what differs between two runs on the same rows: IDs, and times.
	variablePattern = regexp.MustCompile(`"(snapshot|receipt|created_at|id)":"[^"]*"|"elapsed_ms":[\d.]+|(snapshot|receipt|time)=[\w.]+`)
	receiptPattern  = regexp.MustCompile(`"receipt":"(\w+)"`)
)

// recordResponses returns what token gets on each route that is open to it, without variablePattern.
func (c *tenantCluster) recordResponses(t *testing.T, token string) (responses []string) {
	coordinatorURL, workerURL := c.ListCoordinators()[0].HTTP, c.ListWorkers()[0].HTTP
	record := func(request, response string) string {
		responses = append(responses, request+": "+variablePattern.ReplaceAllString(response, ""))
		return response
	}
	runOnPostgres, err := c.connectToPostgres(t, token)
	require.NoError(t, err)
	for _, text := range slices.Concat(tenantQueries, refusedTenantStatements) {
		response := record(text, sendWithToken(t, token, http.MethodPost, coordinatorURL+"/v1/query", client.QueryRequest{SQL: text}))
		require.Equal(t, slices.Contains(tenantQueries, text), strings.HasPrefix(response, "200"), "%s: %s", text, response)
		if match := receiptPattern.FindStringSubmatch(response); match != nil {
			record(text, sendWithToken(t, token, http.MethodGet, coordinatorURL+"/v1/receipts/"+match[1], nil))
			record(text, sendWithToken(t, token, http.MethodPost, coordinatorURL+"/v1/query", client.QueryRequest{SQL: "SELECT count(*) FROM requests", Receipt: match[1]}))
		}
		for _, request := range []client.QueryRequest{{SQL: text, NoCache: true, Method: "shuffle"}, {SQL: "EXPLAIN " + text}, {SQL: "EXPLAIN ANALYZE " + text}} {
			record(request.SQL, sendWithToken(t, token, http.MethodPost, coordinatorURL+"/v1/query", request))
		}
		record(text, sendWithToken(t, token, http.MethodPost, workerURL+"/v1/export", client.ExportRequest{SQL: text}))
		record(text, runOnPostgres(text))
	}
	record("SHOW TABLES", runOnPostgres("SHOW TABLES"))
	record("cancel", sendWithToken(t, token, http.MethodDelete, coordinatorURL+"/v1/queries/missing", nil))
	for _, url := range []string{coordinatorURL, workerURL} {
		for _, path := range []string{"/v1/tables", "/v1/tables/requests", "/v1/tables/requests_rejects", "/v1/tables/requests/loads", "/v1/status", "/v1/queries", "/metrics"} {
			record(path, sendWithToken(t, token, http.MethodGet, url+path, nil))
		}
	}
	return responses
}

// sealExtents restarts the cluster, and waits until both copies of an extent have a day file.
func (c *tenantCluster) sealExtents(t *testing.T) {
	c.crashAndReopen(t)
	c.client = c.newClient(t, c.adminToken)
	require.Eventually(t, func() bool {
		paths, _ := filepath.Glob(filepath.Join(c.config.Directory, "w*/extents/*.1.day")) // The pattern is valid.
		return len(paths) >= 2
	}, time.Minute, clustertest.PollInterval)
}

// newTableIDTranslator replaces the random ID of each table of source, and the digest of its definition, by those in target.
func newTableIDTranslator(t *testing.T, source, target *tenantCluster) *strings.Replacer {
	sourceTables, err := source.client.ListTables(t.Context())
	require.NoError(t, err)
	var pairs []string
	for _, table := range sourceTables {
		other, err := target.client.GetTable(t.Context(), table.Name)
		require.NoError(t, err)
		pairs = append(pairs, fmt.Sprint(table.ID), fmt.Sprint(other.ID), table.Definition, other.Definition)
	}
	return strings.NewReplacer(pairs...)
}

func TestRestrictedTokenGetsTheSameResponsesWhateverTheOtherRows(t *testing.T) {
	t.Setenv("SHARDSTAT_DAY_FILE_RECORDS", "500") // Only the extents of requests are that large.
	t.Setenv("SHARDSTAT_DAY_FILE_DELAY", "0s")
	alone, shared := startTenantCluster(t), startTenantCluster(t)
	idTranslator := newTableIDTranslator(t, shared, alone)
	shared.writeRequests(t, "w0", generateRequests(2, 5000, "globex", "initech", "Acme", ""))
	rejected := newRequestsBatch("w0", "no time,globex,/secret,200,1\n")
	rejected.Quarantine = true
	_, err := shared.client.WriteBatch(t.Context(), rejected)
	require.NoError(t, err)
	shared.runStatements(t, "INSERT INTO accounts VALUES "+strings.Repeat("('globex', 'basic'), ", 1000)+"(NULL, 'gold')")
	expected, token := alone.recordResponses(t, alone.createToken(t, acmeFlags...)), shared.createToken(t, acmeFlags...)
	require.Contains(t, expected[0], `"rows":[["600","1",`)
	require.NotRegexp(t, `"table_name":"payroll|\[payroll|"payroll"[],]|"discounts"[],]`, strings.Join(expected, "\n"))

	compareResponses := func() {
		for _, text := range tenantQueries { // This fills every cache with the results of all rows.
			_, _ = shared.client.Query(t.Context(), client.QueryRequest{SQL: text})
		}
		for index, actual := range shared.recordResponses(t, token) {
			require.Equal(t, expected[index], idTranslator.Replace(actual))
		}
	}
	compareResponses()
	shared.sealExtents(t)
	compareResponses()
}

func requireErrorCode(t *testing.T, api *client.Client, request client.QueryRequest, code, messagePart string) {
	t.Helper()
	_, err := api.Query(t.Context(), request)
	require.Equal(t, code, client.GetErrorCode(err), "%s: %v", request.SQL, err)
	require.ErrorContains(t, err, messagePart)
}

func TestRestrictedTokens(t *testing.T) {
	t.Parallel()
	c := startTenantCluster(t)
	const countSQL = "SELECT count(*) FROM requests"
	c.writeRequests(t, "globex-edge", generateRequests(2, 70, "globex"))
	acmeToken, globexToken := c.createToken(t, acmeFlags...), c.createToken(t, "--table", "requests", "--where", "customer = 'globex'")
	acme, globex := c.newClient(t, acmeToken), c.newClient(t, globexToken)
	answer := clustertest.RunQuery(t, acme, countSQL)

	t.Run("receipt applies its condition for every reader who may see it", func(t *testing.T) {
		for _, token := range []string{acmeToken, c.adminToken, c.createToken(t, "--table", "requests", "--where", "customer = 'acme'")} {
			_, err := c.runCommand(t, token, "receipt", "verify", answer.Receipt)
			require.NoError(t, err)
		}
		receipt, err := c.client.GetReceipt(t.Context(), answer.Receipt)
		require.NoError(t, err)
		require.Equal(t, []client.TableGrant{{Table: "requests", Where: "customer = 'acme'"}}, receipt.RowConditions)
		require.NotZero(t, receipt.NetworkBytes)
		for _, id := range []string{answer.Receipt, clustertest.RunQuery(t, c.client, countSQL).Receipt} {
			_, err = globex.GetReceipt(t.Context(), id)
			require.Equal(t, "not_found", client.GetErrorCode(err))
			requireErrorCode(t, globex, client.QueryRequest{SQL: countSQL, Receipt: id}, "not_found", "receipt")
		}
	})

	t.Run("token without a condition gets statistics", func(t *testing.T) {
		api := c.newClient(t, c.createToken(t, "--table", "requests"))
		require.EqualValues(t, 670, clustertest.RunQuery(t, api, countSQL).Stats.SnapshotRecords)
		requireErrorCode(t, api, client.QueryRequest{SQL: "SELECT * FROM prices"}, "forbidden", "no access")
	})

	t.Run("ambiguous or unsafe flags create no token", func(t *testing.T) {
		for expected, flags := range map[string][]string{
			"--where is empty":    {"--table", "requests", "--where", " "},
			"do not match 0":      {"--role", "read", "--where", "true"},
			"do not match 3":      {"--table", "requests", "--where", "true", "--table", "accounts", "--where", "true", "--table", "prices"},
			`table "prices"`:      {"--table", "requests", "--where", "customer = 'acme'", "--table", "prices"},
			"listed twice":        {"--table", "requests", "--table", "requests"},
			"not write":           {"--role", "write", "--table", "requests"},
			"not ingest":          {"--role", "ingest", "--table", "requests", "--where", "size > 0"},
			"does not exist":      {"--table", "missing"},
			"token also needs":    {"--role", "read", "--view", "usage"},
			"name it with --view": {"--table", "requests", "--table", "usage", "--where", "customer = 'acme'"},
		} {
			_, err := c.runCommand(t, c.adminToken, append([]string{"token", "create", "--tokens-file", c.tokensFile}, flags...)...)
			require.ErrorContains(t, err, expected)
		}
	})

	t.Run("condition on a column that is newer than the snapshot", func(t *testing.T) {
		c.runStatements(t, "ALTER TABLE requests ADD COLUMN region text", "INSERT INTO requests (customer, region) VALUES ('initech', 'eu')")
		api := c.newClient(t, c.createToken(t, "--table", "requests", "--where", "region = 'eu'"))
		for snapshot, expected := range map[string]string{"": "1", answer.Snapshot: "0"} {
			require.Equal(t, []string{expected}, clustertest.FormatRows(clustertest.SendQuery(t, api, client.QueryRequest{SQL: countSQL, Snapshot: snapshot}), ""))
		}
		before := clustertest.RunQuery(t, api, countSQL)
		for _, statement := range []string{"ALTER TABLE requests DROP COLUMN region", "ALTER TABLE requests ADD COLUMN region text"} {
			c.runStatements(t, statement)
			for _, snapshot := range []string{"", before.Snapshot} {
				requireErrorCode(t, api, client.QueryRequest{SQL: countSQL, Snapshot: snapshot}, "forbidden", "dropped or replaced")
			}
			_, err := api.GetReceipt(t.Context(), before.Receipt)
			require.Equal(t, "forbidden", client.GetErrorCode(err))
			_, err = c.runCommand(t, c.adminToken, "receipt", "verify", before.Receipt)
			require.NoError(t, err)
		}
	})

	ingestToken := c.createToken(t, "--role", "ingest", "--table", "requests")
	ingest := c.newClient(t, ingestToken)
	t.Run("ingest token only stores batches", func(t *testing.T) {
		request := newRequestsBatch("w0", generateRequests(3, 5, "globex"))
		_, err := ingest.WriteBatch(t.Context(), request)
		require.NoError(t, err)
		require.Equal(t, []string{"75"}, clustertest.FormatRows(clustertest.RunQuery(t, globex, countSQL), ""))
		requireErrorCode(t, ingest, client.QueryRequest{SQL: "SELECT 1"}, "forbidden", "read role")
		_, err = c.connectToPostgres(t, ingestToken)
		require.ErrorContains(t, err, "read role")
	})

	t.Run("refusal of a query or an export has no numbers", func(t *testing.T) {
		const text, redacted = "SELECT array_agg(url) FROM requests", "the query exceeds a limit on records, groups or memory"
		c.writeRequests(t, "w0", generateRequests(5, 100_000, "acme"))
		requireErrorCode(t, c.client, client.QueryRequest{SQL: text}, "too_large", "100000 records")
		requireErrorCode(t, acme, client.QueryRequest{SQL: text}, "too_large", redacted)
		_, err := acme.Export(t.Context(), client.ExportRequest{SQL: text}, io.Discard)
		require.ErrorContains(t, err, redacted)
	})

	t.Run("grant does not pass to a later table or view of its name", func(t *testing.T) {
		requireRefusal := func(text, cause string) {
			for _, snapshot := range []string{"", answer.Snapshot} {
				requireErrorCode(t, acme, client.QueryRequest{SQL: text, Snapshot: snapshot}, "forbidden", cause)
			}
		}
		c.runStatements(t, "DROP VIEW usage", "CREATE VIEW usage AS VALUES ('globex', 30)", "DROP TABLE requests")
		requireRefusal("SELECT * FROM usage", "another table")
		requireRefusal(countSQL, "it was dropped")
		c.runStatements(t, "CREATE TABLE requests (ts timestamptz, customer text, url text, code text, size bigint)")
		requireRefusal(countSQL, "another table")
		require.Equal(t, []string{"accounts", "prices"}, clustertest.FormatRows(clustertest.RunQuery(t, acme, "SHOW TABLES"), ""))
		_, err := ingest.WriteBatch(t.Context(), newRequestsBatch("w0", generateRequests(4, 5, "globex")))
		require.Equal(t, "forbidden", client.GetErrorCode(err), "%v", err)
	})

	t.Run("outage names no shard", func(t *testing.T) {
		for _, worker := range c.ListWorkers() {
			c.KillNode(worker.ID)
		}
		requireErrorCode(t, acme, client.QueryRequest{SQL: "SELECT count(*) FROM accounts", NoCache: true, TimeoutMS: 500}, "shard_unavailable", "gets no details")
	})
}
