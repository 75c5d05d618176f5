package loader

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/ingest/logformat"
)

// defaultChunkBytes is the default of Config.ChunkBytes.
const defaultChunkBytes = 8 << 20

// ConflictPolicy decides about a file that may share records with a load that it does not continue.
type ConflictPolicy int

// The policies. A follower lists a refused file as a gap, and goes on.
const (
	Refuse ConflictPolicy = iota
	// Replace swaps the file for the loaded one in a single commit.
	Replace
	// LoadAsNew loads the file beside the other.
	LoadAsNew
)

// Config configures a Loader.
type Config struct {
	Cluster *client.Client
	Table   string
	// Shard defaults to the shard of the worker that receives each batch.
	Shard string
	// Source and Shard scope the identity of files: equal files of two sources are both loaded.
	Source string
	// IsSourceDefault is set if the user has not chosen Source. A file that another source has loaded is then refused.
	IsSourceDefault bool
	// Format is inferred for each file if it is empty.
	Format  logformat.Format
	Options logformat.Options
	// OnOmission, if set, receives a message about fields that are discarded or columns that stay NULL.
	OnOmission func(message string)
	OnConflict ConflictPolicy
	// ReplacedLoadID, unless empty, is the load that Replace swaps.
	ReplacedLoadID string
	// RereadsRetracted loads an object again whose load was retracted.
	RereadsRetracted bool
	// AcceptsUnterminatedPipe stores the last line of a pipe even if it has no terminator.
	AcceptsUnterminatedPipe bool
	// RotatedPaths are rotated files of followed logs that are loaded even if they precede the follower's work. See SplitRotatedPaths.
	RotatedPaths []string
	// ChunkBytes is the size of the input of one batch, unless a record is larger.
	ChunkBytes int
	// Notify receives messages for the user, from any goroutine.
	Notify func(message string)
}

// Loader is safe for concurrent use.
type Loader struct {
	config  Config
	options optionsDigest
	// detectWriter is the function of that name, and getTime is time.Now, except in tests.
	detectWriter func(*os.File) writerState
	getTime      func() time.Time
	// pipeTailBytes is defaultPipeTailBytes, except in tests.
	pipeTailBytes uint64
	// cutoffMargin is a time.Duration.
	cutoffMargin atomic.Int64
	// hasSeenTable is set once the table has existed.
	hasSeenTable atomic.Bool
	tables       tableHistory
	// hasListedFailures is set once the deferred failures of the table are listed.
	hasListedFailures bool
	failureMarkMutex  sync.Mutex
	unlisted          unlistedObjects
	// reportedOmissions has the messages of reportOmission as its keys.
	reportedOmissions sync.Map
	// loadedFiles has an entry for each successful LoadFile.
	loadedFiles      []loadedFile
	loadedFilesMutex sync.Mutex
	// The totals of all files, for progress reports.
	parsedCount, storedCount, rejectedCount atomic.Uint64
}

// New returns a Loader.
func New(config Config) *Loader {
	if config.ChunkBytes == 0 {
		config.ChunkBytes = defaultChunkBytes
	}
	created := &Loader{config: config, detectWriter: detectWriter, getTime: time.Now, pipeTailBytes: defaultPipeTailBytes}
	created.options = created.computeOptionsDigest()
	created.widenCutoffMargin()
	return created
}

// Counts are numbers of records.
type Counts struct{ Parsed, Stored, Rejected uint64 }

// GetCounts returns the totals of all files so far.
func (l *Loader) GetCounts() Counts {
	return Counts{Parsed: l.parsedCount.Load(), Stored: l.storedCount.Load(), Rejected: l.rejectedCount.Load()}
}

// Summary describes what LoadFile did.
type Summary struct {
	// LoadID is empty if the file has no record.
	LoadID string
	// ReplacedID is the load that the file has replaced, if any.
	ReplacedID string
	// PriorCount is the number of records that had been stored before.
	PriorCount, StoredCount, RejectedCount uint64
}

// LoadFile stores the records of path that are not stored yet; "-" is standard
// input. Without quarantine, a bad record anywhere in the file stores nothing.
// After any error, loading the file again completes it.
func (l *Loader) LoadFile(ctx context.Context, path string) (Summary, error) {
	file, err := openInput(ctx, path)
	if err != nil {
		return Summary{}, err
	}
	defer file.close()
	load := l.newFileLoad(file)
	load.isStaged = !l.config.Options.Quarantine
	if err := load.storeFile(ctx); err != nil {
		return Summary{}, fmt.Errorf("%s: %w", file.name, err)
	}
	if load.hasPartialRecord {
		l.notify("%s: the file is being written; an unterminated last line is left for the next run", file.name)
	}
	l.loadedFilesMutex.Lock()
	defer l.loadedFilesMutex.Unlock()
	l.loadedFiles = append(l.loadedFiles, loadedFile{name: file.name, confirmed: load.getConfirmedOffset()})
	return load.summary, nil
}

func (f *fileLoad) storeFile(ctx context.Context) (err error) {
	if f.file.path != "" {
		if f.log, err = f.findLog(ctx, f.file.name); err != nil {
			return err
		}
	}
	view, err := f.waitForView(ctx, f.file)
	if err != nil {
		return err
	} else if f.file.isPipe() {
		return f.storeEndedPipe(ctx, view)
	}
	return f.catchUpWithReplacedLoad(ctx, view)
}

type loadedFile struct {
	name      string
	confirmed confirmedOffset
}

// CheckLoadedFiles returns an error for each file of which a rollback has lost records since LoadFile succeeded.
func (l *Loader) CheckLoadedFiles(ctx context.Context) error {
	l.loadedFilesMutex.Lock()
	defer l.loadedFilesMutex.Unlock()
	var failures []error
	for _, file := range l.loadedFiles {
		if isLost, err := l.isRolledBack(ctx, file.confirmed); err != nil {
			return errors.Join(append(failures, fmt.Errorf("check that the files are still stored: %w", err))...)
		} else if isLost {
			failures = append(failures, fmt.Errorf("%s: %w of load %s, as after a restore; load the file again", file.name, errRolledBack, file.confirmed.loadID))
		}
	}
	return errors.Join(failures...)
}

func (l *Loader) notify(format string, arguments ...any) {
	if l.config.Notify != nil {
		l.config.Notify(fmt.Sprintf(format, arguments...))
	}
}
