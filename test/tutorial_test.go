package test

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/tools/localcluster/clustertest"
)

var (
	consoleBlockPattern = regexp.MustCompile("(?s)```console\n(.*?)```")
	// A command continues on further lines only within double quotes.
	commandPattern     = regexp.MustCompile(`(?m)^\$ ((?:[^"\n]|"[^"]*")*)\n`)
	placeholderPattern = regexp.MustCompile(`<([a-z]+)>`)
	serverPattern      = regexp.MustCompile(`export (SHARDSTAT_SERVER=\S+)\n`)
)

const tutorialTimeout, tutorialPollInterval = time.Minute, 100 * time.Millisecond

// tutorialStep is one command of the tutorial, with the output that the page shows for it.
type tutorialStep struct{ command, expectedOutput string }

// tutorialShell runs the steps as a reader would, in a directory that stands for the clone.
type tutorialShell struct {
	t         *testing.T
	directory string
	// environment names the cluster once it has started.
	environment []string
	// values has the text that each placeholder, such as <receipt>, matched when it first appeared in an output.
	values map[string]string
}

func TestTutorialPrintsWhatItShows(t *testing.T) {
	t.Parallel()
	shell := &tutorialShell{t: t, directory: t.TempDir(), values: map[string]string{}}
	for _, name := range []string{"go.mod", "go.sum", "examples"} {
		target, err := filepath.Abs(filepath.Join("..", name))
		require.NoError(t, err)
		require.NoError(t, os.Symlink(target, filepath.Join(shell.directory, name)))
	}
	for _, step := range readTutorial(t) {
		switch {
		case step.command == "go build ./cmd/shardstat":
			// A build in another directory would not use the build cache.
			require.NoError(t, os.Symlink(clustertest.BuildBinary(t), filepath.Join(shell.directory, "shardstat")))
		case strings.HasPrefix(step.command, "./shardstat cluster up"):
			shell.startCluster(step)
		case step.command == "./shardstat status":
			require.EventuallyWithT(t, func(attempt *assert.CollectT) { shell.runStep(attempt, step) }, tutorialTimeout, tutorialPollInterval)
		default:
			shell.runStep(t, step)
		}
	}
	require.Contains(t, shell.values, "receipt", "the steps must include the bill")
}

func readTutorial(t *testing.T) (steps []tutorialStep) {
	page, err := os.ReadFile("../docs/tutorial.md")
	require.NoError(t, err)
	for _, block := range consoleBlockPattern.FindAllStringSubmatch(string(page), -1) {
		outputs := commandPattern.Split(block[1], -1)[1:]
		for index, command := range commandPattern.FindAllStringSubmatch(block[1], -1) {
			steps = append(steps, tutorialStep{command[1], outputs[index]})
		}
	}
	return steps
}

func (s *tutorialShell) newCommand(script string) *exec.Cmd {
	command := exec.CommandContext(s.t.Context(), "bash", "-e", "-c", s.substituteValues(script))
	command.Dir, command.Env = s.directory, append(os.Environ(), s.environment...)
	return command
}

func (s *tutorialShell) substituteValues(text string) string {
	for name, value := range s.values {
		text = strings.ReplaceAll(text, "<"+name+">", value)
	}
	return text
}

// startCluster runs step in the background until the test ends. It uses free ports, because other clusters may share the machine.
func (s *tutorialShell) startCluster(step tutorialStep) {
	log, err := os.Create(filepath.Join(s.directory, "cluster.log"))
	require.NoError(s.t, err)
	defer log.Close()
	command := s.newCommand("exec " + step.command + " --free-ports")
	command.Stderr = log
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGINT) }
	require.NoError(s.t, command.Start())
	s.t.Cleanup(func() { _ = command.Wait() })

	require.EventuallyWithT(s.t, func(attempt *assert.CollectT) {
		output, err := os.ReadFile(log.Name())
		require.NoError(attempt, err)
		server := serverPattern.FindSubmatch(output)
		require.NotNil(attempt, server, "%s", output)
		s.requireOutput(attempt, tutorialStep{step.command, step.expectedOutput + "...\n"}, string(output))
		s.environment = []string{string(server[1])}
	}, tutorialTimeout, tutorialPollInterval)
}

func (s *tutorialShell) runStep(t require.TestingT, step tutorialStep) {
	if strings.Contains(step.command, "./shardstat") {
		require.NotEmpty(t, s.environment, "%s would reach the default ports", step.command)
	}
	output, err := s.newCommand(step.command).CombinedOutput()
	require.NoError(t, err, "%s\n%s", step.command, output)
	s.requireOutput(t, step, string(output))
}

// requireOutput compares output with the page, where a line of three dots stands for any lines, and three dots within a line for any text.
func (s *tutorialShell) requireOutput(t require.TestingT, step tutorialStep, output string) {
	source := regexp.QuoteMeta(s.substituteValues(step.expectedOutput))
	source = regexp.MustCompile(`(?m)^\\\.\\\.\\\.\n`).ReplaceAllLiteralString(source, `(?:.*\n)*`)
	source = placeholderPattern.ReplaceAllString(strings.ReplaceAll(source, `\.\.\.`, `.*`), `(?P<$1>\S+)`)
	pattern := regexp.MustCompile(`^` + source + `$`)
	match := pattern.FindStringSubmatch(output)
	require.NotNil(t, match, "$ %s\nexpected:\n%s\nactual:\n%s", step.command, step.expectedOutput, output)
	for index, name := range pattern.SubexpNames()[1:] {
		s.values[name] = match[1+index]
	}
}
