package loader

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/ingest/logformat"
	"github.com/shardstat/shardstat/internal/ingest/remotetable"
	"github.com/shardstat/shardstat/internal/model/loadtag"
)

// The files testdata/*.txt hold scenarios that run the real loader against a real cluster. "=== NAME" begins one, and each further
// line is a command, or a comment after "#". A line "for X in A B" repeats the scenario with $X replaced by each value.
//
// Files, with the terms of script_text_test.go. A name that ends like an archive or in .parquet gets that encoding:
//
//	append FILE TERMS...    write FILE TERMS... (same inode)    replace FILE TERMS... (new inode)    raw FILE TERMS... (append, not encoded)
//	mv A B    cp A B    ln A B    symlink A B    rm FILE    compress FILE EXTENSION    shorten FILE BYTES    age FILE DURATION
//	hold FILE (open it for writing)    append-held TERMS...    release
//
// Loaders, with the flags of parseFlags. "! TEXT" at the end expects an error that contains TEXT, and "= N" that many new records:
//
//	load FLAGS FILE...    pipe FLAGS TERMS... (with --follow, "|" separates the polls)    follow FLAGS FILE...    stop [FILE]
//	poll [COUNT]    settle    watch (a second in which the cluster does not answer)    pause (ten seconds of SIGSTOP)
//	during COMMAND (run it before the next batch)    terminate (stop all followers by a signal; stop is a kill)
//
// The cluster. TABLE_NAME in a statement is the scenario's table, and a FILE stands for the last load that has its name:
//
//	table    sql STATEMENT    retract FILE    accept    retention DURATION    downgrade RELEASE    backup    lose-cluster    restore
//
// Checks. TERMS are the stored requests, and the states of all listed loads:
//
//	rows TERMS...    expect TERMS... (settle, then rows)    rejects LINE...    notice TEXT    no-notice TEXT    total STORED
//	compared    not-compared (whether a loader has made a claim or a query since the last of these)

var wordPattern = regexp.MustCompile(`"(?:[^"\\]|\\.)*"\S*|\S+`)

type scenario struct {
	name  string
	lines []string
}

func TestScripts(t *testing.T) {
	t.Parallel()
	nodes := startCluster(t)
	paths, err := filepath.Glob("testdata/*.txt")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		for _, next := range readScenarios(t, path) {
			t.Run(getStem(filepath.Base(path))+"/"+next.name, func(t *testing.T) {
				t.Parallel()
				nodes := nodes
				if slices.Contains(next.lines, "backup") {
					if testing.Short() {
						t.Skip("each restore starts a cluster")
					}
					nodes = startCluster(t)
				}
				runner := &scriptRunner{fixture: newFixture(t, nodes)}
				for _, line := range next.lines {
					runner.runLine(line)
				}
			})
		}
	}
}

func readScenarios(t *testing.T, path string) (scenarios []scenario) {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	for _, section := range strings.Split("\n"+string(content), "\n=== ")[1:] {
		lines := slices.DeleteFunc(strings.Split(section, "\n"), func(line string) bool { return line == "" || line[0] == '#' })
		scenarios = append(scenarios, expandScenario(scenario{name: lines[0], lines: lines[1:]})...)
	}
	return scenarios
}

func expandScenario(template scenario) (expanded []scenario) {
	words := wordPattern.FindAllString(template.lines[0], -1)
	if words[0] != "for" {
		return []scenario{template}
	}
	for _, value := range words[3:] {
		instance := scenario{name: template.name + " " + strings.ReplaceAll(value, "/", "|")}
		for _, line := range template.lines[1:] {
			instance.lines = append(instance.lines, strings.ReplaceAll(line, "$"+words[1], value))
		}
		expanded = append(expanded, expandScenario(instance)...)
	}
	return expanded
}

type scriptRunner struct {
	*fixture
	writers []*os.File
	// line is the current command, for messages.
	line string
}

func (r *scriptRunner) runLine(line string) {
	command, expectedError, expectsError := strings.Cut(line, " ! ")
	words := wordPattern.FindAllString(command, -1)
	r.line = line
	isKnown, err := r.runLoaderCommand(words[0], words[1:])
	isKnown = isKnown || r.runFileCommand(words[0], words[1:]) || r.runClusterCommand(words[0], words[1:]) || r.runCheck(words[0], words[1:])
	require.True(r.t, isKnown, "unknown command: %s", line)
	if expectsError {
		require.ErrorContains(r.t, err, expectedError, line)
	} else {
		require.NoError(r.t, err, line)
	}
}

