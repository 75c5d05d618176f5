package loader

import (
	"cmp"
	"context"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// The limits of the search for a rotated file. A file beyond them is reported as a gap.
const (
	// maxSearchDepth is the number of directories below the followed file's, as in archive/2024-03/.
	maxSearchDepth = 2
	// maxSearchEntries are listed, and the maxSearchFiles most recently modified are read.
	maxSearchEntries = 100_000
	maxSearchFiles   = 1000
)

// dateNameExpression matches a weekday or a month.
const dateNameExpression = `(?i:(?:mon|tues|wednes|thurs|fri|satur|sun)day|mon|tue|wed|thu|fri|sat|sun|` +
	`jan(?:uary)?|feb(?:ruary)?|mar(?:ch)?|apr(?:il)?|may|june?|july?|aug(?:ust)?|sep(?:tember)?|oct(?:ober)?|nov(?:ember)?|dec(?:ember)?)`

var (
	digitsPattern   = regexp.MustCompile(`\d+`)
	dateNamePattern = regexp.MustCompile(dateNameExpression)
	// unreadableExtensions are those of the compression formats that the loader does not read.
	unreadableExtensions = []string{".bz2", ".xz", ".lzma", ".lz", ".lz4", ".br", ".Z", ".zip", ".7z"}
)

// addDisplacedFiles searches near the followed path for a file that begins like the load. With
// addsSiblings it also adds the files whose names differ from that file's only in their numbers or dates,
// because the log may have been rotated more than once while no follower ran.
func (f *follower) addDisplacedFiles(ctx context.Context, loadID string, addsSiblings bool) error {
	if f.beginsLikeLoad(ctx, f.path, loadID) {
		return nil
	}
	directory := filepath.Dir(f.path)
	names := listNearbyFiles(directory)
	index := slices.IndexFunc(names[:min(len(names), maxSearchFiles)], func(name string) bool {
		return f.beginsLikeLoad(ctx, filepath.Join(directory, name), loadID)
	})
	if index < 0 {
		return ctx.Err()
	}
	f.addDisplacedPath(filepath.Join(directory, names[index]))
	siblingPattern, isOwnScheme := newSiblingPattern(names[index], filepath.Base(f.path))
	for otherIndex, name := range names {
		switch path := filepath.Join(directory, name); {
		case !addsSiblings || otherIndex == index || siblingPattern == nil || !siblingPattern.MatchString(name) || path == filepath.Clean(f.path):
		case isOwnScheme:
			f.addDisplacedPath(path)
		case otherIndex < index || name > names[index]:
			f.openLoads[loadID].unclaimedPath = path
		}
	}
	return nil
}

// findUnreadableSibling returns a file that was rotated after file and compressed in a format that the loader does not read, or "".
func (f *follower) findUnreadableSibling(file *followedFile) string {
	directory, name := filepath.Split(file.file.name)
	siblingPattern, _ := newSiblingPattern(name, filepath.Base(f.path))
	entries, _ := os.ReadDir(filepath.Clean(directory)) // A file was just opened in it.
	for _, entry := range entries {
		extension := filepath.Ext(entry.Name())
		if siblingPattern == nil || !slices.Contains(unreadableExtensions, extension) || !siblingPattern.MatchString(strings.TrimSuffix(entry.Name(), extension)) {
			continue
		}
		if info, err := entry.Info(); err == nil && !info.ModTime().Before(file.info.ModTime()) {
			return directory + entry.Name()
		}
	}
	return ""
}

func (f *follower) addDisplacedPath(path string) {
	if !slices.Contains(f.displacedPaths, path) {
		f.displacedPaths = append(f.displacedPaths, path)
	}
}

// beginsLikeLoad is false after any error, since most files in a log directory are not this log.
func (f *follower) beginsLikeLoad(ctx context.Context, path, loadID string) bool {
	file, err := openInput(ctx, path)
	if err != nil {
		return false
	}
	defer file.close()
	view, _, err := file.getView()
	if err != nil {
		return false
	}
	view.isFinal = true
	head, err := f.readHead(ctx, file, view)
	return err == nil && strings.HasPrefix(loadID, head.fingerprint)
}

// listNearbyFiles returns the relative paths of the regular files in and below directory, most recently modified first.
func listNearbyFiles(directory string) []string {
	var names []string
	timeByName := map[string]int64{}
	// The callback returns no error, and skips what it cannot read.
	_ = fs.WalkDir(os.DirFS(directory), ".", func(name string, entry fs.DirEntry, walkErr error) error {
		switch {
		case len(names) == maxSearchEntries:
			return fs.SkipAll
		case walkErr != nil || (entry.IsDir() && strings.Count(name, "/") >= maxSearchDepth):
			return fs.SkipDir
		}
		if info, err := entry.Info(); err == nil && info.Mode().IsRegular() {
			names, timeByName[name] = append(names, name), info.ModTime().UnixNano()
		}
		return nil
	})
	slices.SortStableFunc(names, func(a, b string) int { return cmp.Compare(timeByName[b], timeByName[a]) })
	return names
}

// newSiblingPattern matches the names that the same rotation scheme gives other files, and is nil if rotatedName
// is not UTF-8. The numbers in the followed file's own name are fixed, so web1.log never claims the files of
// web2.log. isOwnScheme is false if rotatedName does not contain that name, so that other logs may share the scheme.
func newSiblingPattern(rotatedName, followedName string) (pattern *regexp.Regexp, isOwnScheme bool) {
	generalize := func(text string) string {
		return dateNamePattern.ReplaceAllLiteralString(digitsPattern.ReplaceAllLiteralString(regexp.QuoteMeta(text), `\d+`), dateNameExpression)
	}
	rotatedName = strings.TrimSuffix(strings.TrimSuffix(rotatedName, ".gz"), ".zst")
	expression, stem := generalize(rotatedName), strings.TrimSuffix(followedName, filepath.Ext(followedName))
	before, after, found := strings.Cut(rotatedName, stem)
	if isOwnScheme = found && strings.IndexAny(after, "0123456789") != 0; isOwnScheme {
		expression = generalize(before) + regexp.QuoteMeta(stem) + generalize(after)
	}
	pattern, _ = regexp.Compile(`^` + expression + `(\.gz|\.zst)?$`)
	return pattern, isOwnScheme
}
