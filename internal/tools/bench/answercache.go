package bench

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"

	"github.com/shardstat/shardstat/internal/tools/workload"
)

// answerCacheFile is the default CheckConfig.CachePath, in the directory of a local cluster that is kept.
const answerCacheFile = "correct-answers"

// answerDigest is the hexadecimal SHA-256 of an answer with its dataset, statement and snapshot.
// A query has one correct answer, so a set of the correct ones' digests is as good as the answers themselves.
type answerDigest string

func computeAnswerDigest(spec workload.Spec, answer *recordedAnswer) answerDigest {
	return answerDigest(fmt.Sprintf("%x", sha256.Sum256(fmt.Appendf(nil, "%+v %q %v %q", spec, answer.SQL, answer.RowCounts, answer.Answer))))
}

// readAnswerCache returns the digests in the file at path. An empty path or a missing file has none.
func readAnswerCache(path string) (map[answerDigest]bool, error) {
	content, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	digests := map[answerDigest]bool{}
	for line := range strings.FieldsSeq(string(content)) {
		digests[answerDigest(line)] = true
	}
	return digests, nil
}

// appendToAnswerCache does nothing if path is empty. A torn line matches no answer, which is then checked again.
func appendToAnswerCache(path string, digests []answerDigest) error {
	if path == "" {
		return nil
	}
	var lines []byte
	for _, digest := range digests {
		lines = append(append(lines, digest...), '\n')
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(lines)
	return errors.Join(err, file.Close())
}
