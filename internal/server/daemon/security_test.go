package daemon_test

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/server/pki"
	"github.com/shardstat/shardstat/internal/tools/localcluster"
	"github.com/shardstat/shardstat/internal/tools/localcluster/clustertest"
)

// startSecuredCluster returns a cluster that has the table "requests", and whose certificates expire in 20 days.
func startSecuredCluster(t *testing.T, coordinatorArguments ...string) *clustertest.SecuredCluster {
	cluster := clustertest.StartSecured(t, localcluster.Config{
		WorkerArguments:      []string{"--pprof"},
		CoordinatorArguments: append([]string{"--pprof"}, coordinatorArguments...),
	}, "--days", "20")
	cluster.TokenByRole["invalid"] = "guess"
	clustertest.RunQuery(t, cluster.NewClient(t, "write"), createTableSQL)
	return cluster
}

func TestNearExpiryOfTheCertificateIsReported(t *testing.T) {
	t.Parallel()
	cluster := startSecuredCluster(t)
	identity, err := pki.Load(cluster.TLSDirectory)
	require.NoError(t, err)
	warning := "the node certificate is valid until " + identity.GetExpiry().UTC().Format(time.RFC3339)
	status, err := cluster.RunCommand(t, "read", "status")
	require.NoError(t, err)
	require.Contains(t, status, warning)

	worker, transport := cluster.ListWorkers()[0], &http.Transport{TLSClientConfig: identity.NewPeerConfig()}
	metrics := sendRequest(t, transport, http.MethodGet, worker.HTTP+"/metrics", "", headers{"Authorization": "Bearer " + cluster.TokenByRole["read"]})
	require.Contains(t, metrics.body, fmt.Sprintln("shardstat_certificate_expiry_timestamp_seconds", float64(identity.GetExpiry().Unix())))
	log := clustertest.ReadLog(t, cluster.Cluster, worker.ID)
	require.Contains(t, log, warning)
}

func TestRolesOverTLS(t *testing.T) {
	t.Parallel()
	cluster := startSecuredCluster(t)
	writeSample(t, cluster.NewClient(t, "write"), "w0")
	require.Equal(t, "/b", formatRows(clustertest.RunQuery(t, cluster.NewClient(t, "read"), "SELECT mode(object_id) FROM requests")))

	identity, err := pki.Load(cluster.TLSDirectory)
	require.NoError(t, err)
	transport := &http.Transport{TLSClientConfig: identity.NewPeerConfig()}
	coordinatorURL, workerURL := cluster.ListCoordinators()[0].HTTP, cluster.ListWorkers()[0].HTTP
	roles := []string{"none", "invalid", "read", "write", "admin"}
	for _, test := range []struct{ requiredRole, method, url, body string }{
		{"none", "GET", coordinatorURL + "/", ""},
		{"none", "GET", workerURL + "/healthz", ""},
		{"none", "GET", coordinatorURL + "/readyz", ""},
		{"read", "GET", workerURL + "/metrics", ""},
		{"read", "GET", workerURL + "/v1/tables", ""},
		{"read", "GET", workerURL + "/v1/tables/requests/loads", ""},
		{"read", "GET", workerURL + "/v1/tables/requests/load-changes?feed=f&after=0", ""},
		{"read", "GET", coordinatorURL + "/v1/status", ""},
		{"read", "GET", coordinatorURL + "/v1/pins", ""},
		{"read", "GET", coordinatorURL + "/v1/receipts/1", ""},
		{"read", "GET", coordinatorURL + "/v1/queries", ""},
		{"read", "DELETE", coordinatorURL + "/v1/queries/missing", ""},
		{"read", "GET", coordinatorURL + "/v1/dropped-tables", ""},
		{"read", "POST", coordinatorURL + "/v1/export", ""},
		{"read", "POST", workerURL + "/v1/export", ""},
		{"read", "POST", coordinatorURL + "/v1/query", `{"sql": "SELECT 1"}`},
		{"write", "POST", coordinatorURL + "/v1/query", `{"sql": "CREATE TABLE other (a text)"}`},
		{"write", "POST", coordinatorURL + batchesPath, ""},
		{"write", "POST", workerURL + batchesPath, ""},
		{"write", "PUT", coordinatorURL + "/v1/pins/a", ""},
		{"write", "POST", workerURL + "/v1/export", `{"sql": "SELECT 1", "scope": {"loads": ["a"]}}`},
		{"write", "POST", workerURL + "/v1/tables/requests/claims", ""},
		{"write", "DELETE", coordinatorURL + "/v1/tables/requests/claims/1", ""},
		{"write", "PUT", coordinatorURL + "/v1/tables/requests/load-times", ""},
		{"admin", "DELETE", coordinatorURL + "/v1/pins/a", ""},
		{"admin", "POST", coordinatorURL + "/v1/query", `{"sql": "ALTER TABLE other ADD COLUMN b text"}`},
		{"admin", "POST", coordinatorURL + "/v1/query", `{"sql": "DROP TABLE other"}`},
		{"admin", "POST", coordinatorURL + "/v1/tables/requests/retractions", ""},
		{"admin", "PUT", coordinatorURL + "/v1/tables/requests/retention", ""},
		{"admin", "POST", coordinatorURL + "/v1/tables/requests/purge", ""},
		{"admin", "POST", coordinatorURL + "/v1/dropped-tables/missing/undrop", ""},
		{"admin", "POST", coordinatorURL + "/v1/dropped-tables/missing/purge", ""},
		{"admin", "POST", coordinatorURL + "/v1/time/reset", ""},
		{"admin", "POST", coordinatorURL + "/v1/backup", ""},
		{"admin", "POST", coordinatorURL + "/v1/restore", ""},
		{"admin", "PUT", coordinatorURL + "/v1/workers/missing/drain", ""},
		{"admin", "PUT", coordinatorURL + "/v1/rebalance", ""},
		{"admin", "DELETE", coordinatorURL + "/v1/workers/missing", ""},
		{"admin", "GET", workerURL + "/debug/pprof/goroutine", ""},
	} {
		for index, role := range roles {
			received := sendRequest(t, transport, test.method, test.url, test.body, headers{"Authorization": "Bearer " + cluster.TokenByRole[role]})
			switch {
			case index >= slices.Index(roles, test.requiredRole):
				require.NotContains(t, []int{http.StatusUnauthorized, http.StatusForbidden}, received.StatusCode, "%s: %v", role, test)
			case role == "none" || role == "invalid":
				received.requireError(t, http.StatusUnauthorized, "unauthenticated", "token")
			default:
				received.requireError(t, http.StatusForbidden, "forbidden", test.requiredRole)
			}
		}
	}
	plainURL := strings.Replace(coordinatorURL, "https:", "http:", 1)
	require.Equal(t, http.StatusBadRequest, sendGet(t, plainURL+"/healthz", nil).StatusCode)
}

