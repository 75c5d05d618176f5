package lint

import (
	"go/ast"
	"go/parser"
	"go/token"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// listUnrecoveredGoroutines returns the lines of a Go file that have a go statement, or name a group whose goroutines do not recover.
// source is the file's content, or nil to read it from path.
func listUnrecoveredGoroutines(t *testing.T, path string, source any) (lines []int) {
	positions := token.NewFileSet()
	file, err := parser.ParseFile(positions, path, source, parser.SkipObjectResolution)
	require.NoError(t, err)
	ast.Inspect(file, func(node ast.Node) bool {
		_, isUnrecovered := node.(*ast.GoStmt)
		if selector, isSelector := node.(*ast.SelectorExpr); isSelector {
			imported, isIdentifier := selector.X.(*ast.Ident)
			isUnrecovered = isIdentifier && (imported.Name == "errgroup" || imported.Name == "sync" && selector.Sel.Name == "WaitGroup")
		}
		if isUnrecovered {
			lines = append(lines, positions.Position(node.Pos()).Line)
		}
		return true
	})
	return lines
}

func TestEveryGoroutineHandlesItsPanic(t *testing.T) {
	for directory, loaded := range loadModule(t) {
		isProduct := strings.HasPrefix(directory, "cmd/") || strings.HasPrefix(directory, "internal/")
		isTestSupport := strings.HasPrefix(directory, "internal/tools/") || strings.HasSuffix(directory, "test") || directory == "internal/rpc/simnet"
		if !isProduct || isTestSupport || directory == "internal/base/panics" {
			continue
		}
		for _, name := range loaded.GoFiles {
			lines := listUnrecoveredGoroutines(t, filepath.Join(loaded.Dir, name), nil)
			assert.Empty(t, lines, "%s/%s must use panics.Go, panics.WaitGroup or panics.ErrorGroup at these lines", directory, name)
		}
	}
}

func TestUnrecoveredGoroutinesAreFound(t *testing.T) {
	for body, isRecovered := range map[string]bool{
		"panics.Go(panics.Exit, run)":             true,
		"var calls panics.WaitGroup":              true,
		"var mu sync.Mutex":                       true,
		"go run()":                                false,
		"var calls sync.WaitGroup":                false,
		"group, ctx := errgroup.WithContext(ctx)": false,
	} {
		assert.Equal(t, isRecovered, len(listUnrecoveredGoroutines(t, "example.go", "package p; func f() {"+body+"}")) == 0, body)
	}
}
