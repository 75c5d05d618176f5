package sql

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/wire"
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
	column := schema.Column{Name: "local_time", Type: value.LocalTimestamp, GeneratedAs: "ts AT TIME ZONE 'GMT+02:00'", AcceptsFixedOffsets: true}
	_, err := BindGeneration(t.Context(), testTable, column)
	require.NoError(t, err)
	column.AcceptsFixedOffsets = false
	_, err = BindGeneration(t.Context(), testTable, column)
	require.ErrorContains(t, err, "is ambiguous")
}

// checkFixedOffsetNeedsASession runs text, which reads a time in the zone GMT+02:00 and returns true.
func checkFixedOffsetNeedsASession(t *testing.T, text string) {
	for _, zoneName := range []string{"UTC", "GMT-02:00", "GMT+02:00"} {
		zone, err := calendar.LoadZone(zoneName)
		require.NoError(t, err)
		environment := newEnvironment()
		environment.Zone = zone
		if lines, err := runText(text, environment); zoneName == "GMT+02:00" {
			require.NoError(t, err, text)
			require.Equal(t, []string{"t"}, lines[1:], text)
		} else {
			require.ErrorContains(t, err, "is ambiguous", text)
		}
	}
}

func TestFixedOffsetInAColumnIsRefusedAsAZone(t *testing.T) {
	for _, instant := range []string{
		"timestamp '2021-09-05' AT TIME ZONE name", "date_trunc('day', timestamptz '2021-09-05 12:00Z', name)", "make_timestamptz(2021, 9, 5, 0, 0, 0, name)",
		"('2021-09-05 00:00 ' || name)::timestamptz", "(string_to_array('2021-09-05 00:00 ' || name, ',')::timestamptz[])[1]",
	} {
		checkFixedOffsetNeedsASession(t, "SELECT every("+instant+" = '2021-09-05 02:00Z') FROM (SELECT 'GMT+02:00' || left(url, 0) AS name FROM t) zones")
	}
	checkFixedOffsetNeedsASession(t,
		"SELECT min(timestamptz '2021-09-05 12:00Z' AT TIME ZONE name) = '2021-09-05 10:00' FROM (VALUES ('GMT+02:00'), ('UTC')) zones (name)")
}

func TestFixedOffsetInATimeLiteralIsRefused(t *testing.T) {
	for _, instant := range []string{
		"timestamptz '2021-09-05 12:00 GMT+02:00'", "'2021-09-05 12:00 gmt+02:00'::text::timestamptz",
		"('{2021-09-05 12:00 GMT+02:00}'::timestamptz[])[1]", "make_timestamptz(2021, 9, 5, 12, 0, 0, ' GMT+02:00')",
	} {
		checkFixedOffsetNeedsASession(t, "SELECT "+instant+" = '2021-09-05 14:00Z'")
	}
	assertRows(t, "SELECT timestamp '2021-09-05 12:00 GMT+02:00', date '2021-09-05 12:00 GMT+02:00'", "2021-09-05 12:00:00 | 2021-09-05")
}

func TestOnlyAnExistingGeneratedColumnMayReadAFixedOffset(t *testing.T) {
	for _, instant := range []string{
		"timestamp '2021-09-05' AT TIME ZONE url", "date_trunc('day', timestamptz '2021-09-05 12:00Z', url)",
		"make_timestamptz(2021, 9, 5, 0, 0, 0, url)", "timestamptz '2021-09-05 00:00 GMT+02:00'",
	} {
		column := schema.Column{Name: "is_equal", Type: value.Boolean, GeneratedAs: instant + " = '2021-09-05 02:00Z'", AcceptsFixedOffsets: true}
		evaluateColumn := func() (value.Value, error) {
			generation, err := BindGeneration(t.Context(), testTable, column)
			if err != nil {
				return value.Value{}, err
			}
			var received *expression.Node
			require.NoError(t, wire.Unmarshal(wire.Marshal(generation), &received))
			return expression.EvaluateConstant(received.ReplaceInputs(func(*expression.Node) *expression.Node { return expression.NewText("GMT+02:00") }))
		}
		result, err := evaluateColumn()
		require.NoError(t, err, instant)
		require.Equal(t, expression.NewBoolean(true).Constant, result, instant)
		column.AcceptsFixedOffsets = false
		_, err = evaluateColumn()
		require.ErrorContains(t, err, "is ambiguous", instant)
	}
}

func TestZeroOffsetIsNotAmbiguous(t *testing.T) {
	for _, name := range []string{"GMT+00:00", "gmt-00:00"} {
		_, err := calendar.LoadIANAZone(name)
		require.NoError(t, err)
		assertRows(t, "SELECT timestamptz '2021-09-05 12:00 "+name+"' AT TIME ZONE '"+name+"'", "2021-09-05 12:00:00")
		assertRows(t, "SELECT every(ts AT TIME ZONE ('"+name+"' || left(url, 0)) = ts AT TIME ZONE 'UTC') FROM t", "t")
	}
	for _, name := range []string{"GMT+00:30", "GMT-10:00"} {
		_, err := calendar.LoadIANAZone(name)
		require.ErrorContains(t, err, "is ambiguous")
	}
}
