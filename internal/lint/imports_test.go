package lint

import (
	"errors"
	"go/build"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const (
	moduleRoot = "../.."
	modulePath = "github.com/shardstat/shardstat/"
)

// module holds the packages by directory. Test files are not part of it.
type module map[string]*build.Package

func loadModule(t *testing.T) module {
	packages := module{}
	require.NoError(t, filepath.WalkDir(moduleRoot, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.IsDir() || path == moduleRoot {
			return err
		}
		if strings.HasPrefix(entry.Name(), ".") || entry.Name() == "testdata" {
			return fs.SkipDir
		}
		loaded, err := build.ImportDir(path, 0)
		if _, hasNoSource := errors.AsType[*build.NoGoError](err); hasNoSource {
			return nil
		}
		packages[strings.TrimPrefix(filepath.ToSlash(path), moduleRoot+"/")] = loaded
		return err
	}))
	return packages
}

// listImports returns what directory imports. A package of the module is named by its directory.
func (m module) listImports(t *testing.T, directory string) (imports []string) {
	require.NotNil(t, m[directory], "a rule names package %s, which does not exist", directory)
	for _, path := range m[directory].Imports {
		imports = append(imports, strings.TrimPrefix(path, modulePath))
	}
	return imports
}

// listDependencies returns the packages of the module that directory imports, directly or not.
func (m module) listDependencies(t *testing.T, directory string) (dependencies []string) {
	for pending := m.listImports(t, directory); len(pending) > 0; pending = pending[1:] {
		if next := pending[0]; m[next] != nil && !slices.Contains(dependencies, next) {
			dependencies, pending = append(dependencies, next), append(pending, m.listImports(t, next)...)
		}
	}
	return dependencies
}

// listInternal returns the directories of the space-separated packages below internal/.
func listInternal(names string) (directories []string) {
	for name := range strings.FieldsSeq(names) {
		directories = append(directories, "internal/"+name)
	}
	return directories
}

func TestPackagesDependOnlyOnTheirLowerLayers(t *testing.T) {
	const (
		leaves     = "bitpack clock crc32c errcode keyhash link lru radix saturating value vfs wakeup wire "
		dataModel  = leaves + "batch calendar rpc schema snapshot "
		algorithms = dataModel + "aggregate finish plan rank rowcodec topk "
	)
	rules := []struct {
		description       string
		packages, allowed []string
	}{
		{"a leaf imports no other package", listInternal(leaves), nil},
		{"the data model knows no subsystem", listInternal(dataModel), listInternal(dataModel)},
		{"the algorithms know no storage and no routing", listInternal(algorithms + "sql"), listInternal(algorithms)},
		{"collective knows no query", listInternal("collective"), listInternal("clock errcode keyhash lru radix rpc snapshot wire")},
		{"consensus knows no catalog", listInternal("consensus"), listInternal(leaves + "kv rpc")},
		{"the store knows no catalog and no query", listInternal("store"), listInternal(dataModel + "segment wal")},
		{"the public client knows no server", []string{"client"}, listInternal("clock")},
		{
			"the reference shares only the dataset's types with the engine",
			listInternal("workload/reference"), listInternal("batch crc32c errcode schema value wire workload"),
		},
	}
	packages := loadModule(t)
	for _, rule := range rules {
		for _, directory := range rule.packages {
			for _, dependency := range packages.listDependencies(t, directory) {
				assert.Contains(t, rule.allowed, dependency, "%s, but %s depends on %s", rule.description, directory, dependency)
			}
		}
	}
}

func TestHistoryCheckerImportsOnlyTheStandardLibrary(t *testing.T) {
	const root = "test/history"
	packages := loadModule(t)
	require.Contains(t, packages, root)
	for directory, loaded := range packages {
		if !strings.HasPrefix(directory, root) {
			continue
		}
		for _, path := range loaded.Imports {
			isAllowed := !strings.Contains(path, ".") || strings.HasPrefix(path, modulePath+root)
			assert.True(t, isAllowed, "%s imports %s, expected only the standard library", directory, path)
		}
	}
}

func TestAlgorithmsPerformNoIO(t *testing.T) {
	forbidden := append(listInternal("clock collective consensus link rpc/tcp store vfs wal"), "io/fs", "net", "net/http", "os", "os/exec", "syscall")
	packages := loadModule(t)
	for _, directory := range listInternal("aggregate batch catalog/state finish placement plan rank scan segment sql topk") {
		for _, imported := range packages.listImports(t, directory) {
			assert.NotContains(t, forbidden, imported, "%s performs no I/O", directory)
		}
	}
}

func TestExecutableContainsNoTestSupport(t *testing.T) {
	for _, dependency := range loadModule(t).listDependencies(t, "cmd/shardstat") {
		isTestSupport := strings.HasPrefix(dependency, "test/") || strings.HasSuffix(dependency, "test") || dependency == "internal/rpc/simnet"
		assert.False(t, isTestSupport, "cmd/shardstat depends on %s", dependency)
	}
}

func TestEveryPackageHasDocComment(t *testing.T) {
	packages := loadModule(t)
	for _, directory := range slices.Sorted(maps.Keys(packages)) {
		if len(packages[directory].GoFiles) > 0 {
			assert.NotEmpty(t, packages[directory].Doc, "%s has no doc comment", directory)
		}
	}
}
