package client

import (
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/clock/clocktest"
)

func TestExportContinuesWhileItMakesProgress(t *testing.T) {
	file := strings.Repeat("x\n", 2*maxInterruptions)
	for name, test := range map[string]struct {
		trailerCode     string
		bytesPerAttempt int
		isComplete      bool
	}{
		"cut responses":     {"", 1, true},
		"overloaded":        {"overloaded", 1, true},
		"stopping worker":   {"canceled", 1, true},
		"canceled by users": {"aborted", 1, false},
		"no progress":       {"overloaded", 0, false},
	} {
		clocktest.RunInBubble(t, func(t *testing.T) {
			byteCount := 1
			client, _ := newFakeClient(t, map[string]http.HandlerFunc{"worker": func(writer http.ResponseWriter, request *http.Request) {
				if request.URL.Path != "/v1/export" {
					return
				}
				time.Sleep(2 * DefaultRetryTimeout)
				byteCount += test.bytesPerAttempt
				writer.Header().Set("Trailer", TrailerRows+", "+TrailerError)
				_, _ = io.WriteString(writer, file[:byteCount])
				if byteCount == len(file) {
					writer.Header().Set(TrailerRows, "19")
				} else if test.trailerCode != "" {
					writer.Header().Set(TrailerError, `{"code": "`+test.trailerCode+`"}`)
				}
			}}, "http://worker")
			var output strings.Builder
			_, err := client.Export(t.Context(), ExportRequest{SQL: "SELECT 1"}, &output)
			if test.isComplete {
				require.NoError(t, err, name)
				require.Equal(t, file, output.String(), name)
			} else {
				require.Equal(t, test.trailerCode, GetErrorCode(err), name)
				require.Equal(t, file[:1+test.bytesPerAttempt], output.String(), name)
			}
		})
	}
}
