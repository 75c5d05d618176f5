package bench

import (
	"encoding/json"
	"fmt"
	"os"

	"github.com/shardstat/shardstat/internal/base/vfs"
	"github.com/shardstat/shardstat/internal/tools/workload/reference"
)

const recordingVersion = 1

// recording is the file of Config.RecordingPath: a report whose answers are not checked yet.
type recording struct {
	Version int     `json:"version"`
	Report  *Report `json:"report"`
	// Answers[i] belongs to Report.Sets[i].
	Answers [][]*recordedAnswer `json:"answers"`
}

// recordedAnswer is the result of one successful query. Once its snapshot is resolved,
// exactly one of RowCounts, SnapshotViolation and ReplayError is set.
type recordedAnswer struct {
	reference.Task
	SQL, Snapshot string
	// SnapshotViolation says why no correct engine can have had this snapshot.
	SnapshotViolation string `json:",omitempty"`
	// ReplayError says why the replay could not resolve the snapshot.
	ReplayError string `json:",omitempty"`
}

// saveRecording replaces the file of Config.RecordingPath atomically and durably.
func (s *session) saveRecording() error {
	path := s.config.RecordingPath
	if path == "" {
		return nil
	}
	content := recording{Version: recordingVersion, Report: &s.report}
	for _, set := range s.report.Sets {
		content.Answers = append(content.Answers, set.answers)
	}
	encoded, err := json.Marshal(content)
	if err != nil {
		return err
	}
	return vfs.WriteFile(vfs.OS, path, encoded)
}

// ReadRecording returns the report that a run with Config.RecordingPath has stored, for CheckReports.
func ReadRecording(path string) (*Report, error) {
	encoded, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var content recording
	if err := json.Unmarshal(encoded, &content); err != nil {
		return nil, fmt.Errorf("read %s: %w", path, err)
	}
	if content.Version != recordingVersion || content.Report == nil || len(content.Answers) != len(content.Report.Sets) {
		return nil, fmt.Errorf("%s is not a recording of version %d, as bench --record writes it", path, recordingVersion)
	}
	for index, set := range content.Report.Sets {
		set.answers = content.Answers[index]
	}
	return content.Report, nil
}
