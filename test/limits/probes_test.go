package limits

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"net/http"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/shardstat/shardstat/internal/tools/localcluster"
)

const (
	modulePrefix  = "github.com/shardstat/shardstat/internal/"
	goroutinePath = "/debug/pprof/goroutine?debug=2"
)

func readPage(ctx context.Context, node localcluster.Node, path string) (string, error) {
	var page strings.Builder
	err := callHTTP(ctx, http.MethodGet, node.HTTP+path, nil, &page)
	return page.String(), err
}

// metrics is the text of a node's /metrics.
type metrics string

func readMetrics(ctx context.Context, node localcluster.Node) (metrics, error) {
	page, err := readPage(ctx, node, "/metrics")
	return metrics(page), err
}

// sumSeries adds the values of the series that begin with one of prefixes.
func (m metrics) sumSeries(prefixes ...string) (sum float64) {
	for line := range strings.Lines(string(m)) {
		for _, prefix := range prefixes {
			if strings.HasPrefix(line, prefix) {
				number, _ := strconv.ParseFloat(strings.TrimSpace(line[strings.LastIndexByte(line, ' '):]), 64)
				sum += number
			}
		}
	}
	return sum
}

func (m metrics) countAccountedBytes() int64 {
	return int64(m.sumSeries("shardstat_memory_reserved_bytes", "shardstat_page_cache_bytes"))
}

// heapSample compares the reachable heap of a node with its budget's accounts.
type heapSample struct {
	liveBytes, accountedBytes int64
	// bytesBySite divides liveBytes by the innermost functions of the product that have allocated them.
	bytesBySite map[string]int64
}

func (s heapSample) countUnreservedBytes() int64 { return s.liveBytes - s.accountedBytes }

// readHeapProfile runs a collection on node, and returns the most accounted bytes from before it until after it.
// A task can begin and end within that time, so the two ends do not suffice.
func readHeapProfile(ctx context.Context, node localcluster.Node) (profile string, accountedBytes int64, _ error) {
	current, err := readMetrics(ctx, node)
	if err != nil {
		return "", 0, err
	}
	accountedBytes = current.countAccountedBytes()
	var profileErr error
	var hasProfile atomic.Bool
	var reader sync.WaitGroup
	reader.Go(func() {
		profile, profileErr = readPage(ctx, node, "/debug/pprof/heap?gc=1&debug=1")
		hasProfile.Store(true)
	})
	for isLast := false; !isLast && err == nil; {
		isLast = hasProfile.Load()
		current, err = readMetrics(ctx, node)
		accountedBytes = max(accountedBytes, current.countAccountedBytes())
	}
	reader.Wait()
	return profile, accountedBytes, cmp.Or(profileErr, err)
}

func sampleHeap(ctx context.Context, node localcluster.Node) (heapSample, error) {
	profile, accountedBytes, err := readHeapProfile(ctx, node)
	if err != nil {
		return heapSample{}, err
	}
	sample := heapSample{accountedBytes: accountedBytes, bytesBySite: map[string]int64{}}
	_, records, _ := strings.Cut(profile, "\n")
	for record := range strings.SplitSeq(records, "\n\n") {
		var objectCount, byteCount float64
		// The ballast is never touched, and so takes no memory.
		if _, err := fmt.Sscanf(record, "%f: %f", &objectCount, &byteCount); err != nil || objectCount == 0 || strings.Contains(record, "LimitRuntime") {
			continue
		}
		// The profile has one sample per 512 KiB on average, so it misses small objects with this probability.
		scaledBytes := int64(byteCount / (1 - math.Exp(-byteCount/objectCount/(512<<10))))
		sample.liveBytes += scaledBytes
		sample.bytesBySite[formatSite(record, 3)] += scaledBytes
	}
	return sample, nil
}

var framePattern = regexp.MustCompile(`(?m)^(?:#\t\S+\t+)?` + regexp.QuoteMeta(modulePrefix) + `(?:\w+/)*(\S+?)(?:\+0x.*|\([^()]*\))$`)

// formatSite returns the innermost frameCount functions of the product in stack.
func formatSite(stack string, frameCount int) string {
	var functions []string
	for _, match := range framePattern.FindAllStringSubmatch(stack, frameCount) {
		functions = append(functions, match[1])
	}
	return strings.Join(functions, " < ")
}

var (
	runningPattern   = regexp.MustCompile(`^goroutine \d+ \[(running|runnable|GC assist)`)
	statementPattern = regexp.MustCompile(regexp.QuoteMeta(modulePrefix) + `(query/|server/(pgwire|exporter)\.|server/coordinator\.format)`)
)

// listRunningSites returns where the goroutines of node compute for a statement.
func listRunningSites(ctx context.Context, node localcluster.Node) (sites []string, err error) {
	stacks, err := readPage(ctx, node, goroutinePath)
	for stack := range strings.SplitSeq(stacks, "\n\n") {
		if runningPattern.MatchString(stack) && statementPattern.MatchString(stack) {
			sites = append(sites, formatSite(stack, 12))
		}
	}
	return sites, err
}
