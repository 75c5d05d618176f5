package sql

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestNotationsOfACastAreOneKey(t *testing.T) {
	assertRows(t, "SELECT date(ts), ts::date FROM t GROUP BY ROLLUP (date(ts), CAST(ts AS date))", "2021-09-05 | 2021-09-05", "2021-09-05 | 2021-09-05", "NULL | NULL")
	assertRows(t, "SELECT date(ts), ts::date FROM t GROUP BY ROLLUP (1, 2)", "2021-09-05 | 2021-09-05", "2021-09-05 | NULL", "NULL | NULL")
}

func TestEqualKeysWithOtherSpellingsAreRefused(t *testing.T) {
	for _, text := range []string{
		"SELECT url, url::text FROM t GROUP BY ROLLUP (url, url::text)",
		"SELECT size + 1, size + 01 FROM t GROUP BY ROLLUP (size + 1, size + 01)",
		"SELECT lower(url::text), lower(url) FROM t GROUP BY ROLLUP (2, lower(url))",
		"SELECT size FROM t GROUP BY ROLLUP (CASE WHEN true THEN size END, size)",
		"SELECT length(url) + 1::bigint FROM t GROUP BY ROLLUP (length(url), length(url)::bigint + 1)",
		"SELECT url, url::text FROM t GROUP BY ROLLUP (2, 1) HAVING url::text IS NULL",
		"SELECT date '2026-01-01' FROM t GROUP BY ROLLUP (date '2026-1-1')",
	} {
		_, err := runText(text, newEnvironment())
		assert.ErrorContains(t, err, "spell both alike", text)
	}
}
