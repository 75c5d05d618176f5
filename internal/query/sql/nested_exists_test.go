package sql

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestExistsOverValuesInsideAnExistsOverValues(t *testing.T) {
	const prefix = "SELECT count(*), sum(size) FROM t WHERE "
	const outer = "EXISTS (SELECT 1 FROM (VALUES ('/a', 'gold'), ('/b', 'free')) a (url, plan) WHERE a.url = t.url AND "
	for innerCondition, equivalent := range map[string]string{
		"EXISTS (SELECT 1 FROM (VALUES ('gold')) p (plan) WHERE p.plan = a.plan)":                                            "url = '/a'",
		"NOT EXISTS (SELECT 1 FROM (VALUES ('gold'), (NULL)) p (plan) WHERE p.plan = a.plan)":                                "url = '/b'",
		"EXISTS (SELECT 1 FROM generate_series(1, 20) n WHERE n = t.size AND a.plan = 'gold')":                               "url = '/a' AND size BETWEEN 1 AND 20",
		"EXISTS (SELECT 1 FROM (VALUES (4)) p (n) WHERE n = length(plan) AND EXISTS (SELECT 1 WHERE a.url = '/b' OR n = 0))": "url = '/b'",
	} {
		expected, err := runText(prefix+equivalent, newEnvironment())
		require.NoError(t, err)
		actual, err := runText(prefix+outer+innerCondition+")", newEnvironment())
		require.NoError(t, err, innerCondition)
		require.Equal(t, expected, actual, innerCondition)
	}
}
