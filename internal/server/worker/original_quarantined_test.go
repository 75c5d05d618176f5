package worker

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/ingest/logformat"
)

func TestRemoveRecordsRemovesOnlyMatchingLines(t *testing.T) {
	const body = "a\r\n\"b\nc\"\nd\ne"
	for _, test := range []struct {
		rejects  []logformat.Reject
		expected []byte
	}{
		{[]logformat.Reject{{Line: 1, Record: "a"}}, []byte("\"b\nc\"\nd\ne")},
		{[]logformat.Reject{{Line: 2, Record: "\"b\nc\""}, {Line: 5, Record: "e"}}, []byte("a\r\nd\n")},
		{[]logformat.Reject{{Line: 4, Record: "e"}}, nil},
		{[]logformat.Reject{{Line: 6, Record: "e"}}, nil},
		{[]logformat.Reject{{Record: "a"}}, nil},
	} {
		require.Equal(t, test.expected, removeRecords([]byte(body), test.rejects), "%+v", test.rejects)
	}
}
