package lint

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestKnownIssuesNameEveryExpectedFailure(t *testing.T) {
	var expectedFailures []string
	for _, loaded := range loadModule(t) {
		for _, name := range slices.Concat(loaded.TestGoFiles, loaded.XTestGoFiles) {
			source, err := os.ReadFile(filepath.Join(loaded.Dir, name))
			require.NoError(t, err)
			for _, function := range strings.Split(string(source), "\nfunc ")[1:] {
				if functionName, _, _ := strings.Cut(function, "("); functionName != t.Name() && strings.Contains(function, "knownbug.ExpectFailure(") {
					expectedFailures = append(expectedFailures, functionName)
				}
			}
		}
	}

	knownIssues, err := os.ReadFile(filepath.Join(moduleRoot, "KNOWN_ISSUES.md"))
	require.NoError(t, err)
	listed := regexp.MustCompile(`\bTest[A-Z]\w+`).FindAllString(string(knownIssues), -1)
	require.ElementsMatch(t, expectedFailures, listed, "list A has the functions that call ExpectFailure, and list B the tests in KNOWN_ISSUES.md")
}
