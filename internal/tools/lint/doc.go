// Package lint checks the repository's structural rules, as tests.
package lint
