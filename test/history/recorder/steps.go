package recorder

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/shardstat/shardstat/test/history"
)

// stepRequest is a step with the state that its attempts share.
type stepRequest struct {
	history.Step
	session   *tableSession
	requestID string
	loadID    string
	hasPosted bool
}

// runStep repeats step until it has a final response or conditionTimeout has passed, and records it. Its default table is the session's.
func (s *tableSession) runStep(ctx context.Context, step history.Step) history.Step {
	if s.hasFailed {
		return step
	}
	ctx, cancel := context.WithTimeout(ctx, conditionTimeout)
	defer cancel()
	step.Table = cmp.Or(step.Table, s.table)
	request := &stepRequest{Step: step, session: s, requestID: rand.Text()}
	for request.AttemptCount == 0 || request.IsRetryable() && Sleep(ctx, pollInterval) {
		request.AttemptCount++
		request.Outcome = request.sendAttempt(ctx)
	}
	s.hasFailed = !request.IsSuccess() && !request.IsRefusedByPin() && step.Kind != history.ReplayRead
	appendEvent(s.recorder, &s.recorder.history.Steps, request.Step)
	return request.Step
}

func (r *stepRequest) sendAttempt(ctx context.Context) history.Outcome {
	if r.Kind == history.LoadFile {
		return r.runLoader(ctx, r.getFileName(), r.formatInput())
	}
	if r.Kind == history.LoadCopies {
		return r.runConcurrentLoaders(ctx)
	}
	// The first attempts are abandoned early, and the later ones have time to finish on a busy machine.
	ctx, cancel := context.WithTimeout(ctx, min(time.Duration(r.AttemptCount)*writeTimeout, callTimeout))
	defer cancel()
	switch r.Kind {
	case history.CreateTable:
		return r.sendStatement(ctx, "CREATE TABLE "+r.Table+" (id bigint)"+r.session.recorder.config.formatTableOptions())
	case history.DropTable:
		return r.sendStatement(ctx, "DROP TABLE "+r.Table)
	case history.AddColumn:
		return r.sendStatement(ctx, fmt.Sprintf("ALTER TABLE %s ADD COLUMN %s text", r.Table, history.FormatColumnName(r.Input.ColumnCount)))
	case history.AddTemporaryColumn:
		return r.sendStatement(ctx, "ALTER TABLE "+r.Table+" ADD COLUMN transient text")
	case history.DropColumn:
		return r.sendStatement(ctx, "ALTER TABLE "+r.Table+" DROP COLUMN transient")
	case history.CreateView:
		return r.sendStatement(ctx, fmt.Sprintf("CREATE VIEW %[1]s_view AS SELECT b.* FROM %[1]s AS a LEFT JOIN %[1]s AS b ON a.id = b.id", r.Table))
	case history.DropView:
		return r.sendStatement(ctx, "DROP VIEW "+r.Table+"_view")
	case history.InsertRows:
		return r.sendStatement(ctx, r.formatInsert())
	case history.ReadTable, history.ReplayRead:
		if r.UsesView {
			return r.sendStatement(ctx, "SELECT * FROM "+r.Table+"_view ORDER BY id LIMIT 1000")
		}
		return r.sendStatement(ctx, "SELECT * FROM "+r.Table+" ORDER BY id LIMIT 1000")
	case history.ReadRejects:
		return r.sendStatement(ctx, "SELECT column_value FROM "+r.Table+"_rejects ORDER BY column_value LIMIT 1000")
	case history.UndropTable:
		return r.postJSON(ctx, "/v1/dropped-tables/"+r.Table+"/undrop", map[string]string{"as": r.NewName}, nil)
	case history.RetractLoad:
		return r.sendRetraction(ctx)
	case history.WriteBatch, history.WriteLoadRange:
		return r.sendBatch(ctx)
	}
	panic("unknown step kind " + r.Kind)
}

// sendPost sends the first attempt to the paused node if that is among urls, or else to firstURL. Later attempts go to any of urls.
func (r *stepRequest) sendPost(ctx context.Context, firstURL string, urls []string, path string, header http.Header, body []byte, reply any) history.Outcome {
	recorder, pausedURL := r.session.recorder, r.session.pausedNode.URL
	switch {
	case r.hasPosted:
		return recorder.call(ctx, http.MethodPost, r.session.chooseRunningURL(urls), path, header, body, reply)
	case slices.Contains(urls, pausedURL):
		r.hasPosted = true
		// The connection stays open, as it can behind a proxy. Otherwise the node usually finds it closed before it runs the request.
		recorder.lateRequests.Go(func() {
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), conditionTimeout)
			defer cancel()
			recorder.call(ctx, http.MethodPost, pausedURL, path, header, body, nil)
		})
		return history.Outcome{URL: pausedURL, Message: "the node is paused"}
	}
	r.hasPosted = true
	return recorder.call(ctx, http.MethodPost, firstURL, path, header, body, reply)
}

func (s *tableSession) chooseRunningURL(urls []string) string {
	return ChooseElement(s.random, slices.DeleteFunc(slices.Clone(urls), func(url string) bool { return url == s.pausedNode.URL })...)
}

// postJSON sends request to a coordinator, with the same request ID in each attempt.
func (r *stepRequest) postJSON(ctx context.Context, path string, request, reply any) history.Outcome {
	body, err := json.Marshal(request)
	if err != nil {
		panic(err)
	}
	urls := r.session.recorder.config.Coordinators
	header := http.Header{"Content-Type": {"application/json"}, "Shardstat-Request-Id": {r.requestID}}
	return r.sendPost(ctx, r.session.chooseRunningURL(urls), urls, path, header, body, reply)
}

