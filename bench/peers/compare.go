package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/shardstat/shardstat/internal/tools/bench"
	"github.com/shardstat/shardstat/internal/tools/workload"
	"github.com/shardstat/shardstat/internal/tools/workload/reference"
)

const (
	// A variant's runs of a set stop early once they have taken timeBudget. Warm-ups, which
	// fill caches and let a JIT compiler work, stop after warmupBudget.
	timeBudget     = 40 * time.Second
	warmupBudget   = 8 * time.Second
	maxWarmupCount = 5
)

// variant is one way to run queries on a loaded engine.
type variant struct {
	name string
	// hosts is empty if the engine is one process.
	hosts []*host
	// runQuery returns the single value of a mode or a median.
	runQuery func(context.Context, workload.Query) (string, error)
}

// measurement is the timed runs of one variant on one query set.
type measurement struct {
	durations  []time.Duration
	sentBytes  []int64
	wrongCount int
}

// compareVariants prints a Markdown table in which times are relative to the first variant.
func compareVariants(ctx context.Context, dataset *workload.Dataset, variants []*variant, sets []string, repeatCount int) error {
	fmt.Println("| Query | Engine | Median ms | Range ms | Runs | Time ratio | Bytes on the links | Wrong answers |")
	fmt.Println("|---|---|--:|--:|--:|--:|--:|--:|")
	wrongCount := 0
	for _, set := range sets {
		log.Printf("timing %s", set)
		measurements, err := measureSet(ctx, dataset, variants, set, repeatCount)
		if err != nil {
			return fmt.Errorf("%s: %w", set, err)
		}
		for index, result := range measurements {
			median := getMedian(result.durations)
			fmt.Printf("| %s | %s | %.1f | %.1f to %.1f | %d | %.1f | %s | %d |\n", set, variants[index].name,
				1e3*median.Seconds(), 1e3*slices.Min(result.durations).Seconds(), 1e3*slices.Max(result.durations).Seconds(),
				len(result.durations), median.Seconds()/getMedian(measurements[0].durations).Seconds(),
				bench.FormatBytes(float64(getMedian(result.sentBytes))), result.wrongCount)
			wrongCount += result.wrongCount
		}
	}
	if wrongCount > 0 {
		return fmt.Errorf("%d answers were wrong", wrongCount)
	}
	return nil
}

func getMedian[T ~int64](samples []T) T {
	return slices.Sorted(slices.Values(samples))[(len(samples)-1)/2]
}

// measureSet alternates between the variants, so that noise on the machine affects all alike.
func measureSet(ctx context.Context, dataset *workload.Dataset, variants []*variant, set string, repeatCount int) ([]measurement, error) {
	random := rand.New(rand.NewPCG(dataset.Spec.Seed, 0))
	tasks := make([]reference.Task, 1+repeatCount) // the warm-up query comes first
	for index := range tasks {
		query, err := bench.DrawQuery(dataset, set, random)
		if err != nil {
			return nil, err
		} else if query.Kind != workload.Mode && query.Permille != 500 {
			return nil, errors.New("only mode and median are supported")
		}
		tasks[index] = reference.Task{Query: query, RowCounts: dataset.ListRowCounts()}
	}
	answers, err := reference.ComputeAnswers(ctx, dataset, tasks)
	if err != nil {
		return nil, err
	}
	for _, variant := range variants {
		for start, count := time.Now(), 0; count < maxWarmupCount && time.Since(start) < warmupBudget; count++ {
			if _, err := variant.runQuery(ctx, tasks[0].Query); err != nil {
				return nil, fmt.Errorf("%s: %w", variant.name, err)
			}
		}
	}
	measurements := make([]measurement, len(variants))
	for taskIndex := 1; taskIndex < len(tasks); taskIndex++ {
		for index, variant := range variants {
			if err := measurements[index].addRun(ctx, variant, tasks[taskIndex].Query, answers[taskIndex][0][0]); err != nil {
				return nil, fmt.Errorf("%s: %w", variant.name, err)
			}
		}
	}
	return measurements, nil
}

func (m *measurement) addRun(ctx context.Context, variant *variant, query workload.Query, expected string) error {
	var elapsed time.Duration
	for _, duration := range m.durations {
		elapsed += duration
	}
	if elapsed > timeBudget {
		return nil
	}
	bytesBefore, start := countSentBytes(variant.hosts), time.Now()
	actual, err := variant.runQuery(ctx, query)
	if err != nil {
		return err
	}
	m.durations = append(m.durations, time.Since(start))
	m.sentBytes = append(m.sentBytes, countSentBytes(variant.hosts)-bytesBefore)
	if actual != expected {
		log.Printf("%s answered %q, expected %q", variant.name, actual, expected)
		m.wrongCount++
	}
	return nil
}
