package reference

import (
	"cmp"
	"context"
	"encoding/csv"
	"maps"
	"math/big"
	"math/rand/v2"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/tools/workload"
)

// naiveTable is the twin of the checker. It computes answers from CSV text and SQL conditions, by sorting.
type naiveTable struct {
	dataset *workload.Dataset
	// shards holds nil for a retracted record.
	shards [][][]string
}

func newNaiveTable(t *testing.T, preset string, customize func(*workload.Spec)) *naiveTable {
	spec, err := workload.NewSpec(preset, 2, 2500)
	require.NoError(t, err)
	customize(&spec)
	dataset, err := workload.NewDataset(spec)
	require.NoError(t, err)
	table := &naiveTable{dataset: dataset}
	for shard, rowCount := range dataset.ListRowCounts() {
		lines, err := csv.NewReader(strings.NewReader(string(dataset.AppendCSV(nil, shard, 0, rowCount)))).ReadAll()
		require.NoError(t, err)
		for _, retracted := range dataset.ListRetractedRows(shard) {
			clear(lines[retracted.StartRow:retracted.EndRow])
		}
		table.shards = append(table.shards, lines)
	}
	return table
}

func parseInteger(text string) int {
	number, _ := strconv.Atoi(text)
	return number
}

func parseTime(text string) int64 {
	parsed, _ := time.Parse(time.RFC3339Nano, text)
	return parsed.UnixMicro()
}

func compareNumbers(a, b string) int { // No generated number has a sign, except an integer key.
	if numberA, err := strconv.ParseInt(a, 10, 64); err == nil {
		if numberB, err := strconv.ParseInt(b, 10, 64); err == nil {
			return cmp.Compare(numberA, numberB)
		}
	}
	numberA, _ := strconv.ParseFloat(a, 64)
	numberB, _ := strconv.ParseFloat(b, 64)
	return cmp.Compare(numberA, numberB)
}

func (n *naiveTable) getOrder(column schema.ColumnID) func(a, b string) int {
	if columnType := n.dataset.GetColumn(column).Type; columnType == value.Text || columnType == value.Timestamp {
		return strings.Compare // Only the starts of buckets are compared, which have no fraction.
	}
	return compareNumbers
}

// compileCondition returns the test of a record by sql, which is a comparison or a disjunction of two.
func (n *naiveTable) compileCondition(sql string) func(record []string) bool {
	if left, right, isDisjunction := strings.Cut(sql, " OR "); isDisjunction {
		matchesLeft, matchesRight := n.compileCondition(left), n.compileCondition(right)
		return func(record []string) bool { return matchesLeft(record) || matchesRight(record) }
	}
	parts := strings.SplitN(strings.NewReplacer("'", "", "(", "", ")", "").Replace(sql), " ", 3)
	index := slices.IndexFunc(n.dataset.ListColumns(), func(column workload.Column) bool { return column.Name == parts[0] })
	isMatch := compileComparison(parts[1], parts[2])
	return func(record []string) bool { return isMatch(record[index]) }
}

func compileComparison(operator, operand string) func(text string) bool {
	switch operator {
	case "<":
		return func(text string) bool { return compareNumbers(text, operand) < 0 }
	case "%":
		divisor, remainder, _ := strings.Cut(operand, " = ")
		return func(text string) bool { return parseInteger(text)%parseInteger(divisor) == parseInteger(remainder) }
	case "LIKE":
		return regexp.MustCompile("^" + strings.ReplaceAll(regexp.QuoteMeta(operand), "%", ".*") + "$").MatchString
	case ">=":
		return func(text string) bool { return compareNumbers(text, operand) >= 0 }
	default:
		return func(text string) bool { return slices.Contains(strings.Split(operand, ", "), text) }
	}
}

