package main

import (
	"context"
	"fmt"
	"log"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/shardstat/shardstat/internal/tools/bench"
	"github.com/shardstat/shardstat/internal/tools/workload"
)

// mixTimeBudget is the time after which a variant does not repeat a query of a mix.
const mixTimeBudget = 500 * time.Millisecond

// mixTimes holds the seconds of one query on each engine: those of its fastest run with its fastest plan.
// The plan "tiers" counts as an engine of its own, and is absent where it does not apply.
type mixTimes map[string]float64

// compareMix times queryCount queries of one set, or those that start before deadline, and prints a Markdown table of their classes.
func (b *testBed) compareMix(ctx context.Context, variants []*variant, set string, queryCount, repeatCount int, deadline time.Time) error {
	var engines []string
	for _, variant := range variants {
		engines = append(engines, variant.name)
	}
	engines = slices.Compact(engines)
	var answers answerList
	random, timesByClass := rand.New(rand.NewPCG(b.dataset.Spec.Seed, 0)), map[string][]mixTimes{}
	for index := 0; index < queryCount && time.Now().Before(deadline); index++ {
		query, err := bench.DrawQuery(b.dataset, set, random)
		if err != nil {
			return err
		}
		results, err := b.measureQuery(ctx, engines, variants, query, repeatCount)
		if err != nil {
			return err
		}
		times, class, sql := mixTimes{}, b.getMixClass(query), b.dataset.FormatSQL(query)
		for variantIndex, result := range results {
			if variant := variants[variantIndex]; len(result.durations) > 0 {
				answers.addTasks(result.tasks, sql+" on "+variant.getFullName())
				times.addTime(variant, slices.Min(result.durations).Seconds())
			}
		}
		milliseconds := make([]string, len(engines)+1)
		for column, engine := range append(slices.Clip(engines), tiersPlanName) {
			milliseconds[column] = fmt.Sprintf("%.1f", 1e3*times.getFastest(engine))
		}
		log.Printf("query %d\t%s\t%s\t%s", index+1, strings.Join(milliseconds, "\t"), class, sql)
		timesByClass[class] = append(timesByClass[class], times)
	}
	printMixTable(engines, timesByClass)
	return answers.checkTasks(ctx, b.dataset)
}

// measureQuery returns one measurement per variant, which is empty if the variant does not suit query.
func (b *testBed) measureQuery(ctx context.Context, engines []string, variants []*variant, query workload.Query, repeatCount int) ([]measurement, error) {
	results := make([]measurement, len(variants))
	group, _ := b.newEngineGroup(ctx) // A restarted engine outlives the group's context.
	for _, engine := range engines {
		group.Go(func() error {
			for index, variant := range variants {
				if variant.name != engine || variant.isSuitable != nil && !variant.isSuitable(query) {
					continue
				}
				for range repeatCount {
					if err := b.addRun(ctx, &results[index], variant, query, mixTimeBudget); err != nil {
						return fmt.Errorf("%s: %w", variant.getFullName(), err)
					}
				}
			}
			return nil
		})
	}
	return results, group.Wait()
}

func (t mixTimes) addTime(variant *variant, seconds float64) {
	engine := variant.name
	if variant.planName == tiersPlanName {
		engine = tiersPlanName
	}
	if fastest, isKnown := t[engine]; !isKnown || seconds < fastest {
		t[engine] = seconds
	}
}

// getFastest returns the lowest time among engines.
func (t mixTimes) getFastest(engines ...string) float64 {
	fastest := math.Inf(1)
	for _, engine := range engines {
		if seconds, isKnown := t[engine]; isKnown {
			fastest = min(fastest, seconds)
		}
	}
	return fastest
}

func (b *testBed) getMixClass(query workload.Query) string {
	class, _, _ := strings.Cut(b.dataset.GetQueryClass(query), "-")
	switch class {
	case "flat":
		return class
	case "mode", "top", "bytes":
		class = "ranking"
	case "sum", "count":
		class = "sum or count"
	}
	if fixesCustomer(query) {
		return class + ", one customer"
	}
	return class + ", all customers"
}

// printMixTable compares the first of engines with the fastest other one of each query.
func printMixTable(engines []string, timesByClass map[string][]mixTimes) {
	peers, peersWithTiers := engines[1:], append(slices.Clone(engines[1:]), tiersPlanName)
	fmt.Printf("| Class | Queries | %s ms | Time ratio | With tiers | Ratio of total times | Queries lost |\n", strings.Join(engines, " ms | "))
	fmt.Printf("|---|%s\n", strings.Repeat("--:|", len(engines)+5))
	printRow := func(class string, queries []mixTimes) {
		computeMean := func(engines ...string) (geometricMean float64) {
			for _, times := range queries {
				geometricMean += math.Log(times.getFastest(engines...)) / float64(len(queries))
			}
			return math.Exp(geometricMean)
		}
		fmt.Printf("| %s | %d |", class, len(queries))
		for _, engine := range engines {
			fmt.Printf(" %.1f |", 1e3*computeMean(engine))
		}
		var ownTotal, peerTotal float64
		lostCount := 0
		for _, times := range queries {
			ownTotal, peerTotal = ownTotal+times[engines[0]], peerTotal+times.getFastest(peers...)
			if times.getFastest(peers...) < times[engines[0]] {
				lostCount++
			}
		}
		ownMean := computeMean(engines[0])
		fmt.Printf(" %.1f | %.1f | %.1f | %d |\n", computeMean(peers...)/ownMean, computeMean(peersWithTiers...)/ownMean, peerTotal/ownTotal, lostCount)
	}
	for _, class := range slices.Sorted(maps.Keys(timesByClass)) {
		printRow(class, timesByClass[class])
	}
	printRow("all", slices.Concat(slices.Collect(maps.Values(timesByClass))...))
	fmt.Println("\nTimes and the first two ratios are geometric means.")
}
