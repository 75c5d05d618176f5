package loader

import (
	"context"
	"os"

	"github.com/shardstat/shardstat/internal/base/panics"
)

// openForReading is os.Open that ends with ctx if path is a named pipe, whose open waits for a writer.
// O_NONBLOCK would not wait, but some systems then report the end of the pipe before its first writer.
func openForReading(ctx context.Context, path string) (*os.File, error) {
	if info, err := os.Stat(path); err != nil || info.Mode()&os.ModeNamedPipe == 0 {
		return os.Open(path)
	}
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	type openResult struct {
		file *os.File
		err  error
	}
	results := make(chan openResult)
	panics.Go(panics.Exit, func() {
		file, err := os.Open(path)
		select {
		case results <- openResult{file, err}:
		case <-ctx.Done():
			_ = file.Close() // Nothing was read, and file may be nil.
		}
	})
	select {
	case result := <-results:
		return result.file, result.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}
