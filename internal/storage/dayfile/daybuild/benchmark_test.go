package daybuild_test

import (
	"bufio"
	"context"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"runtime/metrics"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/shardstat/shardstat/internal/base/vfs"
	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/storage/dayfile"
	"github.com/shardstat/shardstat/internal/storage/dayfile/daybuild"
	"github.com/shardstat/shardstat/internal/storage/dayfile/dayfiletest"
	"github.com/shardstat/shardstat/internal/storage/pagecache"
	"github.com/shardstat/shardstat/internal/storage/pagefile"
	"github.com/shardstat/shardstat/internal/storage/segment"
	"github.com/shardstat/shardstat/internal/tools/workload"
)

var (
	datasetName   = flag.String("dataset", "cdn", "preset of the benchmarks' records")
	dayRecords    = flag.Int("records", 4_000_000, "records of the day")
	memoryMiB     = flag.Int64("memory", 140, "Options.MemoryBytes in MiB; the default is about the share of merges in 1 GiB")
	keptDirectory = flag.String("directory", "", "directory that keeps the segments and the parts from one run to the next")
)

// directoryStorage is a daybuild.Storage in a directory. Its files have a header of the size that a store's have.
type directoryStorage struct {
	b                              testing.TB
	path                           string
	cache                          *pagecache.Cache
	scratchBytes, peakScratchBytes int64
}

const headerBytes = 64

func newDirectoryStorage(b testing.TB, path string) *directoryStorage {
	if path == "" {
		path = b.TempDir()
	}
	return &directoryStorage{b: b, path: path, cache: pagecache.New(8 << 20)}
}

func (s *directoryStorage) openFile(name string) (*pagefile.Reader, vfs.Reader, error) {
	file, err := vfs.OS.Open(filepath.Join(s.path, name))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil, nil
	}
	require.NoError(s.b, err)
	s.b.Cleanup(func() { _ = file.Close() })
	config := pagefile.Config{Name: name, Source: file, Size: file.GetSize(), Header: make([]byte, headerBytes), Owner: s.cache.NewOwner()}
	if _, err := file.ReadAt(config.Header, 0); err != nil {
		return nil, nil, err
	}
	reader, err := pagefile.Open(config, nil)
	return reader, file, err
}

func (s *directoryStorage) writeFile(name string, encode func(*pagefile.Writer) error) error {
	file, err := os.CreateTemp(s.path, "*.tmp")
	if err != nil {
		return err
	}
	buffered := bufio.NewWriterSize(file, 256<<10)
	output := pagefile.NewWriter(buffered, make([]byte, headerBytes))
	if err := errors.Join(encode(output), output.Finish(), buffered.Flush(), file.Close()); err != nil {
		return err
	}
	return os.Rename(file.Name(), filepath.Join(s.path, name))
}

func (s *directoryStorage) OpenPart(index int) (*pagefile.Reader, error) {
	reader, _, err := s.openFile(fmt.Sprintf("%d.part", index))
	return reader, err
}

func (s *directoryStorage) WritePart(_ context.Context, index int, encode func(*pagefile.Writer) error) error {
	return s.writeFile(fmt.Sprintf("%d.part", index), encode)
}

func (s *directoryStorage) WriteScratchFile(encode func(*pagefile.Writer) error) (*pagefile.Reader, func(), error) {
	if err := s.writeFile("scratch", encode); err != nil {
		return nil, nil, err
	}
	reader, file, err := s.openFile("scratch")
	require.NoError(s.b, errors.Join(err, os.Remove(filepath.Join(s.path, "scratch"))))
	size, owner := reader.GetSize(), reader.GetOwner()
	s.scratchBytes += size
	s.peakScratchBytes = max(s.peakScratchBytes, s.scratchBytes)
	return reader, func() {
		owner.Close()
		s.scratchBytes -= size
		_ = file.Close()
	}, nil
}

