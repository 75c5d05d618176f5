package sql

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// pgJDBC sends a java.sql.Time and a java.sql.Timestamp without a type, and with the offset of its own zone.
func TestUndeclaredTimeParameters(t *testing.T) {
	for _, test := range []struct{ text, parameter, expected string }{
		{"SELECT $1::time", "10:00:00-05", "10:00:00"},
		{"SELECT $1::time", "10:00:00.5+05:30", "10:00:00.5"},
		{"SELECT date($1)", "2024-01-01 23:00:00-05", "2024-01-02"},
		{"SELECT date('2024-01-01 23:00:00-05')", "", "2024-01-01"},
		{"SELECT $1::time", "10:00:00-16", ""},
	} {
		t.Run(test.text, func(t *testing.T) {
			environment := newEnvironment()
			environment.Parameters = []Parameter{{Text: test.parameter}}
			lines, err := runText(test.text, environment)
			if test.expected == "" {
				require.ErrorContains(t, err, "out of range")
				return
			}
			require.NoError(t, err)
			require.Equal(t, test.expected, lines[1])
		})
	}
}