func (r *scriptRunner) encodeFile(name string, terms []string) string {
	if filepath.Ext(name) == ".parquet" {
		return formatParquet(r.t, listSizes(r.t, terms))
	}
	return compressText(r.t, filepath.Ext(name), formatTerms(r.t, terms))
}

func (r *scriptRunner) runFileCommand(command string, arguments []string) (isKnown bool) {
	getPath := func(index int) string { return r.getPath(arguments[index]) }
	switch command {
	case "append":
		r.appendText(getPath(0), r.encodeFile(arguments[0], arguments[1:]))
	case "raw":
		r.appendText(getPath(0), formatTerms(r.t, arguments[1:]))
	case "write":
		r.overwriteText(getPath(0), r.encodeFile(arguments[0], arguments[1:]))
	case "replace":
		r.replaceText(getPath(0), r.encodeFile(arguments[0], arguments[1:]))
	case "mv":
		r.moveFile(getPath(0), getPath(1))
	case "cp":
		r.overwriteText(getPath(1), r.readText(getPath(0)))
	case "ln":
		require.NoError(r.t, errors.Join(os.MkdirAll(filepath.Dir(getPath(1)), 0o700), os.Link(getPath(0), getPath(1))))
	case "symlink":
		require.NoError(r.t, errors.Join(os.MkdirAll(filepath.Dir(getPath(1)), 0o700), os.Symlink(getPath(0), getPath(1))))
	case "rm":
		require.NoError(r.t, os.Remove(getPath(0)))
	case "compress":
		r.writeArchive(getPath(0), arguments[1])
		require.NoError(r.t, os.Remove(getPath(0)))
	case "shorten":
		require.NoError(r.t, os.Truncate(getPath(0), int64(len(r.readText(getPath(0)))-parseNumber(r.t, arguments[1]))))
	case "age":
		require.NoError(r.t, os.Chtimes(getPath(0), time.Time{}, time.Now().Add(-r.parseDuration(arguments[1]))))
	case "hold":
		writer, err := os.OpenFile(getPath(0), os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o600)
		require.NoError(r.t, err)
		r.writers = append(r.writers, writer)
	case "append-held":
		_, err := r.writers[0].WriteString(formatTerms(r.t, arguments))
		require.NoError(r.t, err)
	case "release":
		require.NoError(r.t, r.writers[0].Close())
		r.writers = r.writers[1:]
	default:
		return false
	}
	return true
}

func (r *scriptRunner) parseDuration(text string) time.Duration {
	duration, err := time.ParseDuration(text)
	require.NoError(r.t, err)
	return duration
}

// loaderFlags are the arguments of load, pipe and follow.
type loaderFlags struct {
	config Config
	// killedBatch, unless 0, is the number of the batch at which the loader is killed.
	killedBatch                     int
	isKilledAfterCommit, isFollowed bool
	// expectedCount is -1 unless the line ends with "= N".
	expectedCount int
	operands      []string
}

// parseFlags accepts the options of logformat.ParseOptions with their hyphens, and the flags below. --host is a source that the user has not chosen.
func (r *scriptRunner) parseFlags(arguments []string) loaderFlags {
	flags, options := loaderFlags{expectedCount: -1}, url.Values{}
	if index := slices.Index(arguments, "="); index >= 0 {
		flags.expectedCount, arguments = parseNumber(r.t, arguments[index+1]), arguments[:index]
	}
	for _, argument := range arguments {
		switch name, value, _ := strings.Cut(argument, "="); name {
		case "--replace":
			flags.config.OnConflict = Replace
		case "--replace-load":
			flags.config.OnConflict, flags.config.ReplacedLoadID = Replace, r.findLoad(value).ID
		case "--as-new":
			flags.config.OnConflict = LoadAsNew
		case "--source", "--host":
			flags.config.Source, flags.config.IsSourceDefault = value, name == "--host"
		case "--shard":
			flags.config.Shard = value
		case "--format":
			flags.config.Format = logformat.Format(value)
		case "--chunk":
			flags.config.ChunkBytes = parseNumber(r.t, value)
		case "--accept-unterminated":
			flags.config.AcceptsUnterminatedPipe = true
		case "--follow":
			flags.isFollowed = true
		case "--kill-before", "--kill-after":
			flags.killedBatch, flags.isKilledAfterCommit = parseNumber(r.t, value), name == "--kill-after"
		case "--declare-request-id":
			options.Set("log_format", requestIDLayout)
		case "--declare-host":
			options.Set("log_format", `%v %h %l %u %t "%r" %>s %b`)
		case "--quarantine":
			options.Set("on_error", "quarantine")
		default:
			if option, isFlag := strings.CutPrefix(name, "--"); isFlag {
				options.Add(strings.ReplaceAll(option, "-", "_"), value)
			} else {
				flags.operands = append(flags.operands, argument)
			}
		}
	}
	var err error
	flags.config.Options, err = logformat.ParseOptions(options)
	require.NoError(r.t, err)
	return flags
}

