package loader

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/shardstat/shardstat/internal/value"
)

// listRotatedFiles returns the paths that extend path by a number or a date, as
// in access.log.1, access.log.2.gz and access.log-20240131.zst.
func listRotatedFiles(path string) ([]string, error) {
	entries, err := os.ReadDir(filepath.Dir(path))
	var paths []string
	for _, entry := range entries {
		if suffix, found := strings.CutPrefix(entry.Name(), filepath.Base(path)); found && isRotationSuffix(suffix) && entry.Type().IsRegular() {
			paths = append(paths, path+suffix)
		}
	}
	return paths, err
}

func isRotationSuffix(suffix string) bool {
	suffix = strings.TrimSuffix(strings.TrimSuffix(suffix, ".gz"), ".zst")
	return len(suffix) >= 2 && strings.ContainsAny(suffix[:1], ".-_") && suffix[1]-'0' <= 9 && strings.Trim(suffix, "0123456789.-_:T") == ""
}

// rotatedFile is what the follower knows at its start about a rotated file.
type rotatedFile struct {
	fingerprint string
	// hasLoad is set if the catalog has a load with the fingerprint.
	hasLoad      bool
	modifiedTime time.Time
	// firstRecordTime is in Unix microseconds, or 0 if it is unknown.
	firstRecordTime int64
}

// isNewerThan needs both times to agree, because compression may reset the modification time.
func (r rotatedFile) isNewerThan(other rotatedFile) bool {
	return r.modifiedTime.After(other.modifiedTime) && (other.firstRecordTime == 0 || r.firstRecordTime > other.firstRecordTime)
}

// isHistory reports whether file precedes the work of an earlier follower. That
// follower may have left the two newest of the loaded files unfinished, because
// a writer keeps appending to a renamed file for a while, and has not seen the
// files that were rotated after them.
func isHistory(file rotatedFile, files []rotatedFile) bool {
	loadedCount, newerCount := 0, 0
	for _, other := range files {
		if other.hasLoad {
			loadedCount++
			if other.isNewerThan(file) {
				newerCount++
			}
		}
	}
	return newerCount >= min(2, loadedCount)
}

// findHistory sets f.history from the rotated files that exist at the start.
func (f *follower) findHistory(ctx context.Context) error {
	var files []rotatedFile
	for _, file := range f.files {
		if file.isLive {
			continue
		}
		described, err := f.describeRotatedFile(ctx, file)
		if _, isUndecodable := errors.AsType[*decodeError](err); isUndecodable || errors.Is(err, errNoRecords) {
			continue
		} else if err != nil {
			return err
		}
		// A file and its archive count as one.
		if !slices.ContainsFunc(files, func(other rotatedFile) bool { return other.fingerprint == described.fingerprint }) {
			files = append(files, described)
		}
	}
	f.history = map[string]bool{}
	unloadedCount := 0
	for _, file := range files {
		if f.history[file.fingerprint] = isHistory(file, files); f.history[file.fingerprint] && !file.hasLoad {
			unloadedCount++
		}
	}
	if unloadedCount > 0 {
		f.notify("%s: %d older rotated files have not been loaded; name them as arguments to load them", f.path, unloadedCount)
	}
	return nil
}

func (f *follower) describeRotatedFile(ctx context.Context, file *followedFile) (rotatedFile, error) {
	head, err := f.readHead(ctx, file.file, view{size: file.info.Size(), isFinal: !file.file.isPlainText()})
	if err != nil {
		return rotatedFile{}, &os.PathError{Op: "read", Path: file.file.name, Err: err}
	}
	loads, err := f.config.Cluster.ListLoads(ctx, f.config.Table, head.fingerprint)
	described := rotatedFile{fingerprint: head.fingerprint, hasLoad: len(loads) > 0, modifiedTime: file.info.ModTime()}
	if result, err := head.parser.ParseChunk(head.data[head.parser.GetHeaderLength():], 1); err == nil {
		for _, vector := range slices.Backward(result.Batch.Vectors) {
			if vector.Type == value.Timestamp {
				described.firstRecordTime = vector.Numbers[0]
			}
		}
	}
	return described, err
}

// admitFile sets file.isAdmitted unless the file is history, under any name or compression.
func (f *follower) admitFile(ctx context.Context, file *followedFile, view view) error {
	if file.isAdmitted {
		return nil
	}
	head, err := f.readHead(ctx, file.file, view)
	if errors.Is(err, errNoRecords) {
		return nil
	}
	file.isAdmitted = err == nil && !f.history[head.fingerprint]
	return err
}
