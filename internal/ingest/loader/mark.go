package loader

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"
)

// markedHeadBytes is the length of the content by which a mark recognizes its file.
const markedHeadBytes = 4 << 10

// markFormat encodes a mark. The first number is the version.
const markFormat = "1 %d %d %d %d %d %s"

// mark says where a follower without an open load has started. It is in the catalog until the first load
// is, so that a restart tells the files that were rotated in between from those that precede the follower's work.
type mark struct {
	// startTime is a modification time, in Unix nanoseconds, that is above those of all rotated files at the start.
	startTime int64
	// The other fields describe the live file. inode is 0 if there was none, and modifiedTime is in Unix nanoseconds.
	inode        uint64
	birthTime    int64
	modifiedTime int64
	headLength   int
	headHash     string
}

func (m *mark) encode() string {
	return fmt.Sprintf(markFormat, m.startTime, m.inode, m.birthTime, m.modifiedTime, m.headLength, m.headHash)
}

func decodeMark(encoded string) (*mark, error) {
	var m mark
	if _, err := fmt.Sscanf(encoded, markFormat, &m.startTime, &m.inode, &m.birthTime, &m.modifiedTime, &m.headLength, &m.headHash); err != nil {
		return nil, fmt.Errorf("the follower's mark %q is not of version 1: %w", encoded, err)
	}
	return &m, nil
}

func getInode(info os.FileInfo) uint64 { return info.Sys().(*syscall.Stat_t).Ino }

// readMarkedHead returns as many of the first length bytes of the file's text as can be read.
func readMarkedHead(file *followedFile, length int) []byte {
	return file.file.readTextPrefix(inputView{size: file.info.Size()}, length)
}

// newMark describes f.files, without a call of the cluster.
func (f *follower) newMark() (*mark, error) {
	directory, err := os.Stat(filepath.Dir(f.path))
	if err != nil {
		return nil, err
	}
	created := &mark{startTime: directory.ModTime().UnixNano(), headHash: computeHash(nil)}
	if live := f.findLiveFile(); live != nil {
		info, head := live.info, readMarkedHead(live, markedHeadBytes)
		created = &mark{
			startTime: info.ModTime().UnixNano(), inode: getInode(info), birthTime: getBirthTime(live.file.file),
			modifiedTime: info.ModTime().UnixNano(), headLength: len(head), headHash: computeHash(head),
		}
	}
	created.startTime = max(created.startTime, f.minStartTime)
	for _, file := range f.files {
		if !file.wasLive {
			created.startTime = max(created.startTime, file.info.ModTime().UnixNano()+1)
		}
	}
	return created, nil
}

// compareModifiedTime compares the time of info with the marked file's. Some compressors keep only the seconds.
func (m *mark) compareModifiedTime(info os.FileInfo) int {
	marked := time.Unix(0, m.modifiedTime)
	if info.ModTime().Nanosecond() == 0 {
		marked = marked.Truncate(time.Second)
	}
	return info.ModTime().Compare(marked)
}

func (m *mark) hasInodeOf(file *followedFile) bool {
	return getInode(file.info) == m.inode && getBirthTime(file.file.file) == m.birthTime
}

// describesFile reports whether file is the live file of the mark, or a copy of it.
func (m *mark) describesFile(file *followedFile) bool {
	// The next file of the log may have the same header or banner.
	if isSameFile := m.hasInodeOf(file); m.headLength == 0 || (file.isLive && !isSameFile) {
		return isSameFile
	}
	head := readMarkedHead(file, min(m.headLength, markedHeadBytes))
	// A rotated file with late lines has set startTime, and may have the same header.
	order, hasSetStartTime := m.compareModifiedTime(file.info), file.info.ModTime().UnixNano()+1 == m.startTime
	return (order == 0 || (order > 0 && !hasSetStartTime)) && computeHash(head) == m.headHash
}

// mayDescribeFile also accepts any later or empty archive if the marked file was empty, because that cannot be recognized once it is compressed.
func (m *mark) mayDescribeFile(file *followedFile) bool {
	if m.headLength > 0 || file.file.isPlainText(inputView{size: file.info.Size()}) {
		return m.describesFile(file)
	}
	return m.precedesFile(file.info) || m.hasInodeOf(file) || (m.compareModifiedTime(file.info) == 0 && len(readMarkedHead(file, 1)) == 0)
}

// checkNearbyFile returns the result of predicate, or false if nearby cannot be opened.
func checkNearbyFile(ctx context.Context, nearby nearbyFile, predicate func(*followedFile) bool) bool {
	opened, err := openInput(ctx, nearby.path)
	if err != nil {
		return false
	}
	defer opened.close()
	return predicate(&followedFile{fileLoad: fileLoad{file: opened}, info: nearby.info})
}

