package recorder

import (
	"compress/gzip"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"

	"github.com/shardstat/shardstat/test/history"
)

// followedFile is a growing, rotated log with its `ingest --follow` process. One goroutine at a time uses it.
type followedFile struct {
	path                     string
	lineCount, rotationCount int
	loader                   *backgroundProcess
	// err is the first failure of the recorder's own file operations.
	err error
}

// startFollowing waits until a first line is stored, because a loader leaves
// out rotated files that are older than anything loaded before.
func (r *Recorder) startFollowing(ctx context.Context) error {
	r.followed = &followedFile{path: filepath.Join(r.config.Directory, "access.log")}
	if err := errors.Join(r.appendLine(context.Background()), r.restartLoader()); err != nil {
		r.followed.loader.killAndWait()
		return err
	}
	r.waitUntilFollowed(ctx)
	return nil
}

// runFileWriter appends lines, rotates the file, and kills and restarts the loader.
func (r *Recorder) runFileWriter(ctx context.Context, random *rand.Rand) {
	file := r.followed
	for file.err == nil && r.sleepThinkTime(ctx, random, 1) {
		switch random.IntN(150) {
		case 0:
			file.err = errors.Join(file.rotateFiles(random), r.appendLine(ctx))
		case 1:
			file.err = r.restartLoader()
		case 2:
			file.loader.killAndWait()
			file.err = errors.Join(r.appendLine(ctx), file.rotateFiles(random), r.appendLine(ctx), r.restartLoader())
		default:
			file.err = r.appendLine(ctx)
		}
	}
}

// appendLine writes one record in two parts, so that the loader can see an unterminated line.
func (r *Recorder) appendLine(ctx context.Context) error {
	batch := history.Batch{Table: history.Followed, Number: history.NewBatchNumber(0, r.followed.lineCount)}
	r.followed.lineCount++
	span := history.Span{Start: r.GetTime(), End: r.GetTime()}
	appendEvent(r, &r.history.Writes, history.Write{Outcome: history.Outcome{Span: span}, Kind: history.FileWrite, Batch: batch})

	line := formatCSV(r.config.Seed, batch)
	if info, err := os.Stat(r.followed.path); err != nil || info.Size() == 0 {
		line = csvHeader + line
	}
	file, err := openForAppend(r.followed.path)
	if err != nil {
		return err
	}
	const tailLength = len("-1\n")
	_, headErr := file.WriteString(line[:len(line)-tailLength])
	Sleep(ctx, r.config.ThinkTime/4)
	_, tailErr := file.WriteString(line[len(line)-tailLength:])
	return errors.Join(headErr, tailErr, file.Close())
}

func openForAppend(path string) (*os.File, error) {
	return os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
}

// rotateFiles does what logrotate does with compress and delaycompress, and at random with copytruncate.
// No line is written between the copy and the truncation.
func (f *followedFile) rotateFiles(random *rand.Rand) error {
	getArchivePath := func(number int) string { return fmt.Sprintf("%s.%d.gz", f.path, number) }
	for number := f.rotationCount; number > 1; number-- {
		if err := os.Rename(getArchivePath(number), getArchivePath(number+1)); err != nil {
			return err
		}
	}
	rotatedPath := f.path + ".1"
	if f.rotationCount++; f.rotationCount > 1 {
		if err := compressFile(rotatedPath, getArchivePath(2)); err != nil {
			return err
		}
	}
	if random.IntN(2) == 0 {
		return os.Rename(f.path, rotatedPath)
	}
	content, err := os.ReadFile(f.path)
	return errors.Join(err, os.WriteFile(rotatedPath, content, 0o600), os.Truncate(f.path, 0))
}

// compressFile replaces the file at path with a gzip file at archivePath.
func compressFile(path, archivePath string) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	archive, err := openForAppend(archivePath)
	if err != nil {
		return err
	}
	compressor := gzip.NewWriter(archive)
	_, err = compressor.Write(content)
	return errors.Join(err, compressor.Close(), archive.Close(), os.Remove(path))
}

func (r *Recorder) restartLoader() (err error) {
	r.followed.loader, err = r.restartProcess(r.followed.loader, "loader", nil, "ingest", "--table", string(history.Followed), "--format", "csv", "--follow", r.followed.path)
	return err
}

func (r *Recorder) waitUntilFollowed(ctx context.Context) {
	expected := []history.BatchRun{{First: 0, Last: history.NewBatchNumber(0, r.followed.lineCount-1), RecordCount: 1}}
	r.waitUntilContents(ctx, fmt.Sprintf("all %d followed lines are stored once", r.followed.lineCount), history.Followed,
		func(runs []history.BatchRun) bool { return slices.Equal(runs, expected) })
}
