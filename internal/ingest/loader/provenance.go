package loader

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/ingest/logformat"
)

// This file has rule 3, provenance: equal lines are different requests if they are in two followed logs, or on both sides of a rotation.

// rotationProof says how much of two files of a log must still be compared, in descending order.
type rotationProof int

const (
	// unproven makes intersecting times a conflict.
	unproven rotationProof = iota
	// comparesAllLines is for files that a rotation may have made, but a trim too.
	comparesAllLines
	// toleratesStart is for lines that are appended after a proof. It allows equal ones in the second in which the new file begins.
	toleratesStart
	// toleratesBoundary allows equal lines in the seconds in which the old file ends and the new one begins.
	toleratesBoundary
)

// isDistinctFrom reports whether the file is known to share no request with other, for a reason that the catalog does not record yet.
// It adds other to f.neighbors if that holds only as long as their lines differ.
func (f *fileLoad) isDistinctFrom(ctx context.Context, view inputView, other client.Load) (_ bool, err error) {
	own, tags := f.getProvenance()
	proof := unproven
	switch {
	case slices.Contains(tags, foreignTag):
	case f.replacedID != "" && other.Lineage != "" && other.Lineage == own.Lineage: // The proofs were about the replaced file.
		proof = comparesAllLines
	case f.isServerFile() && (slices.Contains(f.distinctLoadIDs, other.ID) || f.keepsLineageOf(other)):
		proof = toleratesBoundary
	case slices.Contains(f.distinctLoadIDs, other.ID): // Another proof for each late line would read the whole file.
		proof = toleratesStart
	case f.isLoadOfLog(other, f.log), hasRelativePath(other), f.keepsLineageOf(other):
		if proof, err = f.proveRotation(ctx, view, other); f.keepsLineageOf(other) {
			proof = max(proof, comparesAllLines)
		}
	case other.Log == own.Log:
		// Only one of the two commands has named a shard, or both read pipes. A consumer may take over the unstored lines of another at any time.
	case own.IsFollowed && !slices.Contains(other.Tags, foreignTag) && (!f.beginsBacklog() || hasLiveFile(other)):
		return f.isOfFollowedLog(ctx, other)
	}
	if proof == unproven || err != nil {
		return false, err
	}
	if f.provenLineage = cmp.Or(f.provenLineage, other.Lineage); f.stored.Offset > 0 && proof > comparesAllLines && !slices.Contains(f.distinctLoadIDs, other.ID) {
		f.distinctLoadIDs = append(f.distinctLoadIDs, other.ID)
	}
	f.addNeighbor(other, proof)
	return true, nil
}

// isServerFile reports whether the file is a follower's live one.
func (f *fileLoad) isServerFile() bool { return f.follower != nil && f.file.path == f.log.path }

// beginsBacklog reports whether the pass stores the first lines of a file that precedes its follower.
// They may be those of a log that has moved here, or a pipe may have stored them, as from tail -F.
func (f *fileLoad) beginsBacklog() bool { return f.stored.Offset == 0 && f.isBacklog() }

func hasLiveFile(load client.Load) bool {
	_, err := os.Lstat(getLogPath(load))
	return err == nil && !isPipeLoad(load)
}

// keepsLineageOf reports whether the file's load and other have been proven to be rotations, and the file is still the one of that proof.
// After a copytruncate all loads have the ID of the live file, so that file must also be the later one.
func (f *fileLoad) keepsLineageOf(other client.Load) bool {
	if other.Lineage == "" || other.Lineage != f.stored.Lineage {
		return false
	}
	return f.hasFileIDOf(f.stored) && (f.file.path != f.log.path || findStartTime(other) <= f.getStartTime())
}

// isOfFollowedLog also covers a load that was stored before the first start of its log's follower.
func (l *Loader) isOfFollowedLog(ctx context.Context, load client.Load) (bool, error) {
	if isFollowedLoad(load) || getLogPath(load) == "" || isPipeLoad(load) {
		return isFollowedLoad(load), nil
	}
	log, err := l.findLog(ctx, getLogPath(load))
	return log.start != nil && l.isLoadOfLog(load, log), err
}

