package driver

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/calendar"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/dayscan"
	"github.com/shardstat/shardstat/internal/storage/dayfile"
	"github.com/shardstat/shardstat/internal/storage/dayfile/dayfiletest"
	"github.com/shardstat/shardstat/internal/storage/segment/segmenttest"
	"github.com/shardstat/shardstat/internal/tools/shorttest"
)

// dayQueryGenerator draws queries for a dayCluster.
type dayQueryGenerator struct{ queryGenerator }

// drawTime returns the start of a time slot, a microsecond beside one, or any time.
func (g dayQueryGenerator) drawTime() string {
	drawn := g.Int64N(5*extentDuration) - extentDuration
	if width := []int64{1, 5 * calendar.Minute, calendar.Hour, calendar.Hour}[g.IntN(4)]; width > 1 {
		drawn += []int64{0, 0, 0, -1, 1}[g.IntN(5)] - drawn%width
	}
	return time.UnixMicro(drawn).UTC().Format("'2006-01-02 15:04:05.000000'")
}

func (g dayQueryGenerator) drawWindow() string {
	bounds := []string{g.drawTime(), g.drawTime()}
	slices.Sort(bounds)
	return g.choose("ts >= "+bounds[0]+" AND ts < "+bounds[1], "ts BETWEEN "+bounds[0]+" AND "+bounds[1], "ts > "+bounds[0], "ts < "+bounds[1])
}

// derivedConditions has conditions on expressions of one column.
var derivedConditions = map[string][]string{
	"ts":       {"extract(hour FROM ts) % 3 = 1", "extract(minute FROM ts AT TIME ZONE 'Asia/Kolkata') < 30"},
	"customer": {"upper(customer) = 'C1'", "coalesce(customer, 'none') LIKE 'n%'", "length(customer) > 2"},
	"url":      {"split_part(url, '/', 3) <> 'api'", "right(url, 3) = 'mp4'"},
	"extreme":  {"extreme / 100 = 2", "nullif(extreme, 200) IS NULL"},
}

// drawCondition returns a condition on one column. Those on url include patterns that select whole zones, and others that divide them.
func (g dayQueryGenerator) drawCondition(column string) string {
	customer, directory := fmt.Sprint("c", g.IntN(13)), g.choose(dayDirectories...)
	if g.IntN(12) == 0 {
		return column + g.choose(" IS NULL", " IS NOT NULL")
	}
	if expressions := derivedConditions[column]; len(expressions) > 0 && g.IntN(6) == 0 {
		return g.choose(expressions...)
	}
	switch column {
	case "ts":
		return g.drawWindow()
	case "customer":
		return "customer " + g.choose("= '"+customer+"'", "= '"+customer+"'", "IN ('c1', '"+customer+"')", "<> '"+customer+"'", "< 'c3'", "LIKE '%1%'")
	case "url":
		return "url " + g.choose("LIKE '/"+customer+"/%'", "LIKE '/"+customer+"/"+directory+"/%'", "LIKE '%/"+directory+"/%'", "NOT LIKE '%/"+directory+"/%'",
			"LIKE '%.mp4'", "NOT LIKE '%1_.jpg'", ">= '/c4/img/8'", "IN ('/c1/api/1.jpg', '/common/img/3.mp4', '/absent')")
	case "extreme":
		return "extreme " + g.choose("= 200", "= 404", "= 304", "< 300", "IN (206, 404)", "<> 200", "= 500")
	case "size":
		return "size " + g.choose(">= ", "> ", "< ", "<> ") + g.choose("0", "1024", "1023", fmt.Sprint(g.IntN(60000)))
	case "object":
		return "object " + g.choose("= 1000000000", "> 5000000000")
	}
	return "latency " + g.choose("> 0", "<= -64", "BETWEEN 10.5 AND 100")
}

// drawFilter returns an empty text or a WHERE clause with a window and conditions on some of columns.
func (g dayQueryGenerator) drawFilter(columns ...string) string {
	var conjuncts []string
	if g.IntN(3) > 0 {
		conjuncts = append(conjuncts, g.drawWindow())
	}
	for range g.IntN(3) {
		condition := g.drawCondition(g.choose(columns...))
		if g.IntN(5) == 0 {
			condition = "(" + condition + " OR " + g.drawCondition(g.choose(append(columns, "ts")...)) + ")"
		}
		conjuncts = append(conjuncts, condition)
	}
	if len(conjuncts) == 0 {
		return ""
	}
	return " WHERE " + strings.Join(conjuncts, " AND ")
}