func (m *mark) precedesFile(info os.FileInfo) bool { return info.ModTime().UnixNano() >= m.startTime }

// storeMark sets f.mark to that of an earlier follower if there is one, and to initial otherwise. own describes f.files.
func (f *follower) storeMark(ctx context.Context, initial, own *mark) error {
	stored, err := f.config.Cluster.CreateFollowerMark(ctx, f.getFollowerID(), initial.encode())
	if err != nil {
		return err
	}
	f.isRecorded = true
	if f.mark, err = decodeMark(stored); err != nil {
		return err
	}
	for _, file := range f.files {
		if f.mark.precedesFile(file.info) || (*f.mark != *own && f.mark.describesFile(file)) {
			f.removeFromHistory(file)
		}
	}
	if *f.mark == *own && len(f.openLoads) > 0 {
		// After a retraction of those loads, this mark would hide the files that follow theirs.
		f.mark = nil
		return f.config.Cluster.DeleteFollowerMark(ctx, f.getFollowerID(), stored)
	}
	if err := f.openMarkedFile(ctx); err != nil {
		return err
	}
	if *f.mark != *own {
		if isAmbiguous, err := f.isMarkAmbiguous(ctx); err != nil {
			return err
		} else if isAmbiguous {
			f.addMarkedFileGap(f.mark)
		}
	}
	return f.findGapsAfterMark(ctx, f.mark, *f.mark != *own)
}

// awaitsFirstLine reports whether file is that of f.mark, is empty under an unusual name and may have a writer. Only the mark leads a restart to it.
func (f *follower) awaitsFirstLine(file *followedFile) bool {
	return file.isDisplaced() && file.info.Size() == 0 && !file.loadedView.isFinal && f.mark.hasInodeOf(file) && f.detectWriter(file.file.file) != writerAbsent
}

// openMarkedFile opens the file of f.mark if it is still empty under any name of this log, or has been renamed like
// a numbered log. The latter needs a birth time, because another log may have reused the inode.
func (f *follower) openMarkedFile(ctx context.Context) error {
	matchesOwnName := newOwnNameMatcher(filepath.Base(f.path))
	for _, nearby := range listNearbyFiles(filepath.Dir(f.path)) {
		isStillEmpty := f.mark.headLength == 0 && nearby.info.Size() == 0 && matchesOwnName(nearby.info.Name())
		if (isStillEmpty || (f.isNumberedLog(nearby) && f.mark.birthTime != 0)) && checkNearbyFile(ctx, nearby, f.mark.hasInodeOf) {
			if _, err := f.findFile(ctx, nearby.path); !errors.Is(err, fs.ErrNotExist) {
				return err
			}
		}
	}
	return nil
}

// isMarkAmbiguous reports whether rotated files match a mark without a row, and none shows that the marked file is among them.
// Rotation deletes the oldest files first, so one that precedes the mark does. A single match does not, because rotation may keep only one file.
func (f *follower) isMarkAmbiguous(ctx context.Context) (isAmbiguous bool, err error) {
	var match nearbyFile
	matchingNames := map[string]bool{}
	for _, nearby := range listNearbyFiles(filepath.Dir(f.path)) {
		switch {
		case !f.isOwnRotatedFile(nearby):
		case nearby.info.ModTime().UnixNano() <= f.mark.startTime, checkNearbyFile(ctx, nearby, f.mark.hasInodeOf):
			return false, nil
		case f.mark.headLength == 0, checkNearbyFile(ctx, nearby, f.mark.describesFile):
			match, matchingNames[trimCompressionExtension(nearby.name)] = nearby, true
		}
	}
	if len(matchingNames) != 1 {
		return len(matchingNames) > 1, nil
	}
	isIdentified := f.mark.headLength > 0 && checkNearbyFile(ctx, match, func(file *followedFile) (isIdentified bool) {
		isIdentified, err = f.isIdentifiedByHead(ctx, file, f.mark.headLength)
		return isIdentified
	})
	return !isIdentified, err
}

func (f *follower) getFollowerID() string { return computeHash([]byte(f.config.Table + " " + f.tag)) }

// updateMark keeps a mark in the catalog exactly while the follower has no open load.
func (f *follower) updateMark(ctx context.Context) error {
	switch {
	case f.mark == nil:
	case (len(f.openLoads) > 0 || f.isMarkedFileFinished()) && !f.mayHaveUnlistedGap() && !slices.ContainsFunc(f.files, f.awaitsFirstLine):
		if err := f.deleteMark(ctx); err != nil {
			return err
		}
	case f.pollCount > 1 && f.mayHaveRotatedUnseen():
		return f.findGapsAfterMark(ctx, f.mark, false)
	}
	if f.mark != nil || f.openLoads == nil || len(f.openLoads) > 0 {
		return nil
	}
	own, err := f.newMark()
	if err != nil {
		return err
	}
	return f.storeMark(ctx, own, own)
}

