package main

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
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
	warmupBudget   = 4 * time.Second
	maxWarmupCount = 5
)

// variant is one way to run queries on a loaded engine.
type variant struct {
	name string
	// hosts is empty if the engine is one process.
	hosts    []*host
	runQuery func(context.Context, workload.Query) ([][]string, error)
	// restart, if set, replaces the processes that cache the engine's data.
	restart func(context.Context) error
	// getDiskBytes, if set, returns what the last query has read from files.
	getDiskBytes func() int64
}

// measurement is the timed runs of one variant on one query set.
type measurement struct {
	durations            []time.Duration
	sentBytes, diskBytes []int64
	tasks                []reference.Task
}

// compareVariants prints a Markdown table in which times are relative to the first variant, and then checks every answer.
func (b *testBed) compareVariants(ctx context.Context, variants []*variant, sets []string, repeatCount int) error {
	dataset := b.dataset
	fmt.Println("| Query | Engine | Median ms | Range ms | Runs | Time ratio | Bytes on the links | Bytes from files |")
	fmt.Println("|---|---|--:|--:|--:|--:|--:|--:|")
	var tasks []reference.Task
	var taskNames []string
	logRatioSum := 0.0
	for _, set := range sets {
		measurements, err := b.measureSet(ctx, variants, set, repeatCount)
		if err != nil {
			return fmt.Errorf("%s: %w", set, err)
		}
		bestPeerRatio := math.Inf(1)
		for index, result := range measurements {
			median := getMedian(result.durations)
			ratio := median.Seconds() / getMedian(measurements[0].durations).Seconds()
			fmt.Printf("| %s | %s | %.1f | %.1f to %.1f | %d | %.1f | %s | %s |\n", set, variants[index].name,
				1e3*median.Seconds(), 1e3*slices.Min(result.durations).Seconds(), 1e3*slices.Max(result.durations).Seconds(),
				len(result.durations), ratio, bench.FormatBytes(float64(getMedian(result.sentBytes))), result.formatDiskBytes())
			if index > 0 {
				bestPeerRatio = min(bestPeerRatio, ratio)
			}
			for _, task := range result.tasks {
				if !slices.ContainsFunc(tasks, func(known reference.Task) bool { return reflect.DeepEqual(known, task) }) {
					tasks, taskNames = append(tasks, task), append(taskNames, set+" on "+variants[index].name)
				}
			}
		}
		logRatioSum += math.Log(bestPeerRatio)
	}
	fmt.Printf("\nGeometric mean of the fastest other engine's time ratio: %.1f\n", math.Exp(logRatioSum/float64(len(sets))))
	differences, err := reference.CheckAnswers(ctx, dataset, tasks, reference.NewLocalCounter(dataset, reference.MinMemoryBytes))
	for index, difference := range differences {
		if difference != nil {
			err = errors.Join(err, fmt.Errorf("wrong answer to %s: %w", taskNames[index], difference))
		}
	}
	if err == nil {
		fmt.Println("Every answer is right.")
	}
	return err
}

func getMedian[T ~int64](samples []T) T {
	return slices.Sorted(slices.Values(samples))[(len(samples)-1)/2]
}

// measureSet alternates between the variants, so that noise on the machine affects all alike.
func (b *testBed) measureSet(ctx context.Context, variants []*variant, set string, repeatCount int) ([]measurement, error) {
	dataset := b.dataset
	random := rand.New(rand.NewPCG(dataset.Spec.Seed, 0))
	queries := make([]workload.Query, 1+repeatCount) // The warm-up query comes first.
	for index := range queries {
		var err error
		if queries[index], err = bench.DrawQuery(dataset, set, random); err != nil {
			return nil, err
		}
	}
	for _, variant := range variants {
		for start, count := time.Now(), 0; !b.isCold && count < maxWarmupCount && time.Since(start) < warmupBudget; count++ {
			if _, err := variant.runQuery(ctx, queries[0]); err != nil {
				return nil, fmt.Errorf("%s: %w", variant.name, err)
			}
		}
	}
	measurements := make([]measurement, len(variants))
	for _, query := range queries[1:] {
		for index, variant := range variants {
			if err := b.addRun(ctx, &measurements[index], variant, reference.Task{Query: query, RowCounts: dataset.ListRowCounts()}); err != nil {
				return nil, fmt.Errorf("%s: %w", variant.name, err)
			}
		}
	}
	return measurements, nil
}

func (m *measurement) formatDiskBytes() string {
	if len(m.diskBytes) == 0 {
		return "-"
	}
	return bench.FormatBytes(float64(getMedian(m.diskBytes)))
}

// makeCold leaves no page of variant in its own caches, and no file in the operating system's.
func (b *testBed) makeCold(ctx context.Context, variant *variant) error {
	if err := variant.restart(ctx); err != nil {
		return err
	}
	return errors.Join(b.confineProcesses(ctx), bench.EvictFiles(b.directory))
}

func (b *testBed) addRun(ctx context.Context, m *measurement, variant *variant, task reference.Task) error {
	var elapsed time.Duration
	for _, duration := range m.durations {
		elapsed += duration
	}
	if elapsed > timeBudget {
		return nil
	}
	if b.isCold {
		if err := b.makeCold(ctx, variant); err != nil {
			return err
		}
	}
	bytesBefore, start := countSentBytes(variant.hosts), time.Now()
	var err error
	if task.Answer, err = variant.runQuery(ctx, task.Query); err != nil {
		return err
	}
	m.durations = append(m.durations, time.Since(start))
	m.sentBytes = append(m.sentBytes, countSentBytes(variant.hosts)-bytesBefore)
	if m.tasks = append(m.tasks, task); variant.getDiskBytes != nil {
		m.diskBytes = append(m.diskBytes, variant.getDiskBytes())
	}
	return nil
}
