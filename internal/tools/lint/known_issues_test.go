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

	readme, err := os.ReadFile(filepath.Join(moduleRoot, "README.md"))
	require.NoError(t, err)
	_, section, hasSection := strings.Cut(string(readme), "\n## Known issues\n")
	require.True(t, hasSection)
	section, _, _ = strings.Cut(section, "\n## ")
	listed := regexp.MustCompile(`\bTest[A-Z]\w+`).FindAllString(section, -1)
	require.ElementsMatch(t, expectedFailures, listed, "list A has the functions that call ExpectFailure, and list B the tests in the README's known issues")
}
