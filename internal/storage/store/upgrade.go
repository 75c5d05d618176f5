package store

import (
	"strings"

	"github.com/shardstat/shardstat/internal/model/snapshot"
)

// upgradeFileNames removes the day summaries of release 0.3.0 and the markers in which it recorded a restore,
// and moves the files that it had set aside as unverified.<label>.<file name> into the quarantine.
// Nothing reads those files, so the next start may repeat a step that fails.
func (s *Store) upgradeFileNames(names []string) {
	for _, name := range names {
		var err error
		switch fields := strings.Split(name, "."); {
		case fields[0] == "import" || fields[0] == "imported" || fields[len(fields)-1] == "summary":
			err = s.storedFiles.FS.Remove(s.getNamePath(name))
		case fields[0] == "unverified":
			id, ok := parseFileName(strings.Join(fields[max(0, len(fields)-2):], "."))
			file := quarantinedFile{id, snapshot.UnknownToken}
			// The files of two such copies can have the same name, and neither may replace the other.
			if ok && s.measureFile(s.getNamePath(file.formatName())) == 0 {
				err = s.renameIfPresent(name, file.formatName())
			}
		}
		if err != nil {
			s.config.Logger.Warn("cannot upgrade a file of release 0.3.0", "file", name, "error", err)
		}
	}
}
