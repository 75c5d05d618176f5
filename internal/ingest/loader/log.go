package loader

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/shardstat/shardstat/client"
)

const (
	// pipeLogLabel is the Log of every load that a pipe has begun, so that the catalog exempts no pipe from another.
	pipeLogLabel = "-"
	// maxLogLabelBytes keeps a load's attributes within the limit of the catalog.
	maxLogLabelBytes = 1024
)

// logIdentity is the log to which a file belongs: a path, with its rotated names.
type logIdentity struct {
	// path is the result of resolvePath for the live file, and givenPath the absolute path with its links. Both are empty for a pipe.
	path, givenPath string
	// origin identifies the log. It is the value that path had at the first start of a follower, or else path.
	origin string
	// start is nil unless a follower has ever run on path.
	start *startMark
	// legacyHash is the hash by which releases 0.2.0 and 0.3.0 tagged the loads of a followed path.
	legacyHash string
}

// getLabel returns the value of client.Provenance.Log.
func (l logIdentity) getLabel() string {
	label := strconv.QuoteToASCII(l.origin)
	if len(label) > maxLogLabelBytes {
		return computeHash([]byte(l.origin))
	}
	return label[1 : len(label)-1]
}

// resolvePath returns an absolute path whose directory is no symbolic link. The file itself may be one that each rotation changes.
func resolvePath(path string) (string, error) {
	path, err := filepath.Abs(path)
	if directory, linkErr := filepath.EvalSymlinks(filepath.Dir(path)); linkErr == nil {
		path = filepath.Join(directory, filepath.Base(path))
	}
	return path, err
}

// newLogIdentity returns the log whose live file is at path. It does not set start.
func (l *Loader) newLogIdentity(path string) (logIdentity, error) {
	resolved, err := resolvePath(path)
	unresolved, _ := filepath.Abs(path) // resolvePath has returned the same error.
	return logIdentity{path: resolved, givenPath: unresolved, origin: resolved, legacyHash: l.hashWithSource([]byte(unresolved))}, err
}

// findLog returns the log of a file that is loaded without --follow. A name with a number or a date counts as rotated only if its
// live file exists or is followed. The chunks of a CDN, such as cust.202401311000-1100-0.gz, have such names and overlapping times.
func (l *Loader) findLog(ctx context.Context, path string) (logIdentity, error) {
	directory, name := filepath.Split(path)
	own, err := l.newLogIdentity(directory + trimCompressionExtension(name))
	if err == nil {
		err = l.resolveOrigin(ctx, &own)
	}
	if err != nil || own.start != nil {
		return own, err
	}
	for _, liveName := range listLiveNames(name) {
		live, err := l.newLogIdentity(directory + liveName)
		if err == nil {
			err = l.resolveOrigin(ctx, &live)
		}
		if err != nil {
			return logIdentity{}, err
		}
		if _, statErr := os.Lstat(live.path); (statErr == nil || live.start != nil) && isRotatedFrom(live.path, name) {
			return live, nil
		}
	}
	return own, nil
}

// isRotatedFrom reports whether the usual name belongs to the log at livePath.
func isRotatedFrom(livePath, name string) bool {
	names := []string{name}
	if _, number := cutRotationNumber(name, filepath.Base(livePath)); number > 1 {
		listed, _ := listFileNames(filepath.Dir(livePath)) // Without the listing, the file is a log of its own.
		names = append(names, listed...)
	}
	return slices.Contains(newRotationNames(filepath.Base(livePath), nil).selectRotated(names), name)
}

// SplitRotatedPaths separates the paths to follow from their rotated files, which a pattern such as access.log* also yields.
// rotatedPaths is the value for Config.RotatedPaths.
func SplitRotatedPaths(paths []string) (followedPaths, rotatedPaths []string) {
	isGiven := map[string]bool{}
	for _, path := range paths {
		isGiven[filepath.Clean(path)] = true
	}
	for _, path := range paths {
		directory, name := filepath.Split(filepath.Clean(path))
		if slices.ContainsFunc(listLiveNames(name), func(liveName string) bool {
			return isGiven[directory+liveName] && (isRotatedFrom(directory+liveName, name) || hasUnreadableExtension(name))
		}) {
			rotatedPaths = append(rotatedPaths, path)
		} else {
			followedPaths = append(followedPaths, path)
		}
	}
	return followedPaths, rotatedPaths
}

// formatAliasTag returns the tag of a load that belongs to the log with label, although its Log or its source is another.
func (l *Loader) formatAliasTag(label string) string {
	return aliasTagPrefix + l.hashWithSource([]byte(label))
}

// isLoadOfLog reports whether load was stored from a file of log.
func (l *Loader) isLoadOfLog(load client.Load, log logIdentity) bool {
	switch label := log.getLabel(); {
	case log.path == "":
		return false
	case slices.Contains(load.Tags, l.formatAliasTag(label)), hasLegacyTagOf(load, log):
		return true
	case load.Log != "":
		return load.Log == label && load.Source == formatLabel(l.config.Source) && load.Shard == l.config.Shard
	}
	path := getLoadedPath(load)
	if !filepath.IsAbs(path) {
		return false
	}
	path, _ = resolvePath(path) // An absolute path has no error.
	return trimCompressionExtension(path) == log.path || (isUsualName(path, log.path) && isRotatedFrom(log.path, filepath.Base(path)))
}

// getLogPath returns the path of the live file of load. For a load of an earlier release it is the file's path as it was given.
func getLogPath(load client.Load) string {
	if load.Log == "" {
		return getLoadedPath(load)
	}
	return parseLabel(load.Log)
}

func getLoadedPath(load client.Load) string {
	return parseLabel(strings.TrimPrefix(load.Name, getSource(load)+":"))
}

// getSource also covers the loads of release 0.1.0, which have their source only in their name.
func getSource(load client.Load) string {
	if source, _, _ := strings.Cut(load.Name, ":"); load.Source == "" && load.Log == "" {
		return source
	}
	return load.Source
}

// formatLoadName returns the text that identifies a file to people.
func (l *Loader) formatLoadName(path string) string { return formatLabel(l.config.Source + ":" + path) }

// formatLabel returns the end of text in ASCII, to fit in a header.
func formatLabel(text string) string {
	const maxLength = 200
	label := strings.Trim(strconv.QuoteToASCII(text), `"`)
	return label[max(0, len(label)-maxLength):]
}

// parseLabel returns "" for a label that has lost a part of an escape sequence.
func parseLabel(label string) string {
	text, _ := strconv.Unquote(`"` + label + `"`)
	return text
}

// mayBeCopyOfLog reports whether one of the file's log and that of load may be a copy of the other, which a pattern such as access.log*
// has made a followed log too. Its name then extends the other's, as access.log.old does. A path with rotated files of its own is a log.
func (f *fileLoad) mayBeCopyOfLog(load client.Load) bool {
	shorter, longer := min(f.log.path, getLogPath(load)), max(f.log.path, getLogPath(load))
	if shorter == "" || !strings.HasPrefix(longer, shorter) {
		return false
	}
	names, _ := listFileNames(filepath.Dir(longer)) // Without the listing, the path has no known rotated file.
	return !slices.ContainsFunc(names, func(name string) bool { return isUsualName(name, filepath.Base(longer)) })
}