func TestSIGHUPRevokesTokens(t *testing.T) {
	t.Parallel()
	cluster := startSecuredCluster(t)
	api := cluster.NewClient(t, "admin")
	clustertest.RunQuery(t, api, "SELECT 1")
	require.NoError(t, os.WriteFile(cluster.TokensFile, nil, 0o600))
	require.NoError(t, syscall.Kill(cluster.ListCoordinators()[0].PID, syscall.SIGHUP))
	require.Eventually(t, func() bool {
		_, err := api.ListTables(t.Context())
		return client.GetErrorCode(err) == "unauthenticated"
	}, clustertest.ConvergenceTimeout, clustertest.PollInterval)
}

func TestExposedAddressNeedsTLSAndTokens(t *testing.T) {
	t.Parallel()
	cluster := startSecuredCluster(t)
	coordinatorAddress := cluster.ListCoordinators()[0].RPC
	const loopback, everywhere = "127.0.0.1:0", "0.0.0.0:0"
	for _, protection := range [][]string{nil, {"--tls-dir", cluster.TLSDirectory}, {"--tokens-file", cluster.TokensFile}} {
		for _, arguments := range [][]string{
			{"worker", "--listen", everywhere, "--http", loopback},
			{"worker", "--listen", loopback, "--http", ":0"},
			{"coordinator", "--listen", loopback, "--http", loopback, "--postgres", everywhere},
		} {
			_, err := clustertest.RunCommand(t, slices.Concat(arguments, protection, []string{"--name", "n", "--join", "n=" + coordinatorAddress, "--data-dir", t.TempDir()})...)
			require.ErrorContains(t, err, "--insecure")
		}
	}
}

func TestCoordinatorAmongOthersNeedsAHostInItsOwnEntry(t *testing.T) {
	t.Parallel()
	for _, address := range []string{"0.0.0.0:7464", "[::]:7464", ":7464"} {
		_, err := clustertest.RunCommand(t, "coordinator", "--name", "c1", "--join", "c1="+address+",c2=127.0.0.1:1", "--data-dir", t.TempDir())
		require.ErrorContains(t, err, "pass --listen "+address)
	}
}

