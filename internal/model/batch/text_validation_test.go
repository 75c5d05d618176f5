package batch

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
)

func TestTextsMustBeUTF8WithoutNUL(t *testing.T) {
	for _, test := range []struct {
		texts           []string
		expectedMessage string
	}{
		{[]string{"é", "", "日本"}, ""},
		{[]string{"a", "acme\xff"}, "record 2"},
		{[]string{"acme\x00eu"}, "record 1"},
		{[]string{"a", "\xc3", "\xa9"}, "record 2"}, // Together these bytes are valid.
	} {
		for _, columnType := range []value.Type{value.Text, value.Varchar} {
			table := &schema.Table{Columns: []schema.Column{{ID: 1, Name: "customer", Type: columnType}}}
			records := New(table)
			records.RowCount = len(test.texts)
			for _, text := range test.texts {
				records.Vectors[0].AppendText([]byte(text))
			}
			if err := records.Validate(table); test.expectedMessage == "" {
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, test.expectedMessage, "%q", test.texts)
			}
		}
	}
}
