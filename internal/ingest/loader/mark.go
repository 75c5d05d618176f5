package loader

import (
	"context"
	"encoding/json"
	"fmt"
	"path/filepath"
	"slices"
)

// A follower's only state is its marks in the catalog. They belong to the table's name, because the log's first line may create the table.

// markVersion follows the text format of release 0.3.0, which was stored under other IDs.
const markVersion = 2

// maxRotatedNameCount is the number of names that a mark keeps, one for each scheme.
const maxRotatedNameCount = 4

// startMark describes a log as of its first follower's start. It never changes.
type startMark struct {
	positionMark
	// OmittedHashes has the result of hashHeadText for each rotated file that precedes the follower's work.
	OmittedHashes []string `json:"omitted,omitempty"`
	// OmittedBefore is a modification time, in Unix nanoseconds, that stands for the omitted files beyond maxSearchFiles.
	OmittedBefore int64 `json:"omitted_before,omitempty"`
	// Omission is nil if no omitted file lacks a load, and in the marks of releases before 0.5.0.
	Omission *omission `json:"omission,omitempty"`
	// BacklogHashes has the hash of head.firstRow for each file of the log.
	BacklogHashes []string `json:"backlog,omitempty"`
}

// positionMark tells a restart where its predecessor has stopped.
type positionMark struct {
	Version int `json:"version"`
	// Files have had the followed name, the oldest first.
	Files []*trackedFile `json:"files,omitempty"`
	// RotatedNames are names, relative to the log's directory, that such files have got, the latest last.
	RotatedNames []string `json:"rotated_names,omitempty"`
}

func (l *Loader) getMarkID(kind, logPath string) string {
	return kind + "-" + l.hashWithSource(fmt.Appendf(nil, "%q %q", l.config.Table, logPath))
}

func encodeMark(mark any) string {
	encoded, _ := json.Marshal(mark) // A mark has only strings and integers.
	return string(encoded)
}

// decodeMark decodes encoded into mark, of which position is a part.
func decodeMark(encoded string, mark any, position *positionMark) error {
	if err := json.Unmarshal([]byte(encoded), mark); err != nil || position.Version != markVersion {
		return fmt.Errorf("the follower's mark %.100q is not of version %d", encoded, markVersion)
	}
	return nil
}

// getStartMark returns nil if no follower of this source has ever run on logPath.
func (l *Loader) getStartMark(ctx context.Context, logPath string) (*startMark, error) {
	encoded, err := l.config.Cluster.GetFollowerMark(ctx, l.getMarkID("start", logPath))
	if err != nil || encoded == "" {
		return nil, err
	}
	return decodeStartMark(encoded)
}

func decodeStartMark(encoded string) (*startMark, error) {
	var start startMark
	if err := decodeMark(encoded, &start, &start.positionMark); err != nil {
		return nil, err
	}
	return &start, nil
}

// resume reads both marks. At the first start it creates them.
func (f *follower) resume(ctx context.Context) error {
	resolved := f.log
	if err := f.resolveOrigin(ctx, &resolved); err != nil {
		return err
	}
	f.log.origin = resolved.origin
	start := resolved.start
	if start == nil {
		var err error
		if start, err = f.createStartMark(ctx); err != nil {
			return err
		}
	}
	if err := f.storeOriginMark(ctx); err != nil {
		return err
	}
	encoded, err := f.config.Cluster.GetFollowerMark(ctx, f.getMarkID("position", f.log.origin))
	if err != nil {
		return err
	}
	position := start.positionMark
	if encoded != "" {
		position = positionMark{}
		if err := decodeMark(encoded, &position, &position); err != nil {
			return err
		}
	}
	if err := f.recordInheritedLoads(ctx); err != nil {
		return err
	}
	f.mark.Version, f.storedMark = markVersion, encoded
	f.setStartMark(start)
	f.mergeMark(position)
	f.heartbeat = f.NewHeartbeat(f.log.origin)
	return nil
}

func (f *follower) setStartMark(start *startMark) {
	f.log.start = start
	for _, file := range f.files {
		file.log = f.log
	}
}

// readStartMark adopts the start mark of a restored catalog. A follower that has started on the empty
// cluster has made one of its own, which omits the files that were rotated after the backup.
func (f *follower) readStartMark(ctx context.Context) error {
	start, err := f.getStartMark(ctx, f.log.origin)
	if err != nil || start == nil || encodeMark(start) == encodeMark(f.log.start) {
		return err
	}
	f.setStartMark(start)
	f.mergeMark(start.positionMark)
	f.resubmitFiles()
	return nil
}

