package kafka

import (
	"github.com/shardstat/shardstat/internal/ingest/logformat"
)

// parsedMessages is the result of one dialect.
type parsedMessages struct {
	logformat.Result
	parser       *logformat.MessageParser
	messageCount int
}

// parseInDialect infers the dialect from values if it is zero.
func (s *session) parseInDialect(options logformat.MessageOptions, dialect logformat.Dialect, values [][]byte) (parsed parsedMessages, err error) {
	if parsed.parser, err = logformat.NewMessageParser(s.table.columns, options, dialect, values); err != nil {
		return parsed, err
	}
	parsed.Result, parsed.messageCount, err = parsed.parser.ParseMessages(values)
	return parsed, err
}

// parseAndVote records in next the dialect that most of the partition's first records have, so that a stray first message does not decide.
func (s *session) parseAndVote(options logformat.MessageOptions, values [][]byte, next *position) (parsedMessages, error) {
	optionsDigest := hashText(string(options.Format), options.Header, options.DescribeConversion())
	vote := dialectVote{dialect: next.Dialect, lead: next.DialectLead, count: next.DialectVoteCount}
	if next.OptionsDigest != optionsDigest {
		vote = dialectVote{}
	}
	previous := vote.dialect
	if vote.lead > 0 {
		s.countVotes(options, values, &vote)
	}
	parsed, err := s.parseInDialect(options, vote.dialect, values)
	if isFinal := previous.Format != "" && vote.lead == 0; err != nil || isFinal {
		return parsed, err
	}
	if previous.Format == "" { // The parser has held the vote among values.
		vote.lead, vote.count = parsed.Batch.RowCount, parsed.Batch.RowCount
	}
	if vote.lead == 0 {
		return parsed, nil
	}
	next.Dialect, next.OptionsDigest, next.DialectLead, next.DialectVoteCount = parsed.parser.GetDialect(), optionsDigest, vote.lead, vote.count
	if vote.lead > logformat.VoteCount-vote.count {
		next.DialectLead, next.DialectVoteCount = 0, 0
	}
	if next.Dialect != previous {
		s.notifyOmissions(parsed.parser)
	}
	return parsed, nil
}

// dialectVote has the fields of position with these names.
type dialectVote struct {
	dialect     logformat.Dialect
	lead, count int
}

// countVotes adds those of values that are among the partition's first logformat.VoteCount. vote.lead stays positive.
func (s *session) countVotes(options logformat.MessageOptions, values [][]byte, vote *dialectVote) {
	voters := logformat.ListVoters(values, logformat.VoteCount-vote.count)
	own, err := s.parseInDialect(options, vote.dialect, voters)
	if err != nil {
		return // The caller's parse reports it.
	}
	vote.lead, vote.count = vote.lead+own.Batch.RowCount, vote.count+own.Batch.RowCount
	if len(own.Rejects) == 0 {
		return
	}
	// If the messages have no dialect of their own, they are bad in the stored one.
	rival, err := s.parseInDialect(options, logformat.Dialect{}, voters)
	if err != nil || rival.parser.GetDialect() == vote.dialect {
		return
	}
	vote.lead, vote.count = vote.lead-rival.Batch.RowCount, vote.count+rival.Batch.RowCount
	if vote.lead <= 0 {
		vote.dialect, vote.lead = rival.parser.GetDialect(), max(1, -vote.lead)
	}
}
