package loader

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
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
	// The other fields describe the live file. inode is 0 if there was none, and modifiedTime is in Unix seconds.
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
	content, err := file.file.openText(inputView{size: file.info.Size()}, 0)
	if err != nil {
		return nil
	}
	defer content.Close()
	head := make([]byte, length)
	length, _, _ = readAvailable(content, head)
	return head[:length]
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
			modifiedTime: info.ModTime().Unix(), headLength: len(head), headHash: computeHash(head),
		}
	}
	for _, file := range f.files {
		if !file.wasLive {
			created.startTime = max(created.startTime, file.info.ModTime().UnixNano()+1)
		}
	}
	return created, nil
}

// describesFile reports whether file is the live file of the mark, or a copy of it.
func (m *mark) describesFile(file *followedFile) bool {
	// The next file of the log may have the same header or banner.
	if isSameFile := getInode(file.info) == m.inode && getBirthTime(file.file.file) == m.birthTime; m.headLength == 0 || (file.isLive && !isSameFile) {
		return isSameFile
	}
	head := readMarkedHead(file, min(m.headLength, markedHeadBytes))
	return file.info.ModTime().Unix() >= m.modifiedTime && computeHash(head) == m.headHash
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
	return f.findGapsAfterMark(ctx, *f.mark != *own)
}

func (f *follower) getFollowerID() string { return computeHash([]byte(f.config.Table + " " + f.tag)) }

// updateMark keeps a mark in the catalog exactly while the follower has no open load.
func (f *follower) updateMark(ctx context.Context) error {
	if f.mark == nil && f.openLoads != nil && len(f.openLoads) == 0 {
		own, err := f.newMark()
		if err != nil {
			return err
		}
		return f.storeMark(ctx, own, own)
	}
	if f.mark == nil || len(f.openLoads) == 0 || f.mayHaveUnlistedGap() {
		return nil
	}
	// The commits of this poll may have waited for the cluster through several rotations.
	if err := f.scanDirectory(ctx); err != nil {
		return err
	}
	if err := f.findGapsAfterMark(ctx, f.mark.headLength > 0); err != nil {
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
// to be this log's. If there are none, requiresMarkedFile reports the absence of the marked file.
func (f *follower) findGapsAfterMark(ctx context.Context, requiresMarkedFile bool) error {
	// A file that was empty cannot be recognized once it is compressed.
	isFound := f.mark.inode == 0 || slices.ContainsFunc(f.files, func(file *followedFile) bool {
		isLaterArchive := f.mark.precedesFile(file.info) && !file.file.isPlainText(inputView{size: file.info.Size()})
		return f.mark.describesFile(file) || (f.mark.headLength == 0 && isLaterArchive)
	})
	// Nothing shows whether an empty file has been filled, copied and truncated since, unless the log's copies stay in its directory.
	if f.mark.inode != 0 && f.mark.headLength == 0 && len(f.openLoads) == 0 && len(f.files) == 1 && f.files[0].isLive {
		isFound = false
	}
	pattern := compileOwnNamePattern(filepath.Base(f.path))
	for _, nearby := range listNearbyFiles(filepath.Dir(f.path)) {
		isMarked := getInode(nearby.info) == f.mark.inode
		if f.findOpenFile(nearby.info) != nil || pattern == nil || !pattern.MatchString(nearby.info.Name()) || (!isMarked && !f.mark.precedesFile(nearby.info)) {
			continue
		}
		description, err := f.describeNearbyFile(ctx, nearby)
		if err == nil {
			err = f.maybeAddUnclaimedFile(ctx, nearby, description, true)
		}
		if err != nil {
			return err
		}
		isFound = isFound || isMarked || description != nil || hasUnreadableExtension(nearby.name)
	}
	if requiresMarkedFile && !isFound {
		f.addGap(f.newGapWithoutFingerprint(f.path, f.mark.encode()), "the file that a follower has started with is gone, or was empty and has changed; "+
			"if the log was rotated meanwhile, ingest the rotated files without --follow; then run loads --accept")
	}
	return nil
}
