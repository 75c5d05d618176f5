package bench

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/shardstat/shardstat/internal/tools/workload"
)

const (
	datasetFile        = "dataset.json"
	datasetFileVersion = 1
)

// StoredDataset says which dataset the directory of a local cluster holds.
type StoredDataset struct {
	Version  int           `json:"version"`
	Spec     workload.Spec `json:"spec"`
	IsLoaded bool          `json:"is_loaded"`
}

// ReadStoredDataset returns the dataset that an earlier run left in directory, or nil.
func ReadStoredDataset(directory string) (*StoredDataset, error) {
	path := filepath.Join(directory, datasetFile)
	encoded, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	var stored StoredDataset
	if err := json.Unmarshal(encoded, &stored); err != nil {
		return nil, fmt.Errorf("read %s: %w", path, err)
	}
	if stored.Version != datasetFileVersion {
		return nil, fmt.Errorf("%s has version %d; this release reads version %d", path, stored.Version, datasetFileVersion)
	}
	return &stored, nil
}

// checkDataDirectory refuses a directory that holds another dataset.
func (s *session) checkDataDirectory() (isLoaded bool, err error) {
	if !s.config.isLocal() {
		return false, nil
	}
	directory := s.config.Local.Directory
	stored, err := ReadStoredDataset(directory)
	switch {
	case err != nil:
		return false, err
	case stored != nil && stored.Spec != s.config.Spec:
		return false, fmt.Errorf("%s holds the dataset %+v, not %+v", directory, stored.Spec, s.config.Spec)
	case stored != nil:
		return stored.IsLoaded, nil
	}
	if entries, _ := os.ReadDir(directory); len(entries) > 0 {
		return false, fmt.Errorf("%s is not empty and has no %s, so a benchmark did not create it", directory, datasetFile)
	}
	return false, s.saveDataDirectory(false)
}

func (s *session) saveDataDirectory(isLoaded bool) error {
	if !s.config.isLocal() {
		return nil
	}
	encoded, err := json.MarshalIndent(StoredDataset{datasetFileVersion, s.config.Spec, isLoaded}, "", "  ")
	if err != nil {
		return err
	}
	if err := os.MkdirAll(s.config.Local.Directory, 0o750); err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(s.config.Local.Directory, datasetFile), encoded, 0o600)
}