// fileContent is one file of a log, with the other files that have its content.
type fileContent struct {
	head head
	// load is the stored part. Its FileID is that of the file as the server has written it.
	load  client.Load
	files logFiles
}

// proveRotation tells whether the file and other, a load of its log, are an older and a newer file of that log.
func (f *fileLoad) proveRotation(ctx context.Context, view inputView, other client.Load) (rotationProof, error) {
	if f.head.firstTime == 0 || f.head.parser == nil { // Every proof needs times. Without them, the files are compared in all lines.
		return unproven, nil
	}
	own := fileContent{head: f.head, load: f.stored, files: f.openCopies(view)}
	defer own.files.close()
	own.load.Provenance, _ = f.getProvenance()
	own.load.Times = new(f.getFileTimes())
	stored, err := f.openContent(ctx, other)
	defer stored.files.close()
	if err != nil {
		return unproven, err
	} else if len(stored.files) > 0 {
		proof := f.proveOrder(&stored, &own)
		if proof < toleratesBoundary {
			proof = max(proof, f.proveOrder(&own, &stored))
		}
		return proof, ctx.Err()
	}
	// One record with a wrong time makes other intersect every later file, long after its own is deleted.
	if isProven, err := f.followsLineageOf(ctx, &own, other); !isProven {
		return unproven, err
	}
	return toleratesBoundary, nil
}

// followsLineageOf reports whether own is a rotation after the latest load of the lineage of other, which then stands for all earlier ones.
func (f *fileLoad) followsLineageOf(ctx context.Context, own *fileContent, other client.Load) (bool, error) {
	if other.Lineage == "" || other.Lineage == f.precedingLineage {
		return other.Lineage != "", nil
	}
	loads, err := f.config.Cluster.FindLoadsOfLog(ctx, f.config.Table, other.Source, other.Log)
	if err != nil {
		return false, err
	}
	latest := other
	for _, load := range loads {
		if load.Lineage == other.Lineage && load.ID != f.stored.ID && findStartTime(load) > findStartTime(latest) {
			latest = load
		}
	}
	previous, err := f.openContent(ctx, latest)
	defer previous.files.close()
	// An edited version of an earlier file of the lineage must not pass. It begins earlier, and is not the file that the server writes.
	if err != nil || len(previous.files) == 0 || previous.head.firstTime >= f.head.firstTime || f.proveOrder(&previous, own) < toleratesBoundary {
		return false, err
	}
	f.precedingLineage = other.Lineage
	return true, nil
}

// openContent returns no files if none of the log has the content of load. The caller closes them.
func (f *fileLoad) openContent(ctx context.Context, load client.Load) (fileContent, error) {
	content := fileContent{load: load, files: f.openFilesOfLoad(load, f.log.path)}
	for _, file := range content.files {
		var err error
		if content.head, err = f.readHead(ctx, file.input, file.view); err == nil && content.head.firstTime != 0 {
			return content, nil
		} else if errors.Is(err, errTableUnavailable) {
			return content, err
		}
	}
	content.files.close()
	return fileContent{}, nil
}

// proveOrder tells whether a rotation has kept older and begun newer.
func (f *fileLoad) proveOrder(older, newer *fileContent) rotationProof {
	hasFile := func(content *fileContent, isSelected func(*logFile) bool) bool {
		return slices.ContainsFunc(content.files, isSelected)
	}
	if hasFile(older, func(kept *logFile) bool { return kept.isLinked() && f.beginsAfterRotation(older, kept, newer) }) {
		return toleratesBoundary
	}
	isKept := hasFile(older, func(file *logFile) bool { return file.hasRotatedName })
	beginsLater := older.head.firstTime < newer.head.firstTime
	switch {
	case isKept && beginsLater && f.beginsWithNewLines(older, newer):
		return toleratesBoundary
	case older.load.Times == nil || newer.load.Times == nil:
		return unproven
	case beginsLater && hasFile(older, func(open *logFile) bool { return f.beginsAfterRotation(older, open, newer) }):
		// The old file has been deleted, as after its compression to a distant directory. A trim does that too, but keeps the first line.
		if f.beginsWithNewLines(older, newer) {
			return toleratesBoundary
		}
		return comparesAllLines
	case isKept && hasFile(newer, func(file *logFile) bool { return file.hasRotatedName || file.isLive }) &&
		(older.head.firstTime != newer.head.firstTime || older.load.Times.Oldest != newer.load.Times.Oldest):
		return comparesAllLines // The times may be far out of order. An edited version would have other lines too, but the same times.
	}
	return unproven
}

