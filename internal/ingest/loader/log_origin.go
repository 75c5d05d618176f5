package loader

import (
	"context"
	"fmt"
	"slices"
	"strconv"
)

// A directory link in a followed path may get another target. The log keeps its label and its marks, which belong to
// the path that it had at the first start. The origin mark of the given path records that one.

// resolveOrigin sets log.start, and log.origin to the path of that mark. It changes neither if no follower has ever run on the log.
func (l *Loader) resolveOrigin(ctx context.Context, log *logIdentity) error {
	origins := slices.Compact([]string{log.givenPath, log.path})
	encoded, err := l.config.Cluster.GetFollowerMark(ctx, l.getMarkID("origin", log.givenPath))
	if err != nil {
		return err
	}
	if encoded != "" {
		recorded, err := strconv.Unquote(encoded)
		if err != nil {
			return fmt.Errorf("the follower's origin mark %.100q is not a quoted path", encoded)
		}
		origins = slices.Insert(origins, 0, recorded)
	}
	for _, origin := range origins {
		start, err := l.getStartMark(ctx, origin)
		if err != nil {
			return err
		}
		if start != nil {
			log.origin, log.start = origin, start
			return nil
		}
	}
	return nil
}

// storeOriginMark keeps an existing mark.
func (f *follower) storeOriginMark(ctx context.Context) error {
	if f.log.origin == f.log.givenPath {
		return nil
	}
	_, err := f.config.Cluster.CreateFollowerMark(ctx, f.getMarkID("origin", f.log.givenPath), strconv.QuoteToASCII(f.log.origin))
	return err
}

// updateLogPath resolves the given path again. The files in the previous directory stay open until they are finished.
func (f *follower) updateLogPath() {
	path, _ := resolvePath(f.log.givenPath) // An absolute path has no error.
	if path == f.log.path {
		return
	}
	f.log.path, f.needsSearch = path, true
	for _, file := range f.files {
		file.log = f.log
	}
}
