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
	moduleRoot = "../../.."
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

// isWithin reports whether directory is one of roots or lies below one.
func isWithin(directory string, roots []string) bool {
	return slices.ContainsFunc(roots, func(root string) bool { return directory == root || strings.HasPrefix(directory, root+"/") })
}

func TestPackagesDependOnlyOnTheirLowerLayers(t *testing.T) {
	const (
		model      = "base model rpc "
		algorithms = "query/aggregate query/expression query/grouped query/keyed query/narrowing query/nullsums query/plan query/postprocess " +
			"query/rank query/records query/topk query/weightbound "
	)
	// A rule covers the named directories and everything below them.
	rules := []struct {
		description       string
		packages, allowed []string
	}{
		{"base knows no other group", listInternal("base"), listInternal("base")},
		{"rpc knows no data", listInternal("rpc"), listInternal("base rpc")},
		{"the data model knows no subsystem", listInternal("model"), listInternal(model)},
		{"storage runs no query", listInternal("storage"), listInternal(model + "storage catalog")},
		{"the catalog knows no storage, and only the plan of a query", listInternal("catalog"), listInternal(model + "catalog query/expression query/plan")},
		{"queries know no catalog and no server", listInternal("query"), listInternal(model + "query storage")},
		{"ingest reaches the cluster through the public client", listInternal("ingest"), append(listInternal(model+"ingest storage/objectstore"), "client")},
		{"servers know no tool", listInternal("server"), append(listInternal(model+"catalog ingest query server storage"), "client")},
		{"tools reach the cluster through the public client", listInternal("tools"), append(listInternal(model+"tools server/pki"), "client")},
		{"the public client knows no server", []string{"client"}, listInternal("base/clock")},

		{"the algorithms know no storage and no routing", listInternal(algorithms + "query/sql"), listInternal(model + algorithms + "query/sql/syntax")},
		{"collective knows no query", listInternal("query/collective"), listInternal("base rpc model/snapshot storage/pagecache")},
		{"consensus knows no catalog", listInternal("catalog/consensus"), listInternal("base rpc catalog/consensus catalog/kv")},
		{"the store knows no catalog", listInternal("storage/store"), listInternal(model + "storage")},
		{
			"the reference shares only the dataset's types with the engine",
			listInternal("tools/workload/reference"),
			listInternal("base/crc32c base/errcode base/wire model/batch model/schema model/value tools/workload"),
		},
	}
	packages := loadModule(t)
	for _, rule := range rules {
		for _, root := range rule.packages {
			require.DirExists(t, filepath.Join(moduleRoot, root))
		}
		for directory := range packages {
			if !isWithin(directory, rule.packages) {
				continue
			}
			for _, dependency := range packages.listDependencies(t, directory) {
				assert.True(t, isWithin(dependency, rule.allowed), "%s, but %s depends on %s", rule.description, directory, dependency)
			}
		}
	}
}

// Package scan is the parent of its operators, so the rules above, which cover whole directory trees, cannot separate them.
func TestScanPackagesImportOnlyTheirLowerLayers(t *testing.T) {
	const root, shared = "internal/query/scan", "bufferpool grouping rowfilter "
	allowedSubpackages := map[string]string{
		".": "", "bufferpool": "", "scantest": "",
		"rowfilter":     "bufferpool",
		"grouping":      "bufferpool rowfilter",
		"derive":        shared,
		"rankscan":      shared,
		"recordscan":    shared,
		"topkscan":      shared,
		"aggregatescan": shared + "derive",
		"groupedscan":   shared + "aggregatescan",
		"keyedscan":     shared + "aggregatescan",
	}
	packages := loadModule(t)
	for directory := range packages {
		if !isWithin(directory, []string{root}) {
			continue
		}
		name, err := filepath.Rel(root, directory)
		require.NoError(t, err)
		require.Contains(t, allowedSubpackages, name, "%s has no import rule", directory)
		for _, imported := range packages.listImports(t, directory) {
			if subpackage, isSubpackage := strings.CutPrefix(imported, root+"/"); isSubpackage {
				assert.Contains(t, strings.Fields(allowedSubpackages[name]), subpackage, "%s must not import %s", directory, imported)
			}
		}
	}
}

func TestHistoryCheckerImportsNothingOfTheEngine(t *testing.T) {
	const root = "test/history"
	packages := loadModule(t)
	require.Contains(t, packages, root)
	for directory, loaded := range packages {
		if !strings.HasPrefix(directory, root) {
			continue
		}
		for _, path := range loaded.Imports {
			// The recorder runs a simulated Kafka cluster and its producer.
			isKafka := directory == root+"/recorder" &&
				(strings.HasPrefix(path, "github.com/twmb/franz-go/") || path == modulePath+"internal/tools/kafkatest/halfopen")
			isAllowed := !strings.Contains(path, ".") || strings.HasPrefix(path, modulePath+root) || isKafka
			assert.True(t, isAllowed, "%s imports %s, expected only the standard library", directory, path)
		}
	}
}

func TestAlgorithmsPerformNoIO(t *testing.T) {
	forbidden := append(listInternal("base/clock base/vfs catalog/consensus query/collective rpc/link rpc/tcp storage/store storage/wal"),
		"io/fs", "net", "net/http", "os", "os/exec", "syscall")
	packages := loadModule(t)
	directories := listInternal("catalog/placement catalog/state model/batch storage/segment " +
		"query/aggregate query/expression query/grouped query/keyed query/narrowing query/nullsums query/plan query/postprocess query/rank " +
		"query/sql query/topk query/weightbound")
	for directory := range packages {
		if isWithin(directory, listInternal("query/dayscan query/scan")) {
			directories = append(directories, directory)
		}
	}
	for _, directory := range directories {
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
