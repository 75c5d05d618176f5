package reference

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"

	"github.com/shardstat/shardstat/internal/tools/workload"
)

// NewCheckpointCounter returns a Counter that stores each result of count in directory, and returns it
// again for the same pass. The passes follow from the tasks and the earlier results, so a repeated check resumes.
func NewCheckpointCounter(spec workload.Spec, directory string, count Counter) Counter {
	return func(ctx context.Context, pass *Pass) (*PassResult, error) {
		digest := sha256.New()
		if err := json.NewEncoder(digest).Encode([]any{pathPrefix, spec, pass}); err != nil { // The bytes of gob depend on the process.
			return nil, err
		}
		path, stored := filepath.Join(directory, fmt.Sprintf("%x.pass", digest.Sum(nil))), &PassResult{}
		if encoded, err := os.ReadFile(path); err == nil && decodeCompressed(bytes.NewReader(encoded), stored) == nil {
			return stored, nil
		}
		if err := os.MkdirAll(directory, 0o750); err != nil {
			return nil, err
		}
		result, err := count(ctx, pass)
		if err != nil {
			return nil, err
		}
		encoded, err := marshalCompressed(result)
		if err != nil {
			return nil, err
		}
		return result, os.WriteFile(path, encoded, 0o600) // A torn file fails its checksum, and the pass is repeated.
	}
}
