package logformat

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
)

func TestDateOrderAppliesToEverySeparator(t *testing.T) {
	for _, text := range []string{"01.02.2024", "01/02/2024", "01-02-2024", "1.2.24", "1/2/24"} {
		for order, expected := range map[string]string{DayFirst: "2024-02-01", MonthFirst: "2024-01-02"} {
			date, err := parseWrittenDate(text, order)
			require.NoError(t, err, text)
			require.Equal(t, expected, date.Format(time.DateOnly), "%s as %s", text, order)
		}
	}
}

func TestAnotherCSVHeaderIsNoRecord(t *testing.T) {
	table := newTable(schema.Column{Name: "customer", Type: value.Text}, schema.Column{Name: "pop", Type: value.Text}, schema.Column{Name: "plan", Type: value.Text})
	const expected = "looks like another header"
	runParseCases(t, CSV, table, []parseCase{
		{name: "other columns", input: "customer,pop\nc,fra\nPlan,customer\ngold,c\n", expectedError: expected},
		{name: "fewer columns", options: "on_error=quarantine", input: "customer,pop,plan\nc,fra,gold\npop,plan\nfra,gold\n", expectedError: expected},
		{name: "other ignored fields", options: "ignore=*", input: "customer,pop,x\nc,fra,1\ny,customer,pop\n2,c,fra\n", expectedError: expected},
		{name: "padded title", options: "ignore=*", input: "Customer,,\nid,customer,note\n1,c,x\n", expectedError: expected},
		{name: "one value equals a name", input: "customer,pop\ncustomer,fra\npop,pop\n", expectedRows: "customer|fra|<NULL>\npop|pop|<NULL>"},
		{name: "CR and LF", options: "ignore=*", input: "customer,note\rc,x\rd,y\n", expectedError: "carriage return"},
	})
}

func TestCheckMappedFieldsFollowsTheWholePath(t *testing.T) {
	head := []byte(`{"object_id":"/a","request":{},"response":{"size":1}}` + "\n" + `{"object_id":"/b","resp`)
	for field, isPresent := range map[string]bool{"response.size": true, "Response.Size": true, "respons.size": false, "request.size": false} {
		_, err := NewParser(NDJSON, pairTable, parseQuery(t, "ignore=*&map=size="+field), head)
		require.Equal(t, isPresent, err == nil, field)
	}
}