func (n *naiveTable) computeAggregate(aggregate workload.Aggregate, records [][]string) string {
	if aggregate.Function == workload.Count {
		return strconv.Itoa(len(records))
	} else if len(records) == 0 {
		return Null
	}
	var values []string
	counts, sum := map[string]int{}, new(big.Int)
	for _, record := range records {
		text := record[aggregate.Column-1]
		values = append(values, text)
		if counts[text]++; aggregate.Function == workload.Sum {
			addend, _ := new(big.Int).SetString(text, 10)
			sum.Add(sum, addend)
		}
	}
	slices.SortFunc(values, n.getOrder(aggregate.Column))
	switch aggregate.Function {
	case workload.Sum:
		return sum.String()
	case workload.Mode:
		return slices.MaxFunc(values, func(a, b string) int { return counts[a] - counts[b] })
	case workload.Max:
		return values[len(values)-1]
	}
	return selectPercentile(values, aggregate.Permille)
}

func selectPercentile(sorted []string, permille int) string {
	rank := 1
	for rank*1000 < len(sorted)*permille {
		rank++
	}
	return sorted[rank-1]
}

func (n *naiveTable) groupRecords(query workload.Query, rowCounts []int) map[[2]string][][]string {
	records := slices.Concat(n.shards[0][:rowCounts[0]], n.shards[1][:rowCounts[1]])
	records = slices.DeleteFunc(records, func(record []string) bool { return record == nil })
	for _, condition := range query.Filter.Conditions {
		isMatch := n.compileCondition(condition.SQL)
		records = slices.DeleteFunc(records, func(record []string) bool { return !isMatch(record) })
	}
	groups := map[[2]string][][]string{}
	if len(query.GroupBy) == 0 {
		groups[[2]string{}] = nil
	}
	for _, record := range records {
		timestamp, group := parseTime(record[0]), [2]string{}
		for index, key := range query.GroupBy {
			if group[index] = record[key.Column-1]; key.BucketWidth > 0 {
				group[index] = workload.FormatTime((timestamp-key.BucketOffset)/key.BucketWidth*key.BucketWidth + key.BucketOffset)
			}
		}
		if timestamp >= query.Filter.StartTime && (query.Filter.EndTime == 0 || timestamp < query.Filter.EndTime) {
			groups[group] = append(groups[group], record)
		}
	}
	return groups
}

func (n *naiveTable) computeAnswer(query workload.Query, rowCounts []int) (answer Answer) {
	keyCount := len(query.GroupBy)
	for group, records := range n.groupRecords(query, rowCounts) {
		row := slices.Clone(group[:keyCount])
		for _, aggregate := range query.Aggregates {
			row = append(row, n.computeAggregate(aggregate, records))
		}
		answer = append(answer, row)
	}
	slices.SortFunc(answer, func(a, b []string) (order int) {
		for index, key := range query.GroupBy {
			if query.Limit > 0 && index == keyCount-1 {
				order = cmp.Or(order, compareNumbers(b[keyCount], a[keyCount]))
			}
			order = cmp.Or(order, n.getOrder(key.Column)(a[index], b[index]))
		}
		return order
	})
	if query.OuterPermille > 0 {
		return computeOuterPercentiles(query, answer)
	}
	ranks := map[string]int{}
	return slices.DeleteFunc(answer, func(row []string) bool {
		partition := strings.Join(row[:max(0, keyCount-1)], "")
		ranks[partition]++
		return query.Limit > 0 && ranks[partition] > query.Limit
	})
}

// computeOuterPercentiles takes the sums of the buckets that have records.
func computeOuterPercentiles(query workload.Query, sums Answer) (answer Answer) {
	selectFilled := func(rows Answer) string {
		totals := slices.Repeat([]string{"0"}, query.CountBuckets())
		for index, row := range rows {
			totals[index] = row[len(row)-1]
		}
		return selectPercentile(slices.SortedFunc(slices.Values(totals), compareNumbers), query.OuterPermille)
	}
	if len(query.GroupBy) == 1 {
		return Answer{{selectFilled(sums)}}
	}
	rowsByCustomer := map[string]Answer{}
	for _, row := range sums {
		rowsByCustomer[row[0]] = append(rowsByCustomer[row[0]], row)
	}
	for _, customer := range slices.Sorted(maps.Keys(rowsByCustomer)) {
		if percentile := selectFilled(rowsByCustomer[customer]); percentile != "0" {
			answer = append(answer, []string{customer, percentile})
		}
	}
	return answer
}

