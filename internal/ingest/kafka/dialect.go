package kafka

import (
	"github.com/shardstat/shardstat/internal/ingest/logformat"
)

// finalDialectLead is the number of records by which a dialect must lead all others before no message can replace it.
const finalDialectLead = 32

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

// parseAndVote records in next the dialect that most records of the partition have had so far, so that a stray first message does not decide.
func (s *session) parseAndVote(options logformat.MessageOptions, values [][]byte, next *position) (parsedMessages, error) {
	optionsDigest := hashText(string(options.Format), options.Header, options.DescribeConversion())
	dialect, lead := next.Dialect, next.DialectLead
	if next.OptionsDigest != optionsDigest {
		dialect, lead = logformat.Dialect{}, 0
	}
	parsed, err := s.parseInDialect(options, dialect, values)
	if isFinal := dialect.Format != "" && lead == 0; err != nil || isFinal {
		return parsed, err
	}
	isNew := dialect.Format == ""
	lead += parsed.Batch.RowCount
	if !isNew && len(parsed.Rejects) > 0 {
		// If the messages have no dialect of their own, they are bad in the stored one.
		if rival, err := s.parseInDialect(options, logformat.Dialect{}, values); err == nil && rival.parser.GetDialect() != dialect {
			lead -= rival.Batch.RowCount
			if lead <= 0 {
				parsed, lead, isNew = rival, max(1, -lead), true
			}
		}
	}
	if lead == 0 {
		return parsed, nil
	}
	next.Dialect, next.OptionsDigest, next.DialectLead = parsed.parser.GetDialect(), optionsDigest, lead
	if lead >= finalDialectLead {
		next.DialectLead = 0
	}
	if isNew {
		s.notifyOmissions(parsed.parser)
	}
	return parsed, nil
}
