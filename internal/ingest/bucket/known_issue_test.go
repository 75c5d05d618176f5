package bucket

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/tools/knownbug"
	"github.com/shardstat/shardstat/internal/tools/s3test"
)

// countedIDTransport reports the table of a fixture with the ID 1, as release 0.4.0 would have created it.
type countedIDTransport struct{ *fixture }

func (c countedIDTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := c.fixture.RoundTrip(request)
	if err != nil || request.URL.Path != "/v1/tables/"+c.table {
		return response, err
	}
	defer response.Body.Close()
	var table client.Table
	if err := json.NewDecoder(response.Body).Decode(&table); err != nil {
		return nil, err
	}
	table.ID = 1
	body, err := json.Marshal(table)
	copied := *response
	copied.Body = io.NopCloser(bytes.NewReader(body))
	return &copied, err
}

// loadObjectOfRelease040 leaves the load and the table ID that release 0.4.0 would have.
func (f *fixture) loadObjectOfRelease040(content string) {
	f.loadObjectWithoutContentTag("a", content)
	var err error
	f.api, err = client.New(client.Config{Servers: []string{"http://" + f.firstHost}, Transport: countedIDTransport{f}})
	require.NoError(f, err)
}

func TestCopyOfAnObjectOfRelease040IsRefusedWithOtherLineTerminators(t *testing.T) {
	s3Client, cluster, text := s3test.Start(t), startCluster(t), formatRecords(1, 10)
	texts := []string{text, "\ufeff" + text, strings.TrimSpace(text), "\ufeff" + strings.ReplaceAll(text, "\n", "\r\n"), strings.ReplaceAll(text, "\n", "\r")}
	for index, original := range texts {
		f := newFixture(t, s3Client, cluster, fmt.Sprint("terminators", index))
		f.loadObjectOfRelease040(original)
		f.putObject("b", strings.ReplaceAll(text, "\n", "\r\n"))
		f.checkLoadFails(copyNotice)
		f.putObject("b", formatRecords(11, 20))
		f.loadObjects()
		f.checkIDs(f, 1, 20)
	}

	t.Run("copy with CR alone", func(t *testing.T) {
		f := newFixture(t, s3Client, cluster, "carriage_returns")
		f.loadObjectOfRelease040(text)
		f.putObject("b", strings.ReplaceAll(text, "\n", "\r"))
		f.checkLoadFails(copyNotice)
	})

	t.Run("file with comments", func(t *testing.T) {
		f := newFixture(t, s3Client, cluster, "comments")
		text := "# banner\n192.0.2.1 - - [01/Mar/2024:10:00:00 +0000] \"GET /a HTTP/1.1\" 200 1\n"
		for _, column := range []string{"ts timestamptz", "object_id text", "response_bytes bigint"} {
			f.runQuery("ALTER TABLE %s ADD COLUMN " + column)
		}
		path := filepath.Join(t.TempDir(), "access.log")
		require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
		_, err := f.newPoller().Loader.LoadFile(t.Context(), path)
		require.NoError(t, err)
		f.putObject("a", strings.ReplaceAll(text, "\n", "\r\n"))
		f.checkLoadFails(copyNotice)
	})

	t.Run("mixed terminators", func(t *testing.T) {
		f := newFixture(t, s3Client, cluster, "mixed")
		f.loadObjectOfRelease040(strings.Replace(text, "\n", "\r\n", 1))
		f.putObject("b", text)
		f.pollOnce(f.newPoller())
		var err error
		if recordCount := f.runQuery("SELECT count(*) FROM %s")[0]; recordCount != "10" {
			err = fmt.Errorf("%s records are stored, expected 10", recordCount)
		}
		knownbug.ExpectFailure(t, "20 records are stored", err)
	})
}