func (r *stepRequest) sendStatement(ctx context.Context, sql string) history.Outcome {
	var response queryResponse
	outcome := r.postJSON(ctx, "/v1/query", queryRequest{SQL: sql, Snapshot: r.Snapshot}, &response)
	if outcome.IsSuccess() {
		r.Snapshot, r.Rows = cmp.Or(r.Snapshot, response.Snapshot), history.ReplaceNulls(response.Rows)
	}
	return outcome
}

func (r *stepRequest) formatInput() (content []byte) {
	input, header := r.Input.IncludeIgnoredField(), []string{"id"}
	for index := range input.ColumnCount {
		header = append(header, history.FormatColumnName(index))
	}
	for _, row := range slices.Insert(input.ListRows(input.ColumnCount), 0, header) {
		content = fmt.Appendln(content, strings.Join(row, ","))
	}
	if input.HasBadRecord {
		content = fmt.Appendln(content, input.FormatBadValue()+strings.Repeat(",text", input.ColumnCount))
	}
	return content
}

func (r *stepRequest) formatInsert() string {
	var rows []string
	for _, row := range r.Input.ListRows(r.Input.ColumnCount) {
		rows = append(rows, "('"+strings.Join(row, "', '")+"')")
	}
	return "INSERT INTO " + r.Table + " VALUES " + strings.Join(rows, ", ")
}

func (r *stepRequest) sendBatch(ctx context.Context) history.Outcome {
	header, parameters, body := http.Header{"Content-Type": {"text/csv"}}, url.Values{}, r.formatInput()
	if r.Kind == history.WriteLoadRange {
		header.Set("Load-Range", fmt.Sprintf(`{"id": "range-%d", "name": %q, "end_offset": %d, "end_digest": "end"}`, r.Input.Number, r.getFileName(), len(body)))
	} else {
		header.Set("Idempotency-Key", fmt.Sprint("key-", r.Input.Number))
	}
	if r.Input.HasBadRecord {
		parameters.Set("on_error", "quarantine")
	}
	if r.Input.HasIgnoredField {
		parameters.Set("ignore", "*")
	}
	path := "/v1/tables/" + r.Table + "/batches?" + parameters.Encode()
	return r.sendPost(ctx, r.session.workerURL, r.session.recorder.config.Workers, path, header, body, nil)
}

func (r *stepRequest) getFileName() string { return fmt.Sprintf("%s-%d.csv", r.Table, r.Input.Number) }

// runLoader gives status 200 if `ingest` succeeds, and 0 otherwise, because a failed load may be repeated.
func (r *stepRequest) runLoader(ctx context.Context, fileName string, content []byte) history.Outcome {
	recorder := r.session.recorder
	path := filepath.Join(recorder.config.Directory, fileName)
	outcome := history.Outcome{URL: path, Span: history.Span{Start: recorder.GetTime()}, Status: http.StatusOK}
	arguments := []string{"ingest", "--table", r.Table, "--format", "csv", "--on-error", "quarantine", path}
	if pausedNode := r.session.pausedNode; slices.Contains(recorder.config.Workers, pausedNode.URL) {
		arguments = append(arguments, "--shard", pausedNode.ID)
	}
	var output []byte
	err := os.WriteFile(path, content, 0o600)
	if err == nil {
		output, err = recorder.newCommand(ctx, arguments...).CombinedOutput()
	}
	if outcome.End = recorder.GetTime(); err != nil {
		outcome.Status, outcome.Message = 0, fmt.Sprintf("%v: %s", err, output)
	}
	return outcome
}

// runConcurrentLoaders loads each rotation of the input's records as a file of its own, and sets AcceptedCount. It fails if any loader does for another cause than a conflict.
func (r *stepRequest) runConcurrentLoaders(ctx context.Context) history.Outcome {
	lines := slices.Collect(bytes.Lines(r.formatInput()))
	header, records := lines[:1], lines[1:]
	outcomes := make([]history.Outcome, len(records))
	var loaders sync.WaitGroup
	for index := range records {
		content := bytes.Join(slices.Concat(header, records[index:], records[:index]), nil)
		loaders.Go(func() {
			outcomes[index] = r.runLoader(ctx, fmt.Sprintf("copy-%d-of-%s", index, r.getFileName()), content)
		})
	}
	loaders.Wait()
	r.AcceptedCount = 0
	for _, outcome := range outcomes {
		if outcome.IsSuccess() {
			r.AcceptedCount++
		} else if !strings.Contains(outcome.Message, "may repeat stored records") {
			return outcome
		}
	}
	return history.Outcome{URL: outcomes[0].URL, Span: history.Span{Start: outcomes[0].Start, End: r.session.recorder.GetTime()}, Status: http.StatusOK}
}

// sendRetraction finds the ID of the load once, so that all attempts are the same request.
func (r *stepRequest) sendRetraction(ctx context.Context) history.Outcome {
	if r.loadID == "" {
		recorder := r.session.recorder
		var reply struct{ Loads []struct{ ID, Name string } }
		outcome := recorder.callJSON(ctx, http.MethodGet, r.session.chooseRunningURL(recorder.config.Coordinators), "/v1/tables/"+r.Table+"/loads", nil, &reply)
		if !outcome.IsSuccess() {
			return outcome
		}
		index := slices.IndexFunc(reply.Loads, func(load struct{ ID, Name string }) bool { return strings.HasSuffix(load.Name, r.getFileName()) })
		if index < 0 {
			outcome.Status, outcome.Message = statusMalformed, fmt.Sprintf("the loads %v lack %s", reply.Loads, r.getFileName())
			return outcome
		}
		r.loadID = reply.Loads[index].ID
	}
	return r.postJSON(ctx, "/v1/tables/"+r.Table+"/retractions", map[string]string{"load": r.loadID}, nil)
}