func (r *scriptRunner) runLoaderCommand(command string, arguments []string) (isKnown bool, err error) {
	switch ctx := r.t.Context(); command {
	case "load", "pipe", "follow":
		flags := r.parseFlags(arguments)
		if flags.killedBatch > 0 {
			ctx = r.newKillContext(flags.killedBatch, flags.isKilledAfterCommit)
		}
		return true, map[string]func(context.Context, loaderFlags) error{"load": r.loadFiles, "pipe": r.loadPipe, "follow": r.followFiles}[command](ctx, flags)
	case "stop":
		r.stopFollowers(append(r.listPaths(arguments), "")[0])
	case "terminate":
		for _, stopped := range r.followers {
			require.NoError(r.t, stopped.listDeletedFiles(ctx))
		}
		r.stopFollowers("")
	case "poll":
		return true, r.pollFollowers(ctx, parseNumber(r.t, append(arguments, "1")[0]))
	case "settle":
		return true, r.pollFollowers(ctx, settlePolls)
	case "watch":
		r.watchPaths()
	case "pause":
		r.elapsed.Add(int64(10 * time.Second))
	case "during":
		r.beforeBatch.Store(new(func() {
			r.beforeBatch.Store(nil)
			r.runLine(strings.Join(arguments, " "))
		}))
	default:
		return false, nil
	}
	return true, nil
}

func (r *scriptRunner) listPaths(names []string) (paths []string) {
	for _, name := range names {
		paths = append(paths, r.getPath(name))
	}
	return paths
}

// loadFiles loads all operands at once.
func (r *scriptRunner) loadFiles(ctx context.Context, flags loaderFlags) error {
	files, failures := r.newLoader(flags.config), make([]error, len(flags.operands))
	var running sync.WaitGroup
	for index, path := range r.listPaths(flags.operands) {
		running.Go(func() { _, failures[index] = files.LoadFile(ctx, path) })
	}
	if running.Wait(); flags.expectedCount >= 0 && errors.Join(failures...) == nil {
		require.EqualValues(r.t, flags.expectedCount, files.GetCounts().Stored, r.line)
	}
	return errors.Join(failures...)
}

// loadPipe gives the loader the temporary file of a pipe, part by part. A last part "stop" is a signal, and "kill" a SIGKILL.
func (r *scriptRunner) loadPipe(ctx context.Context, flags loaderFlags) error {
	temporary, err := os.Create(filepath.Join(r.t.TempDir(), "pipe"))
	require.NoError(r.t, err)
	load := r.newLoader(flags.config).newFileLoad(&input{name: standardInputName, file: temporary, copyDone: make(chan struct{})})
	defer load.file.close()
	load.isFollowed, load.isStaged = flags.isFollowed, !flags.isFollowed && !flags.config.Options.Quarantine
	parts := strings.Split(strings.Join(flags.operands, "\n"), "|")
	for index, part := range parts {
		terms := slices.DeleteFunc(strings.Split(part, "\n"), func(term string) bool { return term == "" })
		if slices.Equal(terms, []string{"kill"}) {
			return nil
		} else if slices.Equal(terms, []string{"stop"}) {
			load.file.copyErr, terms = errPipeStopped, nil
		}
		_, err = temporary.WriteString(formatTerms(r.t, terms))
		require.NoError(r.t, err)
		if index == len(parts)-1 {
			close(load.file.copyDone)
		}
		if !flags.isFollowed {
			return load.storeFile(ctx)
		}
		view, err := load.getPipeView(ctx)
		require.NoError(r.t, err)
		if err := load.pollPipe(ctx, ctx, view); err != nil {
			return err
		}
	}
	return nil
}

func (r *scriptRunner) followFiles(ctx context.Context, flags loaderFlags) error {
	var paths []string
	paths, flags.config.RotatedPaths = SplitRotatedPaths(r.listPaths(flags.operands))
	for _, path := range paths {
		if err := r.startFollower(ctx, flags.config, path); err != nil {
			return err
		}
	}
	return nil
}

// findLoad returns the most recently advanced load that a file of the given name has begun.
func (r *scriptRunner) findLoad(name string) (found client.Load) {
	for _, load := range r.listLoads() {
		isNamed := strings.HasSuffix(load.Name, r.getPath(name)) || (name == "-" && isPipeLoad(load))
		if isNamed && load.Offset > 0 && (found.ID == "" || load.LastCommitTime.After(*found.LastCommitTime)) {
			found = load
		}
	}
	require.NotEmpty(r.t, found.ID, "%s has no load", name)
	return found
}