// dayQuery is a query, and what is known of its plan if the columns have their typical roles.
type dayQuery struct {
	text string
	// isCovered states that a day file with the batches of the snapshot answers it.
	isCovered bool
}

func (g dayQueryGenerator) drawRanking() dayQuery {
	key, filter, isCovered := g.choose("url", "url", "url", "object", "customer", "extreme"), "", false
	switch {
	case g.IntN(5) == 0:
		key, filter = g.choose(key, key, "size", "latency"), g.drawFilter("customer", "url", "extreme", "size", "object", "latency")
	case g.IntN(6) == 0:
		key = g.choose("nullif(customer, 'c1')", "coalesce(customer, 'c2')", "length(customer)", "extreme / 100", "extract(hour FROM ts)", "extreme > 300", "substr(url, 1, 3)")
		filter, isCovered = g.drawFilter("customer", "extreme"), strings.Contains(key, "customer")
	case key == "object": // Its cells have the zone of the URL, and not the URL.
		filter, isCovered = g.drawFilter("customer", "extreme", "size", "object"), true
	default:
		filter, isCovered = g.drawFilter("customer", "url", "extreme", "size"), true
	}
	if g.IntN(4) == 0 {
		return dayQuery{"SELECT mode() WITHIN GROUP (ORDER BY " + key + g.choose("", " DESC") + ") FROM t" + filter, isCovered}
	}
	total := g.choose("count(*)", "sum(size)")
	return dayQuery{
		"SELECT " + key + ", " + total + " FROM t" + filter + " GROUP BY 1 ORDER BY 2 DESC" + g.choose("", " NULLS LAST") + " LIMIT " + g.choose("1", "3", "20", "100", "1000"),
		isCovered,
	}
}

// drawLeaders returns a ranking within each group, or one that keeps ties or has only a threshold.
func (g dayQueryGenerator) drawLeaders() dayQuery {
	// Several codes share a group of a derived column, as customers share an account, and NULL may join them.
	derived := g.choose("length(customer)", "nullif(customer, 'c1')", "coalesce(customer, 'c4')", "extreme / 200")
	group, key := g.choose("customer", "customer", "customer", "extreme", derived, derived), g.choose("url", "url", "url", "object")
	from, total := " FROM t"+g.drawFilter("customer", "extreme", "size", key), g.choose("count(*)", "sum(size)")
	order := total + " DESC" + g.choose("", " NULLS LAST")
	// Keys whose sum is NULL may be in any tier.
	isCovered := order != "sum(size) DESC"
	switch g.IntN(6) {
	case 0:
		return dayQuery{"SELECT " + group + ", mode() WITHIN GROUP (ORDER BY " + key + g.choose("", " DESC") + ")" + from + " GROUP BY 1 ORDER BY 1", false}
	case 1:
		return dayQuery{"SELECT " + key + ", " + total + from + " GROUP BY 1 HAVING " + total + " > " + g.choose("-1", "2", "30", "100000") + " ORDER BY 1", false}
	case 2:
		group, key, isCovered = g.choose("object", "size", "customer"), g.choose("extreme", "url", "latency"), false
	}
	window := g.choose("row_number()", "rank()") + " OVER (PARTITION BY " + group + " ORDER BY " + order + ") AS r"
	inner := "SELECT " + group + " AS g, " + key + " AS k, " + total + " AS n, " + window + from + " GROUP BY 1, 2"
	return dayQuery{"SELECT * FROM (" + inner + ") s WHERE r <= " + g.choose("1", "3", "20") + " ORDER BY 1, 2", isCovered}
}

// measurePercentilePattern finds a percentile that the keyed exchange computes by grouping by a measure, which is left to the segments.
var measurePercentilePattern = regexp.MustCompile(`percentile_\w+\([\d.]+\) WITHIN GROUP \(ORDER BY (size|latency)`)