func TestPagesOfOtherOriginsCannotReadOrWrite(t *testing.T) {
	t.Parallel()
	cluster, api := startCluster(t, localcluster.Config{CoordinatorCount: 1})
	coordinatorURL, workerURL := cluster.ListCoordinators()[0].HTTP, cluster.ListWorkers()[0].HTTP
	for _, header := range []headers{
		{"Origin": "http://other.example"},
		{"Origin": "http://127.0.0.1:1"},
		{"Origin": "null"},
		{"Sec-Fetch-Site": "cross-site"},
		{"Sec-Fetch-Site": "same-site"},
		{"Host": "rebound.example", "Origin": "http://rebound.example", "Sec-Fetch-Site": "same-origin"},
		{"Host": "localhost.rebound.example"},
	} {
		header["Content-Type"] = client.ContentTypeCSV
		sendPost(t, coordinatorURL+"/v1/query", `{"sql": "DROP TABLE requests"}`, header).requireError(t, http.StatusForbidden, "forbidden", "")
		sendPost(t, workerURL+batchesPath+"?dedup=content", sampleCSV, header).requireError(t, http.StatusForbidden, "forbidden", "")
		sendGet(t, coordinatorURL+"/v1/status", header).requireError(t, http.StatusForbidden, "forbidden", "")
	}
	require.Equal(t, "0", formatRows(clustertest.RunQuery(t, api, "SELECT count(*) FROM requests")))
	for _, header := range []headers{{"Origin": coordinatorURL, "Sec-Fetch-Site": "same-origin"}, {"Host": "localhost:7400"}, {"Host": "[::1]:7400"}} {
		require.Equal(t, http.StatusOK, sendGet(t, coordinatorURL+"/v1/status", header).StatusCode)
	}
	require.Equal(t, http.StatusOK, sendGet(t, coordinatorURL, headers{"Sec-Fetch-Site": "cross-site"}).StatusCode, "a link to the console")
}

func TestDestructiveCallsAreLoggedWithTheTokenName(t *testing.T) {
	t.Parallel()
	tokensFile := filepath.Join(t.TempDir(), "tokens")
	token, err := clustertest.RunCommand(t, "token", "create", "--tokens-file", tokensFile, "--role", "admin", "--description", "billing team")
	require.NoError(t, err)
	arguments := []string{"--tokens-file", tokensFile}
	cluster := clustertest.Start(t, localcluster.Config{CoordinatorCount: 1, WorkerCount: 2, WorkerArguments: arguments, CoordinatorArguments: arguments})
	api := clustertest.NewClient(t, client.Config{Token: token}, cluster.ListCoordinators()...)
	clustertest.RunQuery(t, api, createTableSQL)
	_, err = api.Retract(t.Context(), "requests", client.RetractRequest{Batch: writeSample(t, api, "w0").Batch})
	require.NoError(t, err)
	_, err = api.PinSnapshot(t.Context(), "invoice", "")
	require.NoError(t, err)
	require.NoError(t, api.UnpinSnapshot(t.Context(), "invoice"))
	require.NoError(t, api.SetRetention(t.Context(), "requests", time.Hour))
	clustertest.RunQuery(t, api, "DROP TABLE requests")

	log := clustertest.ReadLog(t, cluster, "c0")
	require.Contains(t, log, `action=retract token="billing team" table=requests`)
	require.Contains(t, log, `action=unpin token="billing team" pin=invoice`)
	require.Contains(t, log, `action="set retention" token="billing team" table=requests`)
	require.Contains(t, log, `action="drop table" token="billing team" table=requests`)
	require.NotContains(t, log, token)
}

func TestExportFollowsTheRedirectWithTLSAndAToken(t *testing.T) {
	t.Parallel()
	cluster := startSecuredCluster(t)
	writeSample(t, cluster.NewClient(t, "write"), "w0")
	const sql = "SELECT object_id, response_bytes FROM requests ORDER BY ts"
	output, err := cluster.RunCommand(t, "read", "export", sql)
	require.NoError(t, err)
	require.Equal(t, []string{"object_id,response_bytes", "/a,10", "/b,9007199254740993", "/b,"}, strings.Fields(output))
	_, err = cluster.RunCommand(t, "invalid", "export", sql)
	require.ErrorContains(t, err, "token")
}
