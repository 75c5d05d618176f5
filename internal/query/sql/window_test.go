package sql

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestWindowArgumentIsEvaluatedOnlyForTheReturnedRow(t *testing.T) {
	const source = " FROM t WHERE size <= 3 ORDER BY size"
	for call, expectedRows := range map[string]string{
		"first_value(100 / (size - 1)) OVER (ORDER BY size DESC)":           "50 50 50",
		"last_value(100 / (size - 1)) OVER ()":                              "50 50 50",
		"nth_value(100 / (size - 1), 2) OVER (ORDER BY size)":               "NULL 100 100",
		"lead(100 / (size - 1)) OVER (ORDER BY size)":                       "100 50 NULL",
		"lag(100 / (size - 1)) OVER (ORDER BY size DESC)":                   "100 50 NULL",
		"lead(size, 1, 100 / (size - 1)) OVER (ORDER BY size)":              "2 3 50",
		"lead(100 / (size - 1)) OVER (PARTITION BY size % 2 ORDER BY size)": "50 NULL NULL",
	} {
		assertRows(t, "SELECT "+call+source, strings.Fields(expectedRows)...)
	}
	for _, call := range []string{"first_value(100 / (size - 1))", "lag(100 / (size - 1))", "lag(size, 1, 100 / (size - 1))", "lead(size, 1 / (size - 1)::int)"} {
		_, err := runText("SELECT "+call+" OVER (ORDER BY size)"+source, newEnvironment())
		assert.ErrorContains(t, err, "division by zero", call)
	}
}

func TestTilesStartAtTheFirstArgumentThatIsNotNull(t *testing.T) {
	assertRows(t, "SELECT ntile(nullif(size, 1)::int) OVER (ORDER BY size) FROM t WHERE size <= 5", "NULL", "1", "1", "1", "2")
}
