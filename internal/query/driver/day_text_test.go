package driver

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

// assertTextFunctions requires a cluster of forEachCompleteCluster.
func (c *dayCluster) assertTextFunctions(t *testing.T) {
	// The first conditions are patterns. The results of the others on the dictionary form few runs, or many.
	for _, condition := range []string{
		"lower(url) LIKE '%1.mp4'", `url !~ '(1\.jpg|2\.mp4)$'`, "split_part(url, '.', -1) = 'jpg'", "split_part(url, '/', 3) NOT IN ('img', 'api')", "url ~ '/[0-9]+[a-f]'",
		"split_part(url, '/', 3) < 'j'", "md5(url) < '8'", "coalesce(right(url, 5), '1.jpg') = '1.jpg'",
	} {
		usage := c.assertQuery(t, "SELECT count(*), sum(size) FROM t WHERE "+condition, "")
		assert.NotEmpty(t, usage.projectionNames, condition)
	}
	for _, key := range []string{"split_part(url, '/', 2)", "split_part(url, '/', 3)", "left(url, 1)", "substr(url, 2, 4)"} {
		c.assertQuery(t, "SELECT "+key+", count(*), sum(size) FROM t GROUP BY 1 ORDER BY 1", "")
	}
}
