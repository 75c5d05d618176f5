package sql

import "testing"

func TestAverageOfIntervalsMayHaveALargerSum(t *testing.T) {
	assertRows(t, "SELECT avg(size * interval '10000 days'), avg(size * interval '-101 years'), avg(size * interval '1000000 hours') FROM t",
		"505000 days | -5100 years -6 mons | 50500000:00:00")
	// The sum of the microseconds exceeds a bigint.
	assertRows(t, "SELECT avg(interval '100000000 hours' + size * interval '1 day') FROM t", "50 days 100000012:00:00")
	assertRows(t, "SELECT DISTINCT avg(size * interval '10000 days') OVER () FROM t", "505000 days")
	assertRows(t, "SELECT avg(size * interval '1 day') FROM t WHERE size < 0", "NULL")
}
