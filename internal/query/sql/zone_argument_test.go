package sql

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/model/calendar"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/expression"
)

func TestFixedOffsetIsAZoneArgumentOnlyIfTheSessionHasIt(t *testing.T) {
	zone, err := calendar.LoadZone("GMT+02:00")
	require.NoError(t, err)
	for text, expected := range map[string]string{
		"SELECT extract(hour FROM min(ts) AT TIME ZONE 'GMT+02:00') FROM t":                               "1",
		"SELECT extract(hour FROM timestamp '2021-09-05' AT TIME ZONE 'gmt+02:00' AT TIME ZONE 'UTC')":    "2",
		"SELECT extract(hour FROM min(date_trunc('day', ts, 'GMT+02:00')) AT TIME ZONE 'UTC') FROM t":     "2",
		"SELECT extract(hour FROM make_timestamptz(2021, 9, 5, 0, 0, 0, 'GMT+02:00') AT TIME ZONE 'UTC')": "2",
	} {
		environment := newEnvironment()
		_, err := runText(text, environment)
		require.ErrorContains(t, err, "is ambiguous", text)
		environment.Zone = zone
		lines, err := runText(text, environment)
		require.NoError(t, err, text)
		require.Equal(t, []string{expected}, lines[1:], text)
	}
}

func TestOnlyAnExistingGeneratedColumnMayHaveAFixedOffset(t *testing.T) {
	column := schema.Column{Name: "local_time", Type: value.LocalTimestamp, GeneratedAs: "ts AT TIME ZONE 'GMT+02:00'"}
	_, err := BindGeneration(testTable, column)
	require.NoError(t, err)
	column.EvaluatorVersion = expression.EvaluatorVersion
	_, err = BindGeneration(testTable, column)
	require.ErrorContains(t, err, "is ambiguous")
}
