package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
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
	// planName tells apart the variants of a tuned engine, which have the same name.
	name, planName string
	// bed holds the engine's processes and files.
	bed *testBed
	// isSuitable, if set, selects the queries of a mix that the variant runs.
	isSuitable func(workload.Query) bool
	// hosts is empty if the engine is one process.
	hosts    []*host
	runQuery func(context.Context, workload.Query) ([][]string, error)
	// restart, if set, replaces the processes that cache the engine's data.
	restart func(context.Context) error
	// getDiskBytes, if set, returns what the last query has read from files.
	getDiskBytes func() int64
	// getUntimedDuration, if set, returns the part of the last query that does not count.
	getUntimedDuration func() time.Duration
}

func (v *variant) getFullName() string { return strings.TrimSpace(v.name + " " + v.planName) }

// answerList collects the distinct answers of a comparison. names[i] describes tasks[i].
type answerList struct {
	tasks []reference.Task
	names []string
}

func (l *answerList) addTasks(tasks []reference.Task, name string) {
	for _, task := range tasks {
		if !slices.ContainsFunc(l.tasks, func(known reference.Task) bool { return reflect.DeepEqual(known, task) }) {
			l.tasks, l.names = append(l.tasks, task), append(l.names, name)
		}
	}
}

func (l *answerList) checkTasks(ctx context.Context, dataset *workload.Dataset) error {
	differences, err := reference.CheckAnswers(ctx, dataset, l.tasks, reference.NewLocalCounter(dataset, reference.MinMemoryBytes))
	for index, difference := range differences {
		if difference != nil {
			err = errors.Join(err, fmt.Errorf("wrong answer to %s: %w", l.names[index], difference))
		}
	}
	if err == nil {
		fmt.Println("Every answer is right.")
	}
	return err
}

// measurement is the timed runs of one variant on one query set.
type measurement struct {
	durations            []time.Duration
	sentBytes, diskBytes []int64
	tasks                []reference.Task
}

// compareVariants prints a Markdown table in which times are relative to the first variant, and then checks every answer.
func (b *testBed) compareVariants(ctx context.Context, variants []*variant, sets []string, repeatCount int) error {
	fmt.Println("| Query | Engine | Median ms | Range ms | Runs | Time ratio | Bytes on the links | Bytes from files |")
	fmt.Println("|---|---|--:|--:|--:|--:|--:|--:|")
	var answers answerList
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
			answers.addTasks(result.tasks, set+" on "+variants[index].name)
		}
		logRatioSum += math.Log(bestPeerRatio)
	}
	fmt.Printf("\nGeometric mean of the fastest other engine's time ratio: %.1f\n", math.Exp(logRatioSum/float64(len(sets))))
	return answers.checkTasks(ctx, b.dataset)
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
			if err := b.addRun(ctx, &measurements[index], variant, query, timeBudget); err != nil {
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

// emptyCaches applies isCold and evictsFiles.
func (v *variant) emptyCaches(ctx context.Context) error {
	if v.bed.isCold {
		if err := cmp.Or(v.restart(ctx), v.bed.confineProcesses(ctx)); err != nil {
			return err
		}
	}
	if v.bed.isCold || v.bed.evictsFiles {
		return bench.EvictFiles(v.bed.directory)
	}
	return nil
}

// addRun does nothing once the runs of m have taken budget.
func (b *testBed) addRun(ctx context.Context, m *measurement, variant *variant, query workload.Query, budget time.Duration) error {
	var elapsed time.Duration
	for _, duration := range m.durations {
		elapsed += duration
	}
	if elapsed > budget {
		return nil
	}
	if err := variant.emptyCaches(ctx); err != nil {
		return err
	}
	task := reference.Task{Query: query, RowCounts: b.dataset.ListRowCounts()}
	bytesBefore, start := countSentBytes(variant.hosts), time.Now()
	var err error
	if task.Answer, err = variant.runQuery(ctx, query); err != nil {
		return err
	}
	duration := time.Since(start)
	if variant.getUntimedDuration != nil {
		duration -= variant.getUntimedDuration()
	}
	m.durations = append(m.durations, duration)
	m.sentBytes = append(m.sentBytes, countSentBytes(variant.hosts)-bytesBefore)
	if m.tasks = append(m.tasks, task); variant.getDiskBytes != nil {
		m.diskBytes = append(m.diskBytes, variant.getDiskBytes())
	}
	return nil
}
