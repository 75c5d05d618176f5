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

// compareMix times queryCount queries of one set on every variant that suits them, and prints a Markdown table of their classes.
func (b *testBed) compareMix(ctx context.Context, variants []*variant, set string, queryCount, repeatCount int) error {
	var answers answerList
	random, timesByClass := rand.New(rand.NewPCG(b.dataset.Spec.Seed, 0)), map[string][]mixTimes{}
	for index := range queryCount {
		query, err := bench.DrawQuery(b.dataset, set, random)
		if err != nil {
			return err
		}
		times := mixTimes{}
		for _, variant := range variants {
			if variant.isSuitable != nil && !variant.isSuitable(query) {
				continue
			}
			var result measurement
			for range repeatCount {
				if err := b.addRun(ctx, &result, variant, query, mixTimeBudget); err != nil {
					return fmt.Errorf("%s: %w", variant.getFullName(), err)
				}
			}
			answers.addTasks(result.tasks, b.dataset.FormatSQL(query)+" on "+variant.getFullName())
			times.addTime(variant, slices.Min(result.durations).Seconds())
		}
		log.Printf("query %d of %d, seconds %v: %s", index+1, queryCount, times, b.dataset.FormatSQL(query))
		timesByClass[b.getMixClass(query)] = append(timesByClass[b.getMixClass(query)], times)
	}
	var engines []string
	for _, variant := range variants {
		engines = append(engines, variant.name)
	}
	printMixTable(slices.Compact(engines), timesByClass)
	return answers.checkTasks(ctx, b.dataset)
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
