package loader

import (
	"errors"
	"fmt"
	"path/filepath"
)

// emptyArchiveTag marks the failed attempt of an archive of 0 bytes. It has no content to compare, so the next load of its path clears it.
const emptyArchiveTag = "empty-archive"

// ErrEmptyArchive is the cause of the failure of an archive of 0 bytes. It says nothing about other files.
var ErrEmptyArchive = errors.New("the file has 0 bytes")

// checkNoEmptyArchive fails for a finished file of 0 bytes whose name says that it is compressed or Parquet.
// Those formats have a header even without a record, so its writer has failed or has only just begun.
func (in *input) checkNoEmptyArchive(view inputView) error {
	hasEncodedName := trimCompressionExtension(in.name) != in.name || filepath.Ext(in.name) == ".parquet"
	if view.size == 0 && view.isFinal && hasEncodedName {
		return fmt.Errorf("%w, although its name is that of an archive or of Parquet", ErrEmptyArchive)
	}
	return nil
}
