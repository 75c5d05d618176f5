package lint

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"
)

var patchedFilePattern = regexp.MustCompile(`(?m)^\+\+\+ b/(.+)$`)

// applyMutation applies a patch to copies of its files. It returns the path of each copy, by the path of its original.
func applyMutation(t *testing.T, root, patchPath string) (copyByOriginal map[string]string) {
	patch, err := os.ReadFile(patchPath)
	require.NoError(t, err)
	directory, copyByOriginal := t.TempDir(), map[string]string{}
	for _, match := range patchedFilePattern.FindAllStringSubmatch(string(patch), -1) {
		originalPath, copyPath := filepath.Join(root, match[1]), filepath.Join(directory, match[1])
		source, err := os.ReadFile(originalPath)
		require.NoError(t, err)
		require.NoError(t, os.MkdirAll(filepath.Dir(copyPath), 0o700))
		require.NoError(t, os.WriteFile(copyPath, source, 0o600))
		copyByOriginal[originalPath] = copyPath
	}
	require.NotEmpty(t, copyByOriginal, "the patch changes no file")
	command := exec.CommandContext(t.Context(), "git", "-C", directory, "apply", patchPath)
	// Within an enclosing repository, git would silently skip the paths outside directory.
	command.Env = append(os.Environ(), "GIT_CEILING_DIRECTORIES="+filepath.Dir(directory))
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
	return copyByOriginal
}

// test/simulation/mutate.sh is too slow for CI, so without this test a refactoring would break its patches unnoticed.
func TestEveryMutationAppliesAndCompiles(t *testing.T) {
	root, err := filepath.Abs(moduleRoot)
	require.NoError(t, err)
	patchPaths, err := filepath.Glob(filepath.Join(root, "test/simulation/mutations/*.patch"))
	require.NoError(t, err)
	require.NotEmpty(t, patchPaths)
	for _, patchPath := range patchPaths {
		t.Run(filepath.Base(patchPath), func(t *testing.T) {
			copyByOriginal := applyMutation(t, root, patchPath)
			if testing.Short() {
				return // Only the full tier compiles the patched packages.
			}
			overlay, err := json.Marshal(map[string]any{"Replace": copyByOriginal})
			require.NoError(t, err)
			overlayPath := filepath.Join(t.TempDir(), "overlay.json")
			require.NoError(t, os.WriteFile(overlayPath, overlay, 0o600))
			arguments := []string{"build", "-C", root, "-overlay", overlayPath}
			for originalPath := range copyByOriginal {
				arguments = append(arguments, filepath.Dir(originalPath))
			}
			output, err := exec.CommandContext(t.Context(), "go", arguments...).CombinedOutput()
			require.NoError(t, err, "%s", output)
		})
	}
}
