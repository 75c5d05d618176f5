package postgres

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/shardstat/shardstat/internal/base/errcode"
)

// valueErrorPattern matches the errors that a value causes, as opposed to the text of a query.
var valueErrorPattern = regexp.MustCompile(`SQLSTATE 22|cannot convert`)

// restrictTable returns text as a query on only the records that match condition.
func restrictTable(text, condition string) string {
	return fmt.Sprintf("WITH requests AS MATERIALIZED (SELECT * FROM public.requests WHERE %s) SELECT * FROM (%s) restricted",
		condition, strings.ReplaceAll(text, "public.requests", "requests"))
}

// listFailingRecords returns the ids in [first, last] of the records on each of which alone PostgreSQL fails.
func (c *comparison) listFailingRecords(t *testing.T, text string, first, last int) []string {
	if _, err := c.runOnPostgres(t, restrictTable(text, fmt.Sprintf("id BETWEEN %d AND %d", first, last))); err == nil {
		return nil
	} else if first == last {
		return []string{strconv.Itoa(first)}
	}
	middle := (first + last) / 2
	return slices.Concat(c.listFailingRecords(t, text, first, middle), c.listFailingRecords(t, text, middle+1, last))
}

// compareAfterValueError checks a query on which PostgreSQL has failed because of a value. Each system must fail for a value too,
// unless its result does not need the failing expression. Then it must give PostgreSQL's answer for the other records.
func (c *comparison) compareAfterValueError(t *testing.T, text, description string) bool {
	inMemory, memoryErr := c.reference.runAsText(t.Context(), c.zone, omitTieBreaks(text))
	inCluster, clusterErr := runAsText(t, c.shardstat, omitTieBreaks(text))
	switch {
	case memoryErr != nil && !assert.Equal(t, errcode.InvalidInput, errcode.Get(memoryErr), "in memory, %s\n%v", description, memoryErr),
		clusterErr != nil && !assert.Regexp(t, valueErrorPattern, clusterErr.Error(), "cluster, %s", description):
		return false
	case memoryErr != nil && clusterErr != nil:
		return true
	case memoryErr == nil && clusterErr == nil && !assertSameLines(t, inMemory, inCluster, "cluster, "+description):
		return false
	}
	failingIDs := c.listFailingRecords(t, text, 1, len(c.reference.records))
	restricted := restrictTable(text, "NOT id = ANY ('{"+strings.Join(failingIDs, ",")+"}')")
	expected, err := c.runOnPostgres(t, restricted)
	if description = fmt.Sprintf("without %d failing records, %s", len(failingIDs), description); clusterErr != nil {
		inCluster = inMemory
	}
	return assert.NoError(t, err, description) && assertSameLines(t, expected, inCluster, description)
}