// isMarkedFileFinished reports whether the marked file has been renamed, and it and all other rotated files have been read.
func (f *follower) isMarkedFileFinished() bool {
	live := f.findLiveFile()
	return live != nil && !f.mark.describesFile(live) && slices.ContainsFunc(f.files, f.mark.describesFile) &&
		!slices.ContainsFunc(f.files, func(file *followedFile) bool { return !file.isLive && !file.loadedView.isFinal })
}

// deleteMark leaves f.mark set while a gap after it is pending.
func (f *follower) deleteMark(ctx context.Context) error {
	// The commits of this poll may have waited for the cluster through several rotations.
	if err := f.scanDirectory(ctx); err != nil || (len(f.openLoads) == 0 && !f.isMarkedFileFinished()) {
		return err
	}
	if err := f.findGapsAfterMark(ctx, f.mark, f.mark.headLength > 0); err != nil {
		return err
	}
	if err := f.storeGaps(ctx); err != nil || len(f.pendingGaps) > 0 {
		return err
	}
	encoded := f.mark.encode()
	f.mark = nil
	return f.config.Cluster.DeleteFollowerMark(ctx, f.getFollowerID(), encoded)
}

// findGapsAfterMark reports the later files with unfamiliar names, which no load proves
// to be this log's. requiresMarkedFile also reports the absence of the marked file.
func (f *follower) findGapsAfterMark(ctx context.Context, start *mark, requiresMarkedFile bool) error {
	isFound := start.inode == 0 || slices.ContainsFunc(f.files, start.mayDescribeFile)
	hasRotatedFile := slices.ContainsFunc(f.files, func(file *followedFile) bool { return file.isListed && !file.isLive })
	matchesOwnName := newOwnNameMatcher(filepath.Base(f.path))
	for _, nearby := range listNearbyFiles(filepath.Dir(f.path)) {
		if f.findOpenFile(nearby.info) != nil || !matchesOwnName(nearby.info.Name()) {
			continue
		}
		isOwn := f.isOwnRotatedFile(nearby)
		hasRotatedFile = hasRotatedFile || isOwn
		if getInode(nearby.info) != start.inode && !start.precedesFile(nearby.info) {
			continue
		}
		description, err := f.describeNearbyFile(ctx, nearby)
		if err == nil && !f.isNumberedLogBefore(start, description) {
			err = f.maybeAddUnclaimedFile(ctx, nearby, description, true)
		}
		if err != nil {
			return err
		}
		isFound = isFound || hasUnreadableExtension(nearby.name) || checkNearbyFile(ctx, nearby, start.describesFile) ||
			(isOwn && checkNearbyFile(ctx, nearby, start.mayDescribeFile))
	}
	// Unless the rotated files stay within the search, nothing shows whether a file without a record has been
	// filled, copied and truncated since, or how many files have had the name while the process was paused.
	if live := f.findLiveFile(); live != nil && start.inode != 0 && !hasRotatedFile {
		if start.describesFile(live) {
			isIdentified, err := f.isIdentifiedByHead(ctx, live, start.headLength)
			if err != nil {
				return err
			}
			isFound = isFound && (isIdentified || len(f.openLoads) > 0)
		} else if start == f.mark && getInode(live.info) != start.inode && f.watcher.mayHaveMissedFilesSince(f.previousPollTime) {
			isFound, requiresMarkedFile = false, true
		}
	}
	if requiresMarkedFile && !isFound {
		f.addMarkedFileGap(start)
	}
	return nil
}

// isIdentifiedByHead reports whether the first headLength bytes of file are more than a header and a banner, which each file of the log may have.
func (f *follower) isIdentifiedByHead(ctx context.Context, file *followedFile, headLength int) (bool, error) {
	// A banner alone may not show the format, so the current content decides if it has a record.
	if current, err := f.describeNearbyFile(ctx, nearbyFile{path: file.file.name}); err != nil || current != nil {
		return err == nil && headLength > current.banner.endOffset, err
	}
	head := readMarkedHead(file, min(headLength, markedHeadBytes))
	if !bytes.HasSuffix(head, []byte("\n")) {
		return headLength > 0, nil
	}
	parser, _, err := f.newParser(ctx, file.file.name, head, false)
	if errors.Is(err, errTableUnavailable) {
		return false, err
	}
	return !hasOnlyComments(head) && (err != nil || parser.GetHeaderLength() < len(head)), nil
}

func (f *follower) addMarkedFileGap(start *mark) {
	f.addGap(f.newGapWithoutFingerprint(f.path, start.encode()), "the file that a follower has started with is gone, or had no record and has changed; "+
		"if the log was rotated meanwhile, ingest the rotated files without --follow; then run loads --accept")
}
