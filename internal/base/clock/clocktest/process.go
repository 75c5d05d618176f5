package clocktest

import (
	"bytes"
	"flag"
	"os"
	"os/exec"
	"strings"
	"testing"
)

// DelegateToProcess starts the top-level test t in a child process, beside the later tests, and then reports that
// process's result. If it returns true, the caller must return. It is for long tests, which RunInBubble would
// otherwise run one after another on one thread. Without the race detector, or with -run, it returns false.
func DelegateToProcess(t *testing.T) bool {
	t.Helper()
	if !isRaceEnabled || flag.Lookup("test.run").Value.String() != "" {
		return false
	}
	arguments := []string{"-test.run=^" + t.Name() + "$", "-test.v"}
	flag.Visit(func(set *flag.Flag) {
		if !strings.HasPrefix(set.Name, "test.") || set.Name == "test.short" || set.Name == "test.timeout" {
			arguments = append(arguments, "-"+set.Name+"="+set.Value.String())
		}
	})
	var output bytes.Buffer
	child := exec.CommandContext(t.Context(), os.Args[0], arguments...)
	child.Stdout, child.Stderr = &output, &output
	if err := child.Start(); err != nil {
		t.Fatal(err)
	}
	t.Parallel()
	switch err := child.Wait(); {
	case err != nil:
		t.Fatalf("child process: %v\n%s", err, &output)
	case bytes.Contains(output.Bytes(), []byte("--- SKIP: "+t.Name()+" ")):
		t.Skip(&output)
	case !bytes.Contains(output.Bytes(), []byte("--- PASS: "+t.Name()+" ")):
		t.Fatalf("the child process did not run the test\n%s", &output)
	}
	return true
}