// assertDayQuery is assertQuery. It also asserts that the day files answer a covered query, and that no read of them fails.
func (c *dayCluster) assertDayQuery(t *testing.T, query dayQuery, method Method) dayUsage {
	usage := c.assertQuery(t, query.text, method)
	for _, failure := range usage.failures {
		require.ErrorIs(t, failure, dayscan.ErrUnused, query.text)
	}
	if !query.isCovered || !c.hasTypicalRoles || method == MethodShuffle && measurePercentilePattern.MatchString(query.text) {
		return usage
	}
	// A window or a contradiction may leave only extents without a day file.
	if c.hasFileOfSnapshot && !strings.Contains(query.text, " WHERE ") {
		assert.Positive(t, usage.answeredRoundCount, query.text)
	}
	if c.hasOnlyFilesOfSnapshot {
		assert.Empty(t, usage.failures, query.text)
	}
	return usage
}

// runDayQueries compares random queries on random clusters with a naive computation. It asserts that all seeds together read each of projectionNames.
func runDayQueries(t *testing.T, drawQuery func(dayQueryGenerator) dayQuery, projectionNames ...string) {
	runDayQueriesOnClusters(t, shorttest.ReduceCount(*seedCount/2), drawQuery, projectionNames...)
}

func runDayQueriesOnClusters(t *testing.T, clusterCount int, drawQuery func(dayQueryGenerator) dayQuery, projectionNames ...string) {
	var mu sync.Mutex
	scannedNames := map[string]bool{}
	t.Run("seeds", func(t *testing.T) {
		for seed := range uint64(clusterCount) {
			t.Run(fmt.Sprint(seed), func(t *testing.T) {
				t.Parallel()
				random := rand.New(rand.NewPCG(seed, 3))
				cluster := newDayCluster(t, random)
				for range 30 {
					usage := cluster.assertDayQuery(t, drawQuery(dayQueryGenerator{queryGenerator{random}}), []Method{"", "", "", "", MethodShuffle}[random.IntN(5)])
					mu.Lock()
					for _, name := range usage.projectionNames {
						scannedNames[name] = true
					}
					mu.Unlock()
				}
			})
		}
	})
	if !testing.Short() {
		assert.Subset(t, slices.Collect(maps.Keys(scannedNames)), projectionNames)
	}
}

func TestRankingsOnDayFilesEqualTheReference(t *testing.T) {
	runDayQueries(t, dayQueryGenerator.drawRanking,
		"key cells", "heavy key cells", "heavy hourly key cells", "heavy key totals", "heavy hourly key totals", "outlying rows", "totals by cluster",
		"totals of all keys")
}

// drawBoundaryRanking returns a ranking whose filter is just inside or just outside the condition of a shortcut of package daytopk.
func (g dayQueryGenerator) drawBoundaryRanking() dayQuery {
	customer, directory := fmt.Sprint("c", g.IntN(12)), g.choose(dayDirectories...)
	// The first prefixes imply one cluster, the next all of them, and the last ones divide a zone or include NULL.
	prefix := g.choose("url LIKE '/"+customer+"/%'", "url LIKE '/"+customer+"/"+directory+"/%'", "url NOT LIKE '/"+customer+"/%'", "url LIKE '/common/%'",
		"url LIKE '/"+customer+"/"+directory+"/1%'", "(url LIKE '/"+customer+"/%' OR url IS NULL)")
	other := g.drawCondition(g.choose("extreme", "extreme", "size", "ts"))
	if g.IntN(5) == 0 { // This status has the size 0 or NULL, so a histogram excludes the first of these bounds, and not the others.
		other = "extreme = 304 AND " + g.choose("size > 0", "size >= 0", "size < 1", "(size > 0 OR size IS NULL)")
	}
	// An OR is divided if only one side tests the cluster or the key. The sides overlap, and either may be NULL.
	filter := g.choose(prefix, prefix+" AND "+other, "("+prefix+" OR "+other+")", "("+other+" OR "+g.drawCondition("customer")+")",
		"("+prefix+" OR "+g.drawCondition("customer")+" OR "+other+")", "("+prefix+" AND "+other+" OR "+g.drawCondition("url")+")", other)
	if g.IntN(2) == 0 {
		filter += " AND " + g.drawWindow()
	}
	key, total := g.choose("url", "object", "object"), g.choose("count(*)", "sum(size)")
	return dayQuery{"SELECT " + key + ", " + total + " FROM t WHERE " + filter + " GROUP BY 1 ORDER BY 2 DESC LIMIT " + g.choose("1", "3", "20", "100"), key == "url"}
}

