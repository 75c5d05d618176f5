package kafka

import (
	"cmp"
	"context"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/ingest/logformat"
	"github.com/shardstat/shardstat/internal/ingest/remotetable"
	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/schema"
)

// cutoffMargin is how far the retention cutoff is expected to move between the parse of a batch and its commit.
// If it moves further, the catalog refuses the batch, and the next session parses it again.
const cutoffMargin = 2 * time.Second

// destination is a table as it was fetched.
type destination struct {
	// columns lacks the generated columns of allColumns.
	columns, allColumns *schema.Table
	// definition makes a commit a conflict if the table has changed or was dropped.
	definition    string
	retainedSince *time.Time
}

func (c *Consumer) fetchTable(ctx context.Context, name string) (*destination, error) {
	table, err := c.Cluster.GetTable(ctx, name)
	if err != nil {
		return nil, err
	}
	converted, err := remotetable.ConvertDefinition(table)
	if err != nil {
		return nil, err
	}
	return &destination{columns: converted.OmitGeneratedColumns(), allColumns: converted, definition: table.Definition, retainedSince: table.RetainedSince}, nil
}

// storeMessages commits as many of messages as fit in one batch, and returns their number. end applies if all of them fit.
func (s *session) storeMessages(ctx context.Context, messages []*kgo.Record, end fetchEnd) (messageCount int, err error) {
	next, parsed := commit{position: s.checkpoint.position}, logformat.Result{Batch: &batch.Batch{}}
	if len(messages) > 0 {
		if parsed, messageCount, err = s.parseMessages(ctx, messages, &next.position); err != nil {
			return 0, err
		}
		next.position.advanceTo(messages[messageCount-1].Offset+1, messages[:messageCount])
		next.position.First = cmp.Or(next.position.First, newMessageID(messages[0]))
	}
	if messageCount == len(messages) {
		next.position.advanceTo(end.nextOffset, end.entries)
	}
	err = s.storeParsed(ctx, next, messages, parsed)
	if isRefusal(err) && messageCount == 1 && s.Parsing.Quarantine {
		parsed = logformat.Result{Batch: &batch.Batch{}, Rejects: []logformat.Reject{logformat.NewMessageReject(messages[0].Value, 0, err)}}
		err = s.storeParsed(ctx, next, messages, parsed)
	}
	switch half := messageCount / 2; {
	case isRefusal(err) && half > 0:
		// Halving fits the batch into a worker's memory, or finds the one message that it refuses.
		return s.storeMessages(ctx, messages[:half], fetchEnd{})
	case isRefusal(err) && messageCount == 1:
		return 0, &stopError{offset: messages[0].Offset, cause: err}
	case err != nil:
		return 0, err
	}
	s.storedCount.Add(uint64(parsed.Batch.RowCount))
	s.rejectedCount.Add(uint64(len(parsed.Rejects)))
	return messageCount, nil
}

func (s *session) storeParsed(ctx context.Context, next commit, messages []*kgo.Record, parsed logformat.Result) (err error) {
	if next.rejectsBatch, err = s.storeRejects(ctx, messages, parsed.Rejects); err != nil {
		return err
	}
	next.body = batch.Encode(parsed.Batch)
	return s.storeCommit(ctx, next)
}

// isRefusal reports whether a worker has refused a batch because of its contents.
func isRefusal(err error) bool {
	code := client.GetErrorCode(err)
	return code == "invalid_input" || code == "too_large"
}

// parseMessages records the dialect in next once a record has confirmed it.
func (s *session) parseMessages(ctx context.Context, messages []*kgo.Record, next *position) (parsed logformat.Result, messageCount int, err error) {
	options := s.Parsing
	options.CheckGeneratedColumns(s.table.allColumns)
	if options.GetTimeCutoff, err = s.fetchTimeCutoff(ctx); err != nil {
		return parsed, 0, err
	}
	values := make([][]byte, len(messages))
	for index, message := range messages {
		values[index] = message.Value
	}
	voted, err := s.parseAndVote(options, values, next)
	if expiredTime, isFound := logformat.FindExpiredTime(voted.Rejects, err); isFound {
		report := client.ExpiredTimeReport{Time: &expiredTime, IsQuarantined: err == nil, Load: s.checkpoint.load.ID}
		if err := s.Cluster.ReportExpiredTime(ctx, s.Table, report); err != nil {
			return parsed, 0, err
		}
	}
	if err != nil {
		return parsed, 0, &stopError{offset: messages[0].Offset, cause: err}
	}
	return voted.Result, voted.messageCount, nil
}

func (c *Consumer) notifyOmissions(parser *logformat.MessageParser) {
	for _, text := range parser.ListOmissions() {
		if _, wasNotified := c.notifiedOmissions.LoadOrStore(text, true); text != "" && !wasNotified {
			c.Notify(text)
		}
	}
}

// fetchTimeCutoff returns the logformat.Options.GetTimeCutoff for the next batch. If a table has got
// a retention since the session began, the catalog refuses an expired record, and the next session knows.
func (s *session) fetchTimeCutoff(ctx context.Context) (func() int64, error) {
	if s.table.retainedSince == nil {
		return nil, nil
	}
	current, err := s.Cluster.GetTable(ctx, s.Table)
	if err != nil || current.RetainedSince == nil {
		return nil, err
	}
	cutoff := *current.RetainedSince
	if s.Parsing.Quarantine {
		cutoff = cutoff.Add(cutoffMargin)
	}
	return cutoff.UnixMicro, nil
}

// storeRejects returns the ID of a hidden batch, or "" without rejects. Only the commit that names
// it reveals it, so the rejects of an attempt that fails or loses its compare-and-set stay hidden.
func (s *session) storeRejects(ctx context.Context, messages []*kgo.Record, rejects []logformat.Reject) (string, error) {
	if len(rejects) == 0 {
		return "", nil
	}
	name := logformat.GetRejectsTableName(s.Table)
	table, err := s.fetchTable(ctx, name)
	if isNotFound(err) {
		// A dropped table may be undropped together with its rejects, which a new table of rejects would prevent.
		if _, err := s.fetchTable(ctx, s.Table); err != nil {
			return "", err
		}
		if _, err = s.Cluster.Query(ctx, client.QueryRequest{SQL: remotetable.FormatCreateTable(name, logformat.RejectsColumns)}); err == nil {
			table, err = s.fetchTable(ctx, name)
		}
	}
	if err != nil {
		return "", err
	}
	for index := range rejects {
		rejects[index].Line = int(messages[rejects[index].Offset].Offset)
	}
	load := &s.checkpoint.load
	rows, err := logformat.NewRejectsBatch(table.columns, load.Name, time.Now(), rejects)
	if err != nil {
		return "", &stopError{offset: messages[0].Offset, cause: err}
	}
	response, err := s.Cluster.WriteBatch(ctx, client.BatchRequest{
		Table: name, Shard: s.Shard, ContentType: client.ContentTypeBatch, Body: batch.Encode(rows), Definition: table.definition,
		Load: &client.LoadRange{ID: load.ID, StartOffset: load.Offset, EndOffset: load.Offset + 1, RejectsOfTable: uint32(s.table.columns.ID)},
	})
	if err != nil {
		return "", err
	}
	return response.Batch, nil
}
