package bench

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/shardstat/shardstat/internal/base/clock"
	"github.com/shardstat/shardstat/internal/base/stopwatch"
	"github.com/shardstat/shardstat/internal/tools/localcluster"
)

// The readings from /proc in this file are zero on systems other than Linux.

const (
	// packetHeaderBytes is the size of the IPv4 and TCP headers, with the timestamp option.
	packetHeaderBytes = 20 + 32
	// memorySampleInterval passes between two samples, each of one worker.
	memorySampleInterval = 2 * time.Millisecond
	copyCount            = 2
)

// scanProcFile scans the text after the first label in a file into values.
func scanProcFile(path, label string, values ...any) {
	content, _ := os.ReadFile(path)
	if _, text, isFound := strings.Cut(string(content), label); isFound {
		_, _ = fmt.Sscan(text, values...)
	}
}

// readLoopbackPayloadBytes returns the TCP payload that has crossed the loopback interface of
// this network namespace.
func readLoopbackPayloadBytes() int64 {
	var byteCount, packetCount int64
	scanProcFile("/proc/self/net/dev", " lo:", &byteCount, &packetCount)
	return byteCount - packetHeaderBytes*packetCount
}

// readPrivateBytes returns the resident memory of node, apart from mapped files.
func readPrivateBytes(node localcluster.Node) int64 {
	var kibibytes int64
	scanProcFile(fmt.Sprintf("/proc/%d/status", node.PID), "RssAnon:", &kibibytes)
	return kibibytes << 10
}

func listPrivateBytes(nodes []localcluster.Node) []int64 {
	sizes := make([]int64, len(nodes))
	for index, node := range nodes {
		sizes[index] = readPrivateBytes(node)
	}
	return sizes
}

// sumCPUTimes returns the CPU time that the running ones of nodes have used since they started.
func sumCPUTimes(nodes []localcluster.Node) (total time.Duration) {
	for _, node := range nodes {
		total += stopwatch.ReadCPUTime(node.PID)
	}
	return total
}

func measureDiskBytes(nodes []localcluster.Node) (int64, error) {
	var total int64
	for _, node := range nodes {
		// The slash makes the walk follow a directory that is a link.
		err := filepath.WalkDir(node.DataDir+"/", func(_ string, entry fs.DirEntry, err error) error {
			var info fs.FileInfo
			if err == nil {
				info, err = entry.Info()
			}
			if errors.Is(err, fs.ErrNotExist) {
				return nil // compaction deleted the file
			} else if err == nil && info.Mode().IsRegular() {
				total += info.Size()
			}
			return err
		})
		if err != nil {
			return 0, err
		}
	}
	return total, nil
}

// measureFootprint records the disk and memory use of an idle local cluster.
func (s *session) measureFootprint() error {
	report := &s.report.Cluster
	report.RecordCount = sumCounts(s.rowCounts) // Retracted records stay on disk.
	if s.cluster.local == nil {
		return nil
	}
	workers, coordinators := s.cluster.local.ListWorkers(), s.cluster.local.ListCoordinators()
	diskBytes, err := measureDiskBytes(workers)
	report.DiskBytesPerRecordCopy = float64(diskBytes) / float64(copyCount*report.RecordCount)
	report.WorkerCPUSeconds = sumCPUTimes(workers).Seconds()
	report.WorkerPrivateBytes = slices.Max(listPrivateBytes(workers))
	report.CoordinatorPrivateBytes = slices.Max(listPrivateBytes(coordinators))
	return err
}

// listCachedBytes returns the size of each worker's page cache, in the order of workers, or zero for one that does not answer.
func (s *session) listCachedBytes(ctx context.Context, workers []localcluster.Node) []int64 {
	sizes := make([]int64, len(workers))
	runConcurrently(len(workers), scrapeConcurrency, func(index int) {
		exposition, _ := s.fetchMetrics(ctx, s.cluster.workers[index])
		cachedBytes, _ := sumSamples(exposition, pageCacheBytesMetric)
		sizes[index] = int64(cachedBytes)
	})
	return sizes
}

// startMemorySampler returns a function that stops it, and returns the largest growth of a local
// worker's private memory, less that of its page cache. The Go runtime returns memory to the
// system over many seconds, so sparse samples still see the peak.
func (s *session) startMemorySampler(ctx context.Context) (stop func() int64) {
	if s.cluster.local == nil {
		return func() int64 { return 0 }
	}
	workers := s.listLocalWorkers()
	initialCachedBytes, initialBytes := s.listCachedBytes(ctx, workers), listPrivateBytes(workers)
	peakBytes := slices.Clone(initialBytes)
	sampleWorker := func(index int) { peakBytes[index] = max(peakBytes[index], readPrivateBytes(workers[index])) }
	running, cancel := context.WithCancel(ctx)
	var sampler sync.WaitGroup
	sampler.Go(func() {
		for index := 0; running.Err() == nil; index = (index + 1) % len(workers) {
			sampleWorker(index)
			_ = clock.Sleep(running, memorySampleInterval)
		}
	})
	return sync.OnceValue(func() (maxGrowth int64) {
		cancel()
		sampler.Wait()
		for index := range workers {
			sampleWorker(index)
		}
		for index, cachedBytes := range s.listCachedBytes(ctx, workers) {
			maxGrowth = max(maxGrowth, peakBytes[index]-initialBytes[index]-max(0, cachedBytes-initialCachedBytes[index]))
		}
		return maxGrowth
	})
}