func (r *scriptRunner) runClusterCommand(command string, arguments []string) (isKnown bool) {
	var err error
	switch ctx, location := r.t.Context(), r.getPath("../backup"); command {
	case "table":
		_, err = r.cluster.Query(ctx, client.QueryRequest{SQL: remotetable.FormatCreateTable(r.table, logformat.AccessLogColumns)})
	case "sql":
		_, err = r.cluster.Query(ctx, client.QueryRequest{SQL: strings.ReplaceAll(strings.Join(arguments, " "), "TABLE_NAME", r.table)})
	case "retract":
		_, err = r.cluster.Retract(ctx, r.table, client.RetractRequest{Load: r.findLoad(arguments[0]).ID})
	case "accept":
		for _, load := range r.listLoads() {
			if load.State != client.LoadComplete {
				err = errors.Join(err, AcceptLoad(ctx, r.cluster, r.table, load))
			}
		}
	case "retention":
		err = r.cluster.SetRetention(ctx, r.table, r.parseDuration(arguments[0]))
	case "downgrade":
		r.downgradeLoads(arguments[0])
	case "backup":
		_, err = r.cluster.BackUp(ctx, client.BackupRequest{To: location})
	case "lose-cluster":
		r.nodes.Swap(startCluster(r.t)).Kill()
	case "restore":
		r.nodes.Swap(startCluster(r.t)).Kill()
		_, err = r.cluster.Restore(ctx, client.RestoreRequest{From: location})
	default:
		return false
	}
	require.NoError(r.t, err, r.line)
	return true
}

// downgradeLoads stops the followers, and leaves the attributes and marks that the given release would have.
// The tests in test/compatibility use the data of the real releases.
func (r *scriptRunner) downgradeLoads(release string) {
	ctx, tagsByID := r.t.Context(), map[string][]string{}
	for _, stopped := range r.followers {
		if live := stopped.findLiveFile(); live != nil {
			tagsByID[live.stored.ID] = []string{legacyOpenTagPrefix + stopped.log.legacyHash}
		}
		for _, kind := range []string{"start", "position"} {
			mark, err := r.cluster.GetFollowerMark(ctx, stopped.getMarkID(kind, stopped.log.path))
			require.NoError(r.t, errors.Join(err, r.cluster.DeleteFollowerMark(ctx, stopped.getMarkID(kind, stopped.log.path), mark)))
		}
	}
	r.stopFollowers("")
	for _, load := range r.listLoads() {
		attributes := client.LoadAttributes{Tags: loadtag.ListTags(load.Name, load.Digest)}
		if release != "0.1.0" {
			contentTags := slices.DeleteFunc(load.Tags, func(tag string) bool { return len(tag) != 2*hashBytes })
			attributes = client.LoadAttributes{Source: load.Source, State: load.State, Options: load.Options, Tags: append(contentTags, tagsByID[load.ID]...)}
		}
		require.NoError(r.t, SetAttributes(ctx, r.cluster, r.table, load, attributes))
	}
}

func (r *scriptRunner) runCheck(command string, arguments []string) (isKnown bool) {
	switch command {
	case "expect":
		require.NoError(r.t, r.pollFollowers(r.t.Context(), settlePolls), r.line)
		fallthrough
	case "rows":
		states := slices.DeleteFunc(slices.Clone(arguments), func(term string) bool { return parseRange(r.t, term) != nil })
		expected := fmt.Sprint(formatRuns(listSizes(r.t, arguments)), states)
		require.Equal(r.t, expected, fmt.Sprint(formatRuns(r.listNumbers(r.table, "response_bytes")), r.listOpenStates()), r.line)
	case "rejects":
		require.Equal(r.t, fmt.Sprint(arguments), fmt.Sprint(r.listNumbers(logformat.GetRejectsTableName(r.table), "line")), r.line)
	case "notice":
		require.Contains(r.t, strings.Join(r.notices, "\n"), strings.Join(arguments, " "))
	case "no-notice":
		require.NotContains(r.t, strings.Join(r.notices, "\n"), strings.Join(arguments, " "))
	case "compared", "not-compared":
		require.Equal(r.t, command == "compared", r.comparisonCallCount.Swap(0) > 0, r.line)
	case "total":
		require.EqualValues(r.t, parseNumber(r.t, arguments[0]), r.followers[0].GetCounts().Stored, r.line)
	default:
		return false
	}
	return true
}