// beginsAfterRotation is the proof by file times: the first row of newer is not older than the second in which kept, a file of older, was rotated.
func (f *fileLoad) beginsAfterRotation(older *fileContent, kept *logFile, newer *fileContent) bool {
	if kept.id == newer.load.FileID || older.load.Times == nil || (!kept.hasWholeLoad && slices.Contains(older.load.Tags, foreignTag)) {
		return false
	}
	// Later lines may have been written long after the copy, or have been appended from newer.
	if older.load.Times.Newest > getSecond(newer.head.firstTime).Newest {
		return false
	}
	var createdTime int64 // It stays 0 if only copies of newer remain.
	isNewerCopied := true
	if index := slices.IndexFunc(newer.files, func(file *logFile) bool { return file.id == newer.load.FileID }); index >= 0 {
		createdTime, isNewerCopied = newer.files[index].birthTime, newer.files[index].isArchivedCopy()
	}
	beginsSinceCreation, beginsSinceCopy := newer.head.beginsSince(createdTime), newer.head.beginsSince(max(kept.birthTime, kept.modifiedTime))
	isRenamed := kept.id == older.load.FileID && kept.hasWholeLoad && !kept.isLive && createdTime != 0 && kept.birthTime <= createdTime
	switch {
	case isRenamed && beginsSinceCreation:
		return true
	case !kept.hasRotatedName:
		return false
	case newer.load.FileID != "" && newer.load.FileID == older.load.FileID: // The old content was copied, and the file truncated.
		return beginsSinceCopy
	case kept.isCompressed(kept.view) && older.head.firstTime < newer.head.firstTime && beginsSinceCreation: // The old file was renamed and compressed.
		return true
	}
	// One of the two was rotated before any loader saw it, so its file ID is that of a copy. The times of a renamed file would not date its rotation.
	// An archive dates it only if newer has lost its own birth time, because newer may have been built from the archive much later.
	isCopy := (createdTime != 0 && kept.birthTime > createdTime) || (isNewerCopied && kept.isArchivedCopy()) || f.isCreatedAfterLiveFile(kept)
	return isCopy && beginsSinceCopy && older.head.firstTime < newer.head.firstTime
}

// isArchivedCopy reports whether the file is compressed and has the modification time of its original, as after gzip or logrotate.
// A log that its server compresses is modified after its birth.
func (f *logFile) isArchivedCopy() bool {
	return f.birthTime >= f.modifiedTime && f.isCompressed(f.view)
}

// isCreatedAfterLiveFile reports whether kept is a copy, however long it took to write: a rename gives the live name a later file.
func (f *fileLoad) isCreatedAfterLiveFile(kept *logFile) bool {
	return checkFile(filepath.Join(filepath.Dir(f.log.path), getLiveName(f.log.path)), func(live *input, _ inputView) bool {
		return live.birthTime != 0 && live.birthTime < kept.birthTime
	})
}

// beginsSince reports whether the first row is of the second of fileTime, which is in Unix nanoseconds, or of a later one.
func (h *head) beginsSince(fileTime int64) bool {
	return fileTime != 0 && h.firstTime != 0 && h.firstTime >= time.Unix(0, fileTime).Truncate(time.Second).UnixMicro()
}

// wasRenamedBefore reports whether the file of load was rotated before this file was created. Both may begin
// with equal lines if a client repeats its request, and this file would then pass for a copy.
func (f *fileLoad) wasRenamedBefore(load client.Load) bool {
	if load.FileID == "" || f.hasFileIDOf(load) || !f.head.beginsSince(f.file.birthTime) || !f.isLoadOfLog(load, f.log) {
		return false
	}
	files := f.openLogFiles([]string{f.log.path}, func(file *logFile) bool {
		return file.id == load.FileID && !file.isLive && file.isLinked() && file.birthTime <= f.file.birthTime && file.compareWith(load) && file.hasWholeLoad
	})
	defer files.close()
	view, _, err := f.file.getView()
	return len(files) > 0 && err == nil && !f.file.isCompressed(view)
}