// listAlteredAnswers returns answers that differ from that of task, but are plausible.
func (n *naiveTable) listAlteredAnswers(task Task, random *rand.Rand) (altered []Answer) {
	altered = append(altered, n.computeAnswer(task.Query, []int{task.RowCounts[0] * 9 / 10, task.RowCounts[1]}))
	if count := len(task.Answer); count > 0 {
		row, changedCell := random.IntN(count), slices.Clone(task.Answer)
		changedCell[row] = slices.Clone(changedCell[row])
		changedCell[row][random.IntN(len(changedCell[row]))] += "1"
		altered = append(altered, changedCell, slices.Delete(slices.Clone(task.Answer), row, row+1), append(slices.Clone(task.Answer), task.Answer[row]))
	}
	query := task.Query
	if query.Limit > 0 && len(task.Answer) > 0 { // One row too many, and the runner-up in place of the last row.
		query.Limit++
		longer := n.computeAnswer(query, task.RowCounts)
		altered = append(altered, longer, slices.Delete(slices.Clone(longer), len(task.Answer)-1, len(task.Answer)))
	} else if first := query.Aggregates[0]; first.Function == workload.Mode && len(query.GroupBy) == 0 {
		runnersUp := workload.NewTopKQuery(first.Column, 2, workload.RecordCount)
		runnersUp.Filter = query.Filter
		for _, row := range n.computeAnswer(runnersUp, task.RowCounts) {
			altered = append(altered, Answer{row[:1]})
		}
	}
	return slices.DeleteFunc(altered, func(answer Answer) bool { return slices.EqualFunc(answer, task.Answer, slices.Equal) })
}

// requireExactJudgments requires that the naive answer of each query is accepted, and that every altered one is not.
func requireExactJudgments(t *testing.T, table *naiveTable, queries []workload.Query, count Counter) {
	random := rand.New(rand.NewPCG(1, 2))
	var tasks, alteredTasks []Task
	for _, query := range queries {
		rowCounts := []int{len(table.shards[0]), random.IntN(len(table.shards[1]))}
		task := Task{query, rowCounts, table.computeAnswer(query, rowCounts)}
		tasks = append(tasks, task)
		for _, answer := range table.listAlteredAnswers(task, random) {
			alteredTasks = append(alteredTasks, Task{query, rowCounts, answer})
		}
	}
	require.Greater(t, len(alteredTasks), 2*len(tasks))
	all := slices.Concat(tasks, alteredTasks)
	differences, err := CheckAnswers(t.Context(), table.dataset, all, count)
	require.NoError(t, err)
	for index, task := range all {
		require.Equal(t, index >= len(tasks), differences[index] != nil, "%s: %v", table.dataset.FormatSQL(task.Query), differences[index])
	}
}

// smallLimits make 5,000 records use running totals, and need several listing passes.
var smallLimits = limits{chunkRows: 50, minSharedSpanCount: 2, maxSlotCount: 1 << 16, denseBlockBits: 6}

func drawQueries(count int, draw func(*rand.Rand) workload.Query) (queries []workload.Query) {
	random := rand.New(rand.NewPCG(3, 4))
	for range count {
		queries = append(queries, draw(random))
	}
	return queries
}

func TestAnalystAnswersAreJudgedExactly(t *testing.T) {
	for index, distribution := range workload.ValueDistributions {
		t.Run(string(distribution), func(t *testing.T) {
			t.Parallel()
			table := newNaiveTable(t, "analyst", func(spec *workload.Spec) {
				spec.KeyCount, spec.Values = []int{2000, 500_000}[index/2], distribution
				spec.Exponent = []float64{0.9, 0, 0.5, 1.2}[index]
				spec.KeyType = []workload.KeyType{workload.URLKeys, workload.IntegerKeys}[index%2]
			})
			requireExactJudgments(t, table, drawQueries(40, table.dataset.DrawAnalystQuery), newLocalCounter(table.dataset, smallLimits))
		})
	}
}