func TestRankingsAtTheBoundariesOfShortcutsEqualTheReference(t *testing.T) {
	runDayQueries(t, dayQueryGenerator.drawBoundaryRanking, "key cells", "totals of all keys", "clusters by zone")
}

// drawSelectiveFilter returns a condition that leaves few pages of the value cells, or just too many.
func (g dayQueryGenerator) drawSelectiveFilter() string {
	// The status 304 has the size 0 or NULL, and 404 has all sizes.
	filter := g.choose("extreme = 304", "extreme = 304 AND size <= 0", "size = 0", "size IS NULL", "(size = 0 OR size IS NULL)", "size = 0 AND extreme <> 304", "extreme = 404",
		fmt.Sprint("size >= ", g.IntN(70000)), fmt.Sprint("size < ", g.IntN(500)), "size < 0", "(extreme = 304 OR "+g.drawCondition("customer")+")")
	if g.IntN(2) == 0 {
		filter += " AND " + g.drawCondition(g.choose("ts", "ts", "url", "customer"))
	}
	return filter
}

func (g dayQueryGenerator) drawSelectiveRanking() dayQuery {
	filter, total := g.drawSelectiveFilter(), g.choose("count(*)", "count(*)", "sum(size)")
	return dayQuery{"SELECT url, " + total + " FROM t WHERE " + filter + " GROUP BY 1 ORDER BY 2 DESC LIMIT " + g.choose("1", "20", "100", "1000"), true}
}

func TestRankingsFromUntieredCellsEqualTheReference(t *testing.T) {
	runDayQueries(t, dayQueryGenerator.drawSelectiveRanking, "key cells", "value cells")
}

// drawSelectiveLeaders returns a ranking of the key column within each group, under a selective filter.
func (g dayQueryGenerator) drawSelectiveLeaders() dayQuery {
	group, from := g.choose("customer", "customer", "length(customer)", "coalesce(customer, 'c4')", "extreme"), " FROM t WHERE "+g.drawSelectiveFilter()
	if g.IntN(4) == 0 {
		return dayQuery{"SELECT " + group + ", mode() WITHIN GROUP (ORDER BY url)" + from + " GROUP BY 1 ORDER BY 1", false}
	}
	total := g.choose("count(*)", "count(*)", "sum(size)")
	inner := "SELECT " + group + " AS g, url, " + total + " AS n, rank() OVER (PARTITION BY " + group + " ORDER BY " + total + " DESC NULLS LAST) AS r" + from + " GROUP BY 1, 2"
	return dayQuery{"SELECT * FROM (" + inner + ") s WHERE r <= " + g.choose("1", "3") + " ORDER BY 1, 2", true}
}

func TestLeadersOfAllGroupsFromUntieredCellsEqualTheReference(t *testing.T) {
	runDayQueriesOnClusters(t, max(*seedCount/6, 1), dayQueryGenerator.drawSelectiveLeaders, "key cells", "value cells")
}

// The small budget keeps no untiered keys, so each tier reads their cells again.
func TestUntieredCellsAreReadWithAnyMemoryBudget(t *testing.T) {
	for _, budgetBytes := range []memory.Size{24 << 20, 1 << 34} {
		untieredCount := 0
		for seed := range uint64(2) {
			random, c := rand.New(rand.NewPCG(seed, 10)), &dayCluster{store: dayStore{}}
			options := dayfiletest.GetSmallOptions()
			options.Roles = map[schema.ColumnID]dayfile.Role{1: dayfile.TimeRole, 3: dayfile.KeyRole, 4: dayfile.MeasureRole, 6: dayfile.DimensionRole}
			extents := []*snapshot.Extent{{ID: 1, Replicas: []snapshot.WorkerID{0}}, {ID: 2, Replicas: []snapshot.WorkerID{0}}}
			for _, extent := range extents {
				c.addExtent(t, random, extent, logGenerator{Rand: random, keyCount: 1e5}.drawEvenBatches(), options)
			}
			c.startWorkers(t, random, Config{Store: c.store, DayFiles: c.store, DayObserver: c, SizeShift: 12, Memory: memory.NewBudget(budgetBytes)}, 1, extents)
			for _, limit := range []string{"3", "30", "1000"} {
				usage := c.assertQuery(t, "SELECT url, count(*) FROM t WHERE size = 0 GROUP BY 1 ORDER BY 2 DESC LIMIT "+limit, "")
				if slices.Contains(usage.projectionNames, "value cells") && len(usage.failures) == 0 {
					untieredCount++
				}
			}
		}
		assert.Positive(t, untieredCount, "budget of %d bytes", budgetBytes)
	}
}