// beginsWithNewLines is the proof by content: older lacks the first line of newer. A repeated long request and a line that a script has
// kept give the same bytes, so the only exception is a request that older repeats in its last second, such as a buffered health check.
// A trim is excluded even then, because its first line is either the last of older or followed there by the trimmed file's second line.
func (f *fileLoad) beginsWithNewLines(older, newer *fileContent) bool {
	first, second := newer.head.rowRecord, newer.head.nextRecord
	isInLastSecond := older.load.Times != nil && getSecond(newer.head.firstTime).Newest >= older.load.Times.Newest
	isLoadCovered := false
	for _, file := range older.files {
		var firstCount int
		var hasSecond, endsWithFirst bool
		length, err := f.visitRecords(file, older, func(record []byte) {
			if endsWithFirst = bytes.Equal(record, first); endsWithFirst {
				firstCount++
			}
			hasSecond = hasSecond || bytes.Equal(record, second)
		})
		if firstCount > 0 && (second == nil || hasSecond || endsWithFirst || firstCount == 1 || !isInLastSecond) {
			return false
		}
		isLoadCovered = isLoadCovered || (err == nil && length >= older.load.Offset)
	}
	return isLoadCovered
}

// visitRecords reads file, and then any lines of its load that the follower has read between the copy and the truncation. length counts both.
func (f *fileLoad) visitRecords(file *logFile, content *fileContent, visit func(record []byte)) (length uint64, err error) {
	text, err := file.openText(file.view, 0)
	if err != nil {
		return 0, err
	}
	defer text.Close()
	reader := &completingReader{Reader: text}
	if f.follower != nil {
		reader.recent = f.follower.findRecentText(content.load.ID)
	}
	parser, scanner := content.head.parser, bufio.NewScanner(reader)
	scanner.Buffer(make([]byte, 256<<10), logformat.MaxBodyBytes)
	skippedBytes := parser.GetHeaderLength()
	scanner.Split(func(data []byte, isAtEnd bool) (int, []byte, error) {
		end := min(len(data), skippedBytes)
		if skippedBytes -= end; end == 0 {
			end = parser.FindRecordEnd(data, isAtEnd)
		}
		if end == 0 {
			return 0, nil, nil
		}
		return end, data[:end], nil
	})
	for scanner.Scan() {
		visit(trimRecord(scanner.Bytes()))
	}
	return reader.length, scanner.Err()
}

// completingReader continues after the end of a file with the part of recent that follows it.
type completingReader struct {
	io.Reader
	recent *recentText
	length uint64
}

func (r *completingReader) Read(buffer []byte) (int, error) {
	count, err := r.Reader.Read(buffer)
	if r.length += uint64(count); errors.Is(err, io.EOF) && r.recent != nil {
		r.Reader, r.recent, err = bytes.NewReader(r.recent.getTextAfter(r.length)), nil, nil
	}
	return count, err
}

// maxRecentBytes is how much a server may write between the copy and the truncation of copytruncate before the rotation is unproven.
const maxRecentBytes = 4 << 20

// recentText holds at least the last maxRecentBytes that a follower has read of a load.
type recentText struct {
	loadID    string
	endOffset uint64
	data      []byte
}

// addText records that the load has data at offset.
func (r *recentText) addText(offset uint64, data []byte) {
	if repeatedBytes := r.endOffset - offset; offset <= r.endOffset && repeatedBytes <= uint64(len(r.data)) {
		r.data = r.data[:uint64(len(r.data))-repeatedBytes]
	} else {
		r.data = nil
	}
	r.data, r.endOffset = append(r.data, data[max(0, len(data)-2*maxRecentBytes):]...), offset+uint64(len(data))
	if len(r.data) >= 2*maxRecentBytes {
		r.data = slices.Clone(r.data[len(r.data)-maxRecentBytes:])
	}
}

// getTextAfter returns nil unless r has all bytes from offset on.
func (r *recentText) getTextAfter(offset uint64) []byte {
	if offset > r.endOffset || r.endOffset-offset > uint64(len(r.data)) {
		return nil
	}
	return r.data[uint64(len(r.data))-(r.endOffset-offset):]
}