// readMark adopts what a restore or another follower has put in the marks. It creates the start mark again if a restore has lost that.
func (f *follower) readMark(ctx context.Context) error {
	if err := f.readStartMark(ctx); err != nil {
		return err
	}
	encoded, err := f.config.Cluster.GetFollowerMark(ctx, f.getMarkID("position", f.log.origin))
	if err != nil {
		return err
	}
	return f.adoptMark(ctx, encoded)
}

func (f *follower) adoptMark(ctx context.Context, encoded string) error {
	var position positionMark
	switch encoded {
	case f.storedMark:
		return nil
	case "":
		if _, err := f.config.Cluster.CreateFollowerMark(ctx, f.getMarkID("start", f.log.origin), encodeMark(f.log.start)); err != nil {
			return err
		}
		if err := f.storeOriginMark(ctx); err != nil {
			return err
		}
	default:
		if err := decodeMark(encoded, &position, &position); err != nil {
			return err
		}
	}
	if f.storedMark = encoded; encoded == "" || !f.isCoveredBy(position) {
		f.ownMark = "" // The next storeMark adds what is missing.
	}
	f.mergeMark(position)
	return nil
}

// isCoveredBy reports whether other has the last file of the follower's own position.
func (f *follower) isCoveredBy(other positionMark) bool {
	return len(f.mark.Files) == 0 || slices.ContainsFunc(other.Files, f.mark.Files[len(f.mark.Files)-1].isSameAs)
}

// mergeMark adds the files and the names of other that the follower does not know. Any file may have followed those unseen.
func (f *follower) mergeMark(other positionMark) {
	var added []*trackedFile
	for index, tracked := range other.Files {
		if !slices.ContainsFunc(f.mark.Files, tracked.isSameAs) && !slices.ContainsFunc(f.files, func(file *followedFile) bool {
			return file.wasLive && file.loadedVersion != fileVersion{} && file.file.id == tracked.FileID && tracked.FirstRow.Length == 0
		}) {
			copied := *tracked
			copied.IsUnwatched = copied.IsUnwatched || index == len(other.Files)-1 || (copied.hasRow() && !copied.IsFinished)
			added = append(added, &copied)
		}
	}
	f.mark.Files = append(added, f.mark.Files...)
	ownNames := f.mark.RotatedNames
	f.mark.RotatedNames = nil
	for _, name := range slices.Concat(other.RotatedNames, ownNames) {
		f.addRotatedName(name)
	}
}

// addRotatedName records that a file of the log has got name.
func (f *follower) addRotatedName(name string) {
	scheme := newRotationScheme(name, f.names.liveName)
	names := append(slices.DeleteFunc(slices.Clone(f.mark.RotatedNames), func(known string) bool { return known == name || scheme.matchesNameStrictly(known) }), name)
	f.mark.RotatedNames = names[max(0, len(names)-maxRotatedNameCount):]
	f.names = newRotationNames(f.names.liveName, f.mark.RotatedNames)
}

// hasKnownScheme reports whether path is named like a file that the log's rotation is known to have made.
func (f *follower) hasKnownScheme(path string) bool {
	name, err := filepath.Rel(filepath.Dir(f.log.path), path)
	return err == nil && filepath.Ext(trimCompressionExtension(name)) != ".bak" && slices.ContainsFunc(f.names.schemes, func(scheme rotationScheme) bool {
		return scheme.hasVariable() && scheme.matchesNameStrictly(name)
	})
}

// storeMark updates the position if the follower has changed it. It keeps the files that a concurrent follower has added.
func (f *follower) storeMark(ctx context.Context) error {
	for encoded := encodeMark(f.mark); encoded != f.ownMark; encoded = encodeMark(f.mark) {
		stored, err := f.config.Cluster.ReplaceFollowerMark(ctx, f.getMarkID("position", f.log.origin), f.storedMark, encoded)
		if err != nil {
			return err
		} else if stored == encoded {
			f.storedMark, f.ownMark = encoded, encoded
		} else if err := f.adoptMark(ctx, stored); err != nil {
			return err
		}
	}
	return nil
}
