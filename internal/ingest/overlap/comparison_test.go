package overlap

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/model/batch"
)

func TestFileConflictsExactlyByTheRules(t *testing.T) {
	t.Parallel()
	_, cluster := startCluster(t)
	log, otherMachine := generateRequests(1, 20, 15), generateRequests(2, 20, 15)
	reversed := slices.Clone(log)
	slices.Reverse(reversed)
	withIDs := editRequests(log, func(r *request) { r.requestID = r.address })
	// An earlier release stored the host as it was logged, and NULL for a size of "-".
	oldValues := editRequests(log, func(r *request) {
		if r.host = "Example.COM:443"; r.size == "0" {
			r.size = ""
		}
	})
	hugeSizes := editRequests(log, func(r *request) { r.size = "-9000000000000000001" })
	misparsed := slices.Clone(log)
	misparsed[100].objectID += "?v=1?v=1"
	untimed := slices.Concat(otherMachine, []request{{second: -1, objectID: "/untimed"}})
	setCustomer := func(customer string) func(*Input) {
		return func(input *Input) { input.Load.Constants = DigestConstants(map[string]string{"customer": customer}) }
	}
	setReread := func(scan func(*Input) Scan) func(*Input) {
		return func(input *Input) {
			input.Reread = func(context.Context, client.Load) (Scan, error) { return scan(input), nil }
		}
	}
	manual := []testFile{{id: "a", requests: log}}
	followed := []testFile{{id: "a", requests: log, kind: followedLoad}}
	unreadable := []testFile{{id: "a", requests: log, kind: followedLoad, isUnreadable: true}}
	rotated := []testFile{{id: "a", log: "site", requests: log[:150]}, {id: "b", log: "site", requests: log[150:]}}
	tests := []struct {
		name, columns string
		stored        []testFile
		file          testFile
		expected      map[string]Cause
	}{
		{name: "another machine", stored: manual, file: testFile{requests: otherMachine}},
		{name: "one copied line", stored: manual, file: testFile{requests: append(otherMachine[:299:299], log[7])}, expected: map[string]Cause{"a": EqualLine}},
		{name: "a sorted copy", stored: manual, file: testFile{requests: reversed}, expected: map[string]Cause{"a": EqualLine}},
		{name: "a followed copy", stored: manual, file: testFile{requests: log[50:], kind: followedLoad}, expected: map[string]Cause{"a": EqualLine}},
		{name: "a copy as new", stored: manual, file: testFile{requests: log, adjust: func(input *Input) { input.IsAsNew = true }}},
		{name: "a copy from another source", stored: manual, file: testFile{requests: log, adjust: func(input *Input) { input.Load.Source = "other" }}},
		{
			name:   "a concatenation names only its parts",
			stored: append(rotated[:2:2], testFile{id: "c", requests: otherMachine}), file: testFile{requests: log},
			expected: map[string]Cause{"a": EqualLine, "b": EqualLine},
		},

		{name: "the same log at the same time", stored: manual, file: testFile{log: "a", requests: otherMachine[299:]}, expected: map[string]Cause{"a": TimeOverlap}},
		{name: "the same log one second later", stored: rotated[:1], file: testFile{log: "site", requests: otherMachine[150:]}},
		{name: "a proven rotation", stored: manual, file: testFile{log: "a", requests: otherMachine[299:], adjust: func(input *Input) {
			input.IsDistinct = func(context.Context, client.Load, client.TimeRange) (bool, error) { return true, nil }
		}}},

		{name: "a masked copy", stored: manual, file: testFile{requests: maskRequests(reversed)}, expected: map[string]Cause{"a": EqualRows}},
		{name: "a shorter masked copy", stored: manual, file: testFile{requests: maskRequests(log[40:200])}, expected: map[string]Cause{"a": EqualRows}},
		{name: "a longer masked copy", stored: []testFile{{id: "a", requests: log[40:200]}}, file: testFile{requests: maskRequests(log)}, expected: map[string]Cause{"a": EqualRows}},
		{name: "a masked copy of one second", stored: []testFile{{id: "a", requests: log[:9]}}, file: testFile{requests: maskRequests(log[:9])}, expected: map[string]Cause{"a": EqualRows}},
		{name: "a masked copy of two seconds", stored: []testFile{{id: "a", requests: log[:20]}}, file: testFile{requests: maskRequests(log[:20])}, expected: map[string]Cause{"a": EqualRows}},
		{name: "a masked copy across a rotation", stored: rotated, file: testFile{requests: maskRequests(log[125:175])}, expected: map[string]Cause{"a": EqualRows, "b": EqualRows}},
		{
			name: "a masked copy without one column", stored: manual, expected: map[string]Cause{"a": EqualRows},
			file: testFile{requests: editRequests(maskRequests(log), func(r *request) { r.host = "" })},
		},
		{
			name: "a masked copy whose start is stored", stored: []testFile{{id: "new", requests: maskRequests(log[:20])}, {id: "a", requests: log, adjust: func(input *Input) { input.IsAsNew = true }}},
			file: testFile{requests: maskRequests(log), storedCount: 20}, expected: map[string]Cause{"a": EqualRows},
		},
		{
			name: "a masked copy without sizes of a load with huge ones", expected: map[string]Cause{"a": EqualRows},
			stored: []testFile{{id: "a", requests: hugeSizes}}, file: testFile{requests: editRequests(maskRequests(log), func(r *request) { r.size = "" })},
		},
		{name: "a masked copy whose sum overflows", stored: []testFile{{id: "a", requests: hugeSizes}}, file: testFile{requests: maskRequests(hugeSizes)}, expected: map[string]Cause{"a": EqualRows}},
		{
			name: "a masked copy with sizes of a load without", expected: map[string]Cause{"a": EqualRows},
			stored: []testFile{{id: "a", requests: editRequests(log, func(r *request) { r.size = "" })}}, file: testFile{requests: maskRequests(log)},
		},
		{name: "the same rows but one", stored: manual, file: testFile{requests: maskRequests(misparsed)}},
		{
			name:   "the same rows with other repeats",
			stored: []testFile{{id: "a", requests: []request{{objectID: "/a"}, {objectID: "/a"}, {objectID: "/b"}}}},
			file:   testFile{requests: maskRequests([]request{{objectID: "/a"}, {objectID: "/b"}, {objectID: "/b"}})},
		},

		{
			name: "an equal request ID in an edited line", stored: []testFile{{id: "a", requests: withIDs}}, expected: map[string]Cause{"a": EqualLine},
			file: testFile{requests: editRequests(withIDs[5:6], func(r *request) { r.address, r.size = "masked", "1" })},
		},
		{name: "equal lines with other request IDs", stored: []testFile{{id: "a", requests: withIDs}}, file: testFile{requests: editRequests(withIDs, func(r *request) { r.requestID += "x" })}},
		{name: "a copy without the request IDs", stored: []testFile{{id: "a", requests: withIDs}}, file: testFile{requests: log}, expected: map[string]Cause{"a": EqualRows}},

		{name: "two followed logs", stored: unreadable, file: testFile{requests: log, kind: followedLoad}},
		{name: "another machine beside a followed log", stored: followed, file: testFile{requests: otherMachine}},
		{name: "an extract of a followed log", stored: followed, file: testFile{requests: log[70:71]}, expected: map[string]Cause{"a": EqualLine}},
		{name: "a masked copy of a followed log", stored: followed, file: testFile{requests: maskRequests(log)}, expected: map[string]Cause{"a": EqualRows}},
		{name: "one equal row of an unreadable log", stored: unreadable, file: testFile{requests: maskRequests(log[70:71])}, expected: map[string]Cause{"a": EqualRow}},
		{name: "no equal row of an unreadable log", stored: unreadable, file: testFile{requests: editRequests(log, func(r *request) { r.size += "1" })}},
		{name: "a log whose reread fails", stored: followed, expected: map[string]Cause{"a": EqualRow}, file: testFile{requests: otherMachine, adjust: setReread(func(*Input) Scan {
			return func(context.Context, func(*batch.Batch) error) error { return errors.New("the file has changed") }
		})}},
		{name: "a log whose reread lacks records", stored: followed, expected: map[string]Cause{"a": EqualRow}, file: testFile{requests: otherMachine, adjust: setReread(func(*Input) Scan {
			return func(context.Context, func(*batch.Batch) error) error { return nil }
		})}},
		{
			name:   "only the unhashed rows of an unreadable load count",
			stored: []testFile{{id: "a", requests: log[:150]}, {id: "a", requests: log, storedCount: 150, kind: followedLoad, isUnreadable: true}},
			file:   testFile{requests: otherMachine[:150], adjust: func(input *Input) { input.Reread = nil }},
		},

		{name: "an earlier load of the same log", stored: []testFile{{id: "a", requests: log, kind: earlierLoad}}, file: testFile{log: "a", requests: otherMachine}, expected: map[string]Cause{"a": TimeOverlap}},
		{name: "an earlier load with other values", stored: []testFile{{id: "a", requests: oldValues[:1], kind: earlierLoad, isUnreadable: true}}, file: testFile{requests: log}, expected: map[string]Cause{"a": EqualRow}},
		{name: "a masked copy of an earlier load", stored: []testFile{{id: "a", requests: oldValues, kind: earlierLoad}}, file: testFile{requests: maskRequests(log)}, expected: map[string]Cause{"a": EqualRows}},

		{name: "other constants", stored: []testFile{{id: "a", requests: log, adjust: setCustomer("x")}}, file: testFile{requests: log, adjust: setCustomer("y")}},
		{name: "equal constants", stored: []testFile{{id: "a", requests: log, adjust: setCustomer("x")}}, file: testFile{requests: log, adjust: setCustomer("x")}, expected: map[string]Cause{"a": EqualLine}},

		{name: "a record without a time", stored: []testFile{{id: "a", requests: untimed}}, file: testFile{requests: append(log[:1:1], untimed[300])}, expected: map[string]Cause{"a": EqualLine}},
		{name: "no time column, the same log", columns: "object_id text", stored: manual, file: testFile{log: "a", requests: otherMachine}},
		{name: "no time column, an extract", columns: "object_id text", stored: manual, file: testFile{requests: log[9:10]}, expected: map[string]Cause{"a": EqualLine}},
		{name: "no time column, a masked copy", columns: "object_id text", stored: manual, file: testFile{requests: maskRequests(log)}, expected: map[string]Cause{"a": EqualRows}},
	}
	for _, test := range tests {
		t.Run(test.name, func(t *testing.T) {
			table := createTable(t, cluster, cmp.Or(test.columns, testColumns))
			for _, file := range test.stored {
				require.Nil(t, table.storeFile(file))
			}
			expectedCount := table.countRecords()
			if test.file.id = "new"; test.expected == nil {
				expectedCount += len(test.file.requests) - test.file.storedCount
			}
			require.Equal(t, test.expected, table.storeFile(test.file))
			require.Equal(t, expectedCount, table.countRecords())
		})
	}

	t.Run("a masked copy of a file that an earlier release misparsed", func(t *testing.T) {
		table := createTable(t, cluster, testColumns)
		table.storeFile(testFile{id: "a", requests: misparsed, kind: earlierLoad})
		table.readableFiles["a"] = log
		require.Equal(t, map[string]Cause{"a": EqualRows}, table.storeFile(testFile{id: "new", requests: maskRequests(log)}))
	})

	t.Run("ContainsRows counts repeats", func(t *testing.T) {
		table := createTable(t, cluster, testColumns)
		table.storeFile(testFile{id: "a", requests: oldValues, kind: earlierLoad})
		for name, requests := range map[string][]request{"true": log[30:250], "false": slices.Concat(log, log[:1])} {
			isContained, err := ContainsRows(t.Context(), cluster, table.schema, table.getLoad("a"), table.newScan(requests, false))
			require.NoError(t, err)
			require.Equal(t, name, fmt.Sprint(isContained))
		}
	})

	t.Run("a scan without hashes is an error", func(t *testing.T) {
		table := createTable(t, cluster, testColumns)
		table.storeFile(manual[0])
		input := table.newInput(testFile{id: "new", requests: log})
		input.Scan = table.newScan(log, false)
		require.ErrorContains(t, new(Guard).Begin(t.Context(), input), "has 0 line hashes")
	})
}