func TestLeadersOfAllGroupsOnDayFilesEqualTheReference(t *testing.T) {
	runDayQueries(t, dayQueryGenerator.drawLeaders,
		"key cells", "heavy hourly key cells", "leading key totals by cluster", "totals of cluster leaders", "hourly counts of cluster leaders", "counts of cluster leaders",
		"outlying rows")
}

// Two clients have one hash, and so one tier. On the first day, the lighter is dropped from that tier while the other is kept.
func TestDroppedTwinOfAKeptKeyIsCounted(t *testing.T) {
	const client = 1 << 40
	twin := keyhash.Unmix(keyhash.Mix(client) ^ 1)
	for seed := range uint64(6) {
		random, c := rand.New(rand.NewPCG(seed, 7)), &dayCluster{store: dayStore{}}
		generator, options := logGenerator{Rand: random, keyCount: 30}, dayfiletest.GetSmallOptions()
		options.Roles = map[schema.ColumnID]dayfile.Role{1: dayfile.TimeRole, 2: dayfile.IdentifierRole, 3: dayfile.KeyRole}
		var extents []*snapshot.Extent
		for period, counts := range []map[int64]int{{client: 31, twin: 1}, {twin: 120}} {
			for other := range int64(16) {
				counts[other], counts[100+other], counts[200+other] = 62, 16, 1
			}
			batches := make([]*batch.Batch, 4)
			for index := range batches {
				batches[index] = batch.New(&schema.Table{Columns: segmenttest.Columns})
			}
			for _, key := range slices.Sorted(maps.Keys(counts)) {
				for range counts[key] {
					row := generator.drawRow(int64(period) * extentDuration)
					row[1] = value.NewInt(key)
					appendLogRow(batches[random.IntN(len(batches))], row)
				}
			}
			extents = append(extents, &snapshot.Extent{ID: snapshot.ExtentID(period + 1), Replicas: []snapshot.WorkerID{0}})
			c.addExtent(t, random, extents[period], batches, options)
		}
		c.startWorkers(t, random, Config{Store: c.store, DayFiles: c.store, DayObserver: c, SizeShift: 12}, 1, extents)
		c.assertQuery(t, "SELECT object, count(*) FROM t GROUP BY 1 ORDER BY 2 DESC LIMIT 17", "")
	}
}

func TestOnlyAShortWindowOfFlatKeysIsLeftToTheSegments(t *testing.T) {
	fallbackCount := 0
	for seed := range uint64(6) {
		random, c := rand.New(rand.NewPCG(seed, 8)), &dayCluster{store: dayStore{}}
		generator, options := logGenerator{Rand: random, keyCount: 1e12}, dayfiletest.GetSmallOptions()
		options.Roles = map[schema.ColumnID]dayfile.Role{1: dayfile.TimeRole, 2: dayfile.IdentifierRole, 3: dayfile.KeyRole}
		extents := []*snapshot.Extent{{ID: 1, Replicas: []snapshot.WorkerID{0}}}
		c.addExtent(t, random, extents[0], generator.drawEvenBatches(), options)
		c.startWorkers(t, random, Config{Store: c.store, DayFiles: c.store, DayObserver: c, SizeShift: 12}, 1, extents)
		const ranking = "SELECT url, count(*) FROM t %s GROUP BY 1 ORDER BY 2 DESC LIMIT 100"
		usage := c.assertQuery(t, fmt.Sprintf(ranking, "WHERE ts >= '1970-01-01 02:00' AND ts < '1970-01-01 03:00'"), "")
		if c.hasFileOfSnapshot {
			fallbackCount += len(usage.failures)
			assert.Empty(t, c.assertQuery(t, strings.Replace(fmt.Sprintf(ranking, ""), "url", "object", 1), "").failures)
		}
	}
	assert.Positive(t, fallbackCount)
}

