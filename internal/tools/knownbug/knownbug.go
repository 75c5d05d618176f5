// Package knownbug marks the tests of open bugs, which KNOWN_ISSUES.md lists.
package knownbug

import (
	"strings"
	"testing"
)

// ExpectFailure takes the outcome of a check of the correct behavior. The test passes only if
// err contains symptom, so it fails once the bug is gone, and if the check fails for another cause.
// The check must trigger the bug in every run.
func ExpectFailure(t testing.TB, symptom string, err error) {
	t.Helper()
	switch {
	case err == nil:
		t.Errorf("the known bug %q is gone: assert the correct behavior, and remove %s from KNOWN_ISSUES.md", symptom, t.Name())
	case symptom == "" || !strings.Contains(err.Error(), symptom):
		t.Errorf("expected the known bug %q, got another failure: %v", symptom, err)
	default:
		t.Logf("known bug: %v", err)
	}
}
