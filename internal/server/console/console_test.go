package console_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/server/auth"
	"github.com/shardstat/shardstat/internal/tools/localcluster"
	"github.com/shardstat/shardstat/internal/tools/localcluster/clustertest"
)

const (
	imageMarkup  = `<img src=x onerror='document.title=1' class=injected>`
	scriptMarkup = `</td><script class=injected>document.title=1</script>&amp;`
)

func connect(t *testing.T, cluster *localcluster.Cluster, token string) *client.Client {
	api := clustertest.NewClient(t, client.Config{Token: token}, cluster.ListCoordinators()...)
	clustertest.RunQuery(t, api, `CREATE TABLE requests (object_id text, "<b class=injected>" bigint)`)
	return api
}

func TestConsoleShowsMarkupAsText(t *testing.T) {
	t.Parallel()
	page := startBrowser(t)
	tokensFile := filepath.Join(t.TempDir(), "tokens")
	token, err := auth.CreateToken(tokensFile, auth.Grant{Role: auth.Write}, "")
	require.NoError(t, err)
	arguments := []string{"--tokens-file", tokensFile}
	cluster := clustertest.Start(t, localcluster.Config{CoordinatorCount: 1, CoordinatorArguments: arguments, WorkerArguments: arguments})
	api := connect(t, cluster, token)
	records := strings.Repeat(`{"object_id": "`+imageMarkup+`"}`+"\n", 4) + strings.Repeat(`{"object_id": "`+scriptMarkup+`"}`+"\n", 2) + `{"object_id": null}`
	_, err = api.WriteBatch(t.Context(), client.BatchRequest{Table: "requests", ContentType: client.ContentTypeNDJSON, Body: []byte(records)})
	require.NoError(t, err)
	cluster.KillNode("w2")
	clustertest.WaitForStatus(t, api, func(status *client.Status) bool {
		return slices.ContainsFunc(status.Workers, func(worker client.WorkerStatus) bool { return worker.State == client.WorkerDown })
	})

	page.perform(chromedp.Navigate(cluster.ListCoordinators()[0].HTTP))
	page.waitUntilVisible("#token")
	page.perform(chromedp.SendKeys(chromedp.CSS("#token"), token+"\t"))
	page.waitUntilVisible("#health-map .down")
	require.ElementsMatch(t, []string{"worker up", "worker up", "worker down"}, page.listProperty("#health-map > *", "className"))
	page.waitUntilVisible("#tables td")
	require.Contains(t, page.listProperty("#tables td", "textContent"), "<b class=injected>")

	page.submitQuery("SELECT object_id, count(*) FROM requests GROUP BY object_id ORDER BY count(*) DESC, object_id LIMIT 3")
	require.Equal(t, []string{imageMarkup, "4", scriptMarkup, "2", "NULL", "1"}, page.listProperty("#result-table td:not(.chart)", "textContent"))
	require.Equal(t, []string{"100%", "50%", "25%"}, page.listProperty("#result-table .bar", "style.width"))
	require.NotEmpty(t, page.listProperty("#rounds:not([hidden]) tbody tr", "textContent"))
	require.Empty(t, page.listProperty(".injected", "outerHTML"))

	page.submitQuery(`SELECT count(*) FROM "` + imageMarkup + `"`)
	require.Contains(t, strings.Join(page.listProperty("#query-error:not([hidden])", "textContent"), ""), imageMarkup)
	require.Empty(t, page.listProperty(".injected, #result:not([hidden])", "outerHTML"))
	require.Equal(t, []string{"shardstat"}, page.listProperty("title", "textContent"))
	_, err = chromedp.Run(page.ctx, chromedp.Evaluate[string](`document.body.innerHTML = "<b>"`))
	require.ErrorContains(t, err, "TrustedHTML", "the content security policy is in force")
}

func TestPageOfAnotherOriginCannotWrite(t *testing.T) {
	t.Parallel()
	page := startBrowser(t)
	cluster := clustertest.Start(t, localcluster.Config{CoordinatorCount: 1})
	api := connect(t, cluster, "")
	otherOrigin := httptest.NewServer(http.NotFoundHandler())
	defer otherOrigin.Close()

	page.perform(chromedp.Navigate(otherOrigin.URL))
	script := fmt.Sprintf(`fetch(%q, {method: "POST", mode: "no-cors", body: '{"sql": "DROP TABLE requests"}'}).then(response => response.type)`,
		cluster.ListCoordinators()[0].HTTP+"/v1/query")
	responseType, err := chromedp.Run(page.ctx, chromedp.Evaluate[string](script, chromedp.EvalAwaitPromise))
	require.NoError(t, err)
	require.Equal(t, "opaque", responseType, "the request reached the coordinator")
	_, err = api.GetTable(t.Context(), "requests")
	require.NoError(t, err)
}