func TestNamedQueriesAreJudgedExactly(t *testing.T) {
	t.Parallel()
	table := newNaiveTable(t, "wide", func(*workload.Spec) {})
	require.Len(t, table.dataset.ListWideQueries(), 46)
	var queries []workload.Query
	for _, named := range slices.Concat(table.dataset.ListWideQueries(), table.dataset.ListGroupedQueries(), table.dataset.ListHistoryQueries()) {
		queries = append(queries, named.Query)
	}
	requireExactJudgments(t, table, queries, newLocalCounter(table.dataset, smallLimits))
}

func TestMonthQueriesAreJudgedExactly(t *testing.T) {
	t.Parallel()
	table := newNaiveTable(t, "month", func(spec *workload.Spec) { spec.Days, spec.KeyCount = 3, 5000 })
	dataset, random := table.dataset, rand.New(rand.NewPCG(5, 6))
	queries := slices.Concat(drawQueries(80, dataset.DrawMonthQuery), drawQueries(10, dataset.DrawMonthProductionQuery),
		dataset.DrawDashboardPage(random, dataset.GetEndTime()), dataset.DrawDashboardPage(random, dataset.GetEndTime()))
	for _, named := range slices.Concat(dataset.ListBillQueries(), dataset.ListMonthCustomerQueries(), dataset.ListUnprunableQueries(), dataset.ListMonthClassQueries()) {
		queries = append(queries, named.Query)
	}
	require.Greater(t, len(table.computeAnswer(dataset.ListBillQueries()[0].Query, dataset.ListRowCounts())), 3, "customers with a bill")
	requireExactJudgments(t, table, queries, newLocalCounter(dataset, smallLimits))
}

func TestRankingsOfZeroSumsAreJudgedExactly(t *testing.T) {
	t.Parallel()
	table := newNaiveTable(t, "cdn", func(*workload.Spec) {})
	var queries []workload.Query
	for _, statuses := range [][]int64{{304}, {304, 503}} {
		for _, k := range []int{1, 10, 100} {
			query := workload.NewTopKQuery(workload.KeyColumn, k, workload.TotalBytes)
			query.Filter.Conditions = []workload.Condition{table.dataset.NewMembership(workload.StatusColumn, statuses...)}
			queries = append(queries, query)
		}
	}
	requireExactJudgments(t, table, queries, newLocalCounter(table.dataset, smallLimits))
}

func TestRunnerUpIsFoundWithDefaultLimits(t *testing.T) {
	t.Parallel()
	spec, err := workload.NewSpec("zipf", 1, 2_000_000)
	require.NoError(t, err)
	dataset, err := workload.NewDataset(spec)
	require.NoError(t, err)
	var records workload.Records
	dataset.FillRecords(&records, 0, 0, spec.RecordsPerShard)
	counts := map[int64]int{}
	for _, key := range records[workload.KeyColumn] {
		counts[key]++
	}
	var ranking Answer
	for key, count := range counts {
		if count > 50 {
			ranking = append(ranking, []string{strconv.FormatInt(key, 10), strconv.Itoa(count)})
		}
	}
	slices.SortFunc(ranking, func(a, b []string) int { return cmp.Or(compareNumbers(b[1], a[1]), compareNumbers(a[0], b[0])) })
	const k = 1000
	query, passCount := workload.NewTopKQuery(workload.KeyColumn, k, workload.RecordCount), 0
	differences, err := CheckAnswers(t.Context(), dataset, []Task{
		{query, dataset.ListRowCounts(), ranking[:k]},
		{query, dataset.ListRowCounts(), slices.Concat(ranking[:k-1], ranking[k:k+1])},
	}, func(ctx context.Context, pass *Pass) (*PassResult, error) {
		passCount++
		return NewLocalCounter(dataset, MinMemoryBytes)(ctx, pass)
	})
	require.NoError(t, err)
	require.NoError(t, differences[0])
	require.ErrorContains(t, differences[1], ranking[k-1][0]+" with a total of "+ranking[k-1][1]+" ranks before")
	require.Equal(t, 2, passCount)
}
