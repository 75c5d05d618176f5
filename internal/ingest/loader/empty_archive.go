package loader

import (
	"errors"
	"path/filepath"
)

// checkNoEmptyArchive fails for a finished file of 0 bytes whose name says that it is compressed or Parquet.
// Those formats have a header even without a record, so its writer has failed.
func (in *input) checkNoEmptyArchive(view inputView) error {
	hasEncodedName := trimCompressionExtension(in.name) != in.name || filepath.Ext(in.name) == ".parquet"
	if view.size == 0 && view.isFinal && hasEncodedName {
		return &decodeError{errors.New("the file has 0 bytes")}
	}
	return nil
}