// loadSegments generates the second day of a shard, in 24 segments, unless the directory has segments.
func (s *directoryStorage) loadSegments(preset string, recordCount int) (segments []*segment.Segment) {
	const segmentCount, batchRows = 24, 50_000
	pattern := filepath.Join(s.path, "*.segment")
	if names, _ := filepath.Glob(pattern); len(names) == 0 {
		spec, err := workload.NewSpec(preset, 1, 2*recordCount)
		require.NoError(s.b, err)
		spec.Days = 2
		dataset, err := workload.NewDataset(spec)
		require.NoError(s.b, err)
		var group errgroup.Group
		group.SetLimit(4)
		for index := range segmentCount {
			group.Go(func() error {
				var batches []*batch.Batch
				for start, end := recordCount*index/segmentCount, recordCount*(index+1)/segmentCount; start < end; start += batchRows {
					batches = append(batches, dataset.GenerateBatch(0, recordCount+start, recordCount+min(start+batchRows, end)))
				}
				return s.writeFile(fmt.Sprintf("%02d.segment", index), func(output *pagefile.Writer) error {
					return segment.Build(s.b.Context(), output, batches, segment.Options{IsStored: true})
				})
			})
		}
		require.NoError(s.b, group.Wait())
	}
	names, _ := filepath.Glob(pattern)
	for _, name := range names {
		file, _, err := s.openFile(filepath.Base(name))
		require.NoError(s.b, err)
		opened, err := segment.Open(file, nil)
		require.NoError(s.b, err)
		segments = append(segments, opened)
	}
	return segments
}

func getCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// yieldProbe is the context of a build, whose Err is called at each yield. It measures the live heap, and the time between yields.
type yieldProbe struct {
	context.Context
	lastTime time.Duration
	// longIntervals holds the CPU time of the intervals of over 2 ms, in which a query would have waited for the core, by the code that ended them.
	longIntervals map[string]time.Duration
	callCount     int
	peakHeapBytes uint64
}

func (p *yieldProbe) Err() error {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &now)
	if interval := time.Duration(now.Nano()) - p.lastTime; interval > 2*time.Millisecond && p.callCount > 0 {
		_, file, line, _ := runtime.Caller(3)
		p.longIntervals[fmt.Sprintf("%s:%d", filepath.Base(file), line)] += interval
	}
	if p.lastTime, p.callCount = time.Duration(now.Nano()), p.callCount+1; p.callCount%64 == 0 {
		sample := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
		metrics.Read(sample)
		p.peakHeapBytes = max(p.peakHeapBytes, sample[0].Value.Uint64())
	}
	return nil
}

// BenchmarkBuild builds the parts that -directory lacks. It prints the time and the size of each projection, and those of its columns.
func BenchmarkBuild(b *testing.B) {
	storage := newDirectoryStorage(b, *keptDirectory)
	input, options := dayfiletest.NewInput(storage.loadSegments(*datasetName, *dayRecords), nil), daybuild.DefaultOptions
	options.MemoryBytes = *memoryMiB << 20
	minBytes, preferredBytes, err := daybuild.EstimateMemory(input, daybuild.DefaultOptions)
	require.NoError(b, err)
	fmt.Printf("memory: at least %d MiB, preferably %d MiB\n", minBytes>>20, preferredBytes>>20)
	runtime.GC() // The live heap must not include the generated records.
	startTime := getCPUTime()
	lastTime := startTime
	options.OnProjection = func(computed dayfile.Projection) {
		fmt.Printf("%6.1f CPU s %10d cells %8.1f MB  %s\n", (getCPUTime() - lastTime).Seconds(), computed.CellCount, float64(computed.ByteCount)/1e6, computed.Name)
		lastTime = getCPUTime()
	}
	probe := &yieldProbe{Context: b.Context(), longIntervals: map[string]time.Duration{}}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	for b.Loop() {
		require.NoError(b, daybuild.Build(probe, storage, input, options))
	}
	b.ReportMetric((getCPUTime() - startTime).Seconds(), "CPU-s")
	b.ReportMetric(float64(probe.peakHeapBytes>>20), "live-heap-MiB")
	b.ReportMetric(float64(storage.peakScratchBytes)/1e6, "scratch-MB")
	fmt.Println("intervals of over 2 ms between yields:", probe.longIntervals)
	file, err := dayfile.Open(storage.OpenPart, nil)
	require.NoError(b, err)
	require.NoError(b, file.WriteReport(b.Context(), os.Stdout))
	var segmentBytes int64
	for _, each := range input.Segments {
		segmentBytes += each.GetFileSize()
	}
	b.ReportMetric(float64(segmentBytes)/float64(file.RecordCount), "segment-bytes/record")
}
