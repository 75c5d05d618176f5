package lint

import (
	"go/ast"
	"go/parser"
	"go/token"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// isCallOf reports whether statement only calls a method or an imported function with one of names.
func isCallOf(statement ast.Stmt, names ...string) bool {
	if expression, isExpression := statement.(*ast.ExprStmt); isExpression {
		if call, isCall := expression.X.(*ast.CallExpr); isCall {
			selector, isSelector := call.Fun.(*ast.SelectorExpr)
			return isSelector && slices.Contains(names, selector.Sel.Name)
		}
	}
	return false
}

// canPanic is false for a statement that only reads, compares, adds and assigns variables and fields.
func canPanic(statement ast.Stmt) (result bool) {
	ast.Inspect(statement, func(node ast.Node) bool {
		switch node := node.(type) {
		case *ast.CallExpr:
			function, isIdentifier := node.Fun.(*ast.Ident)
			result = result || !isIdentifier || !slices.Contains([]string{"append", "clear", "delete", "int64", "len", "max", "min"}, function.Name)
		case *ast.BinaryExpr:
			result = result || node.Op == token.QUO || node.Op == token.REM
		case *ast.AssignStmt:
			result = result || node.Tok == token.QUO_ASSIGN || node.Tok == token.REM_ASSIGN
		case *ast.IndexExpr, *ast.SliceExpr, *ast.StarExpr, *ast.TypeAssertExpr, *ast.SendStmt, *ast.RangeStmt:
			result = true
		}
		return !result
	})
	return result
}

// isUnlockedAfterPanic reports whether the statements after a lock unlock it, or defer that, before any of them can panic.
func isUnlockedAfterPanic(statements []ast.Stmt) bool {
	for _, statement := range statements {
		if deferred, isDeferred := statement.(*ast.DeferStmt); isDeferred {
			statement = &ast.ExprStmt{X: deferred.Call}
		}
		if isCallOf(statement, "Unlock", "RUnlock", "unlock") {
			return true
		} else if canPanic(statement) {
			return false
		}
	}
	return false
}

// listUnsafeLocks returns the lines of a Go file at which it takes a lock that a panic would leave locked.
// source is the file's content, or nil to read it from path.
func listUnsafeLocks(t *testing.T, path string, source any) (lines []int) {
	positions := token.NewFileSet()
	file, err := parser.ParseFile(positions, path, source, parser.SkipObjectResolution)
	require.NoError(t, err)
	ast.Inspect(file, func(node ast.Node) bool {
		var statements []ast.Stmt
		switch node := node.(type) {
		case *ast.FuncDecl:
			return node.Name.Name != "lock" // It returns with the mutex locked, and its callers are checked.
		case *ast.BlockStmt:
			statements = node.List
		case *ast.CaseClause:
			statements = node.Body
		case *ast.CommClause:
			statements = node.Body
		}
		for index, statement := range statements {
			if isCallOf(statement, "Lock", "RLock", "lock") && !isUnlockedAfterPanic(statements[index+1:]) {
				lines = append(lines, positions.Position(statement.Pos()).Line)
			}
		}
		return true
	})
	return lines
}

// A node recovers from the panic of a request, so a mutex that the request left locked would block the node forever.
func TestPanicCannotLeaveAMutexLocked(t *testing.T) {
	for directory, loaded := range loadModule(t) {
		isNodeCode := strings.HasPrefix(directory, "internal/") && !strings.HasPrefix(directory, "internal/tools/") &&
			!strings.HasPrefix(directory, "internal/ingest/loader") && !strings.HasSuffix(directory, "test") && directory != "internal/rpc/simnet"
		for _, name := range loaded.GoFiles {
			if isNodeCode {
				assert.Empty(t, listUnsafeLocks(t, filepath.Join(loaded.Dir, name), nil), "%s/%s must defer the unlock, or use panics.RunLocked, at these lines", directory, name)
			}
		}
	}
}

func TestUnsafeLocksAreFound(t *testing.T) {
	for body, isSafe := range map[string]bool{
		"mu.Lock(); defer mu.Unlock(); run()":                     true,
		"mu.Lock(); s.end = max(s.end, end); mu.Unlock(); run()":  true,
		"mu.Lock(); run(); mu.Unlock()":                           false,
		"mu.Lock(); run(); defer mu.Unlock()":                     false,
		"mu.RLock(); first := list[0]; mu.RUnlock()":              false,
		"cpu.Lock(ctx, &mu); mean = sum / count; mu.Unlock()":     false,
		"switch { default: mu.Lock(); s.flush(); mu.Unlock() }":   false,
		"go func() { mu.Lock(); if ok { run() }; mu.Unlock() }()": false,
		"if ok { mu.Lock() }; run()":                              false,
	} {
		assert.Equal(t, isSafe, len(listUnsafeLocks(t, "example.go", "package p; func f() {"+body+"}")) == 0, body)
	}
}
