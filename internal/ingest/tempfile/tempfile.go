// Package tempfile creates the scratch files of a loader.
package tempfile

import (
	"errors"
	"fmt"
	"os"
)

// Create returns a file without a name, which even a killed process does not leave behind.
func Create() (*os.File, error) {
	file, err := os.CreateTemp("", "shardstat-ingest-")
	if err != nil {
		return nil, fmt.Errorf("create a temporary file in $TMPDIR: %w", err)
	}
	if err := os.Remove(file.Name()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}