// The budget holds one query on the segments, but not the keys of all days.
func TestRankingOfFlatKeysBeyondTheMemoryFallsBackToTheSegments(t *testing.T) {
	random, c := rand.New(rand.NewPCG(1, 6)), &dayCluster{store: dayStore{}}
	generator, options := logGenerator{Rand: random, keyCount: 1e9, isUniform: true}, dayfiletest.GetSmallOptions()
	options.Roles = map[schema.ColumnID]dayfile.Role{1: dayfile.TimeRole, 3: dayfile.KeyRole}
	var extents []*snapshot.Extent
	for period := range 60 {
		extents = append(extents, &snapshot.Extent{ID: snapshot.ExtentID(period + 1), Replicas: []snapshot.WorkerID{0}})
		c.addExtent(t, random, extents[period], generator.drawBatches(int64(period)*extentDuration), options)
	}
	c.startWorkers(t, random, Config{Store: c.store, DayFiles: c.store, DayObserver: c, Memory: memory.NewBudget(12 << 20)}, 1, extents)
	usage := c.assertQuery(t, "SELECT url, count(*) FROM t GROUP BY 1 ORDER BY 2 DESC LIMIT 100", "")
	assert.NotEmpty(t, usage.failures)
}

func TestExpressionOnDayFilesFailsOnlyForSelectedRecords(t *testing.T) {
	for seed := range uint64(4) {
		cluster := newDayCluster(t, rand.New(rand.NewPCG(seed, 5)))
		for _, condition := range []string{"", "extreme <> 304 AND "} {
			cluster.assertQuery(t, "SELECT mode() WITHIN GROUP (ORDER BY url) FROM t WHERE "+condition+"1000 / (extreme - 304) < 0", "")
		}
	}
}

func TestDamagedDayFileLeavesTheQueryToTheSegments(t *testing.T) {
	for name, drawQuery := range map[string]func(dayQueryGenerator) dayQuery{
		"ranking": dayQueryGenerator.drawRanking, "aggregates": dayQueryGenerator.drawAggregates, "bill": dayQueryGenerator.drawBill,
		"percentiles": dayQueryGenerator.drawPercentiles, "percentiles of groups": dayQueryGenerator.drawGroupPercentiles,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runQueriesOnDamagedFiles(t, drawQuery)
		})
	}
}

func runQueriesOnDamagedFiles(t *testing.T, drawQuery func(dayQueryGenerator) dayQuery) {
	failureCount := 0
	for seed := range uint64(8) {
		random := rand.New(rand.NewPCG(seed, 4))
		cluster := newDayCluster(t, random)
		for _, extent := range cluster.store {
			if extent.file == nil {
				continue
			}
			for index, part := range extent.storage.Parts {
				for offset := len(part) / 4; offset < len(part)/2 && index != dayfile.ManifestPart; offset += 997 {
					part[offset] ^= 1
				}
			}
		}
		for range 10 {
			usage := cluster.assertQuery(t, drawQuery(dayQueryGenerator{queryGenerator{random}}).text, []Method{"", MethodShuffle}[random.IntN(2)])
			failureCount += len(slices.DeleteFunc(usage.failures, func(failure error) bool { return errors.Is(failure, dayscan.ErrUnused) }))
		}
	}
	assert.Positive(t, failureCount, "no query has read a damaged page")
}

// The late records of a cut hour have no histogram. That must not send the whole hours to the cells of values too.
func TestPercentileOfACutWindowReadsTheHistogramBesideTheOutlyingRows(t *testing.T) {
	for seed := range uint64(6) {
		random, c := rand.New(rand.NewPCG(seed, 9)), &dayCluster{store: dayStore{}}
		options := dayfiletest.GetSmallOptions()
		options.Roles = map[schema.ColumnID]dayfile.Role{1: dayfile.TimeRole, 3: dayfile.KeyRole, 4: dayfile.MeasureRole, 6: dayfile.DimensionRole}
		extents := []*snapshot.Extent{{ID: 1, Replicas: []snapshot.WorkerID{0}}}
		c.addExtent(t, random, extents[0], logGenerator{Rand: random, keyCount: 2000}.drawEvenBatches(), options)
		c.startWorkers(t, random, Config{Store: c.store, DayFiles: c.store, DayObserver: c}, 1, extents)
		// All these sizes are 0, so the histogram alone has the answer.
		usage := c.assertQuery(t, "SELECT median(size) FROM t WHERE extreme = 304 AND ts >= '1970-01-01 00:30' AND ts < '1970-01-01 04:30'", "")
		if c.hasFileOfSnapshot {
			assert.Subset(t, []string{"hourly histogram", "outlying rows"}, usage.projectionNames)
		}
	}
}
