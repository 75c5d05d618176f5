package loader

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
)

var modelSeedCount = flag.Int("model-seeds", 8, "number of histories of each kind in TestModel")

// resizedOffset is what an edit adds to every size. The check removes it, so an edited row counts as its request.
const resizedOffset = 1_000_000

// modelRequest has an ID that only the test reads. Many requests have equal rows, and with one client also equal lines.
type modelRequest struct {
	request
	id int
}

// modelLog is one site. Its files are as logrotate leaves them.
type modelLog struct {
	path string
	// live is the content of the live file, and rotated that of the others, the newest first.
	live         []modelRequest
	rotated      [][]modelRequest
	rotatedPaths []string
	isFollowed   bool
}

// model runs a random history of one or two logs.
type model struct {
	*fixture
	random *rand.Rand
	logs   []*modelLog
	// written has every request that a server has logged, indexed by its ID.
	written []modelRequest
	now     time.Time
	// step is the mean time between two requests.
	step time.Duration
	// maxDelay is how much a record's time may precede that of its line.
	maxDelay time.Duration
	// hasOneClient makes lines repeat. The requests are then ahead of the clock, as those of a running server are of its files' birth times.
	hasOneClient, hasDistinctRows, hasHealthChecks bool
	hasDateExtension, hasRepeatedRequests          bool
	oldDirectory                                   string
	// refusalCount is the number of files that a load without --follow has refused.
	refusalCount int
	trace        []string
}

var (
	ordinaryEvents = []string{"rename", "rename and compress", "copytruncate", "kill", "kill at a commit", "load the pattern", "second follower"}
	// derivingEvents make a file from the lines of another.
	derivingEvents = []string{
		"trim", "trim in place", "copy and trim", "rename and seed", "mask the live file", "mask a rotated file", "resize the live file",
		"load a slice", "load a filtered copy", "load a sorted copy", "load a masked copy", "load a concatenation", "load a slice beside the follower",
		"append to the rotated file", "merge into an archive", "edit after a late line", "archive a filtered copy", "rebuild from a filtered line",
		"append an extract to the live file",
	}
)

// TestModel checks the guarantee: no request is stored twice, and none is missing without a refusal or a listed load.
// A history of only ordinary events must also store every request, and neither refuse nor list anything.
func TestModel(t *testing.T) {
	t.Parallel()
	nodes := startCluster(t)
	for _, kind := range []string{"ordinary", "one client", "unordered times", "long requests", "repeated long requests", "one edit or copy"} {
		seedCount := *modelSeedCount
		if kind == "one edit or copy" {
			seedCount = max(seedCount, len(derivingEvents))
		}
		for seed := range uint64(seedCount) {
			t.Run(fmt.Sprint(kind, " ", seed), func(t *testing.T) {
				t.Parallel()
				m := newModel(newFixture(t, nodes), seed, kind == "one client")
				switch kind {
				case "unordered times":
					m.maxDelay, m.hasDistinctRows = 10*time.Minute, true
				case "long requests":
					m.maxDelay, m.hasDistinctRows = 5*time.Second, false
				case "repeated long requests":
					m.step, m.hasRepeatedRequests = 20*time.Millisecond, true
				}
				defer func() {
					if t.Failed() {
						t.Log("history:\n" + strings.Join(m.trace, "\n"))
					}
				}()
				derivingEvent := ""
				if kind == "one edit or copy" {
					derivingEvent = derivingEvents[seed%uint64(len(derivingEvents))]
				}
				m.runHistory(derivingEvent)
				missingIDs := m.requireNoDuplicate()
				if states := m.listOpenStates(); derivingEvent == "" {
					require.Empty(t, missingIDs)
					require.Empty(t, states)
					require.Zero(t, m.refusalCount)
				} else if len(missingIDs) > 0 {
					require.NotEmpty(t, states, "the requests %s are missing", formatRuns(missingIDs))
				}
			})
		}
	}
}

func newModel(f *fixture, seed uint64, hasOneClient bool) *model {
	random := rand.New(rand.NewPCG(seed, 1))
	m := &model{
		fixture: f, random: random, now: firstRequestTime, step: []time.Duration{20 * time.Millisecond, 300 * time.Millisecond, 2 * time.Second}[random.IntN(3)],
		hasOneClient: hasOneClient, hasDistinctRows: !hasOneClient && random.IntN(2) == 0, hasDateExtension: random.IntN(2) == 0,
		oldDirectory: []string{".", ".", "old"}[random.IntN(3)],
	}
	if hasOneClient {
		m.now = processStartTime.Add(time.Hour)
	}
	for _, name := range []string{"shop.log", "blog.log"}[:1+random.IntN(2)] {
		m.logs = append(m.logs, &modelLog{path: f.getPath(name)})
	}
	return m
}

func (m *model) addTrace(format string, arguments ...any) {
	m.trace = append(m.trace, fmt.Sprintf(format, arguments...))
}

func formatRequests(requests []modelRequest) string {
	var text strings.Builder
	for _, next := range requests {
		text.WriteString(next.formatLine())
	}
	return text.String()
}

func editRequests(requests []modelRequest, edit func(*modelRequest)) []modelRequest {
	edited := slices.Clone(requests)
	for index := range edited {
		edit(&edited[index])
	}
	return edited
}

func maskRequests(requests []modelRequest) []modelRequest {
	return editRequests(requests, func(edited *modelRequest) { edited.client = "192.0.2.0" })
}

// createRequests advances the servers' clock.
func (m *model) createRequests(count int) []modelRequest {
	for range count {
		m.now = m.now.Add(time.Duration(m.random.ExpFloat64() * float64(m.step)))
		id, object := len(m.written), int(1/(m.random.Float64()+0.001))
		next := modelRequest{request{m.now.Truncate(time.Second), fmt.Sprintf("10.0.%d.%d", id/256, id%256), fmt.Sprint("/", object), 7 * object}, id}
		if m.maxDelay > 0 {
			next.time = next.time.Add(-time.Duration(m.random.Int64N(int64(m.maxDelay))).Truncate(time.Second))
		}
		if m.hasOneClient {
			next.client = "192.0.2.1"
		} else if m.hasDistinctRows {
			next.size = id
		}
		m.written = append(m.written, next)
	}
	return m.written[len(m.written)-count:]
}

// createLateRequests returns the requests of workers that have not reopened the log yet. Equal lines after the
// second of the rotation are a documented refusal, because an appended copy of the new file has them too.
func (m *model) createLateRequests(count int) []modelRequest {
	if m.hasOneClient {
		defer func(step time.Duration) { m.step = step }(m.step)
		m.step = 0
	}
	return m.createRequests(count)
}

func (m *model) writeRequests(log *modelLog, count int) {
	added := m.createRequests(count)
	m.appendText(log.path, formatRequests(added))
	log.live = slices.Concat(log.live, added)
	m.addTrace("write %d requests up to ID %d to %s", count, len(m.written), filepath.Base(log.path))
}

// maybeRepeatRequest logs a long request whose line is also in the previous file, in a second that has another line there.
func (m *model) maybeRepeatRequest(log *modelLog) {
	if !m.hasRepeatedRequests || len(log.rotated) == 0 || len(log.rotated[0]) < 2 {
		return
	}
	index := m.random.IntN(len(log.rotated[0]) - 1)
	repeated := log.rotated[0][index]
	if repeated.time.Equal(log.rotated[0][index+1].time) && !slices.ContainsFunc(log.live, func(line modelRequest) bool { return line.time.Equal(repeated.time) }) {
		repeated.id = len(m.written)
		m.appendText(log.path, repeated.formatLine())
		m.written, log.live = append(m.written, repeated), slices.Concat(log.live, []modelRequest{repeated})
		m.addTrace("repeat line %d of the previous file of %s", index, filepath.Base(log.path))
	}
}

// writeHealthChecks gives every site an equal line.
func (m *model) writeHealthChecks() {
	for _, log := range m.logs {
		check := modelRequest{request{m.now.Truncate(time.Second), "198.51.100.1", "/health", checkSize}, len(m.written)}
		m.appendText(log.path, check.formatLine())
		m.written, log.live = append(m.written, check), slices.Concat(log.live, []modelRequest{check})
	}
}

// pollLog starts a follower if the log has none.
func (m *model) pollLog(ctx context.Context, log *modelLog, pollCount int) {
	m.addTrace("poll %s %d times", filepath.Base(log.path), pollCount)
	var err error
	if !log.isFollowed {
		err = m.startFollower(ctx, Config{ChunkBytes: 3000}, log.path)
	}
	if err = errors.Join(err, m.pollFollowers(ctx, pollCount)); !errors.Is(err, context.Canceled) {
		require.NoError(m.t, err)
	}
	for _, other := range m.logs {
		other.isFollowed = slices.ContainsFunc(m.followers, func(running *follower) bool { return running.path == other.path })
	}
}

func (m *model) runHistory(derivingEvent string) {
	const roundCount = 6
	// A copy of one site's health check would be a copy of the other's too.
	m.hasHealthChecks = derivingEvent == ""
	for _, log := range m.logs {
		m.writeRequests(log, 1)
		m.pollLog(m.t.Context(), log, 0)
	}
	derivingRound := m.random.IntN(roundCount)
	for round := range roundCount {
		for _, log := range m.logs {
			m.writeRequests(log, 1)
			m.maybeRepeatRequest(log)
			m.now = m.now.Add(time.Second) // Each file spans two seconds, because it must begin later than its predecessor.
			if m.writeRequests(log, 1+m.random.IntN(120)); m.hasHealthChecks {
				m.writeHealthChecks()
			}
			if m.random.IntN(10) < 6 {
				m.pollLog(m.t.Context(), log, 1+m.random.IntN(3))
			}
			m.writeRequests(log, 5*m.random.IntN(2))
		}
		log := m.logs[m.random.IntN(len(m.logs))]
		if round == derivingRound && derivingEvent != "" {
			m.runDerivingEvent(log, derivingEvent)
		} else {
			m.runOrdinaryEvent(log, ordinaryEvents[m.random.IntN(len(ordinaryEvents))])
		}
	}
	for _, log := range m.logs {
		m.writeRequests(log, 5)
		m.pollLog(m.t.Context(), log, 1)
	}
	require.NoError(m.t, m.pollFollowers(m.t.Context(), settlePolls))
}

// shiftRotatedFiles renames the older files, and returns the path of the next one.
func (m *model) shiftRotatedFiles(log *modelLog) string {
	prefix := filepath.Join(m.directory, m.oldDirectory, filepath.Base(log.path))
	path := fmt.Sprintf("%s-202401%02d", prefix, len(log.rotated)+1)
	if !m.hasDateExtension {
		for index, old := range slices.Backward(log.rotatedPaths) {
			log.rotatedPaths[index] = fmt.Sprint(prefix, ".", index+2, strings.TrimPrefix(old, trimCompressionExtension(old)))
			m.moveFile(old, log.rotatedPaths[index])
		}
		path = prefix + ".1"
	}
	log.rotated, log.rotatedPaths = slices.Insert(log.rotated, 0, log.live), slices.Insert(log.rotatedPaths, 0, path)
	return path
}

func (m *model) runOrdinaryEvent(log *modelLog, event string) {
	m.addTrace("%s: %s", filepath.Base(log.path), event)
	switch ctx := m.t.Context(); event {
	case "rename", "rename and compress":
		path := m.shiftRotatedFiles(log)
		m.moveFile(log.path, path)
		m.appendText(log.path, "")
		log.live = nil
		m.writeRequests(log, m.random.IntN(2))
		late := m.createLateRequests(m.random.IntN(3))
		m.appendText(path, formatRequests(late))
		if log.rotated[0] = slices.Concat(log.rotated[0], late); event == "rename and compress" {
			m.writeArchive(path, ".gz")
			require.NoError(m.t, os.Remove(path))
			log.rotatedPaths[0] += ".gz"
		}
	case "copytruncate":
		m.overwriteText(m.shiftRotatedFiles(log), formatRequests(log.live))
		// For any other loader, a long request with a row of a short copy's load is a documented refusal.
		isReadMeanwhile := m.random.IntN(3) == 0 && (m.maxDelay == 0 || m.hasDistinctRows) && !m.hasRepeatedRequests
		if isReadMeanwhile { // These lines are in no file, so only the follower that has read them can prove the rotation.
			m.stopFollowers(log.path)
			log.isFollowed = false
			m.writeRequests(log, 40)
			m.pollLog(ctx, log, 1)
		}
		m.overwriteText(log.path, "")
		if log.live = nil; isReadMeanwhile {
			m.writeRequests(log, 1)
			m.pollLog(ctx, log, 1)
		}
	case "kill":
		m.stopFollowers(log.path)
		log.isFollowed = false
	case "kill at a commit":
		m.writeRequests(log, 100)
		m.pollLog(m.newKillContext(1+m.random.IntN(3), m.random.IntN(2) == 0), log, 1)
		m.beforeBatch.Store(nil)
		m.afterBatch.Store(nil)
	case "second follower":
		log.isFollowed = false
		m.pollLog(ctx, log, 1)
	case "load the pattern":
		paths := []string{log.path}
		if m.oldDirectory == "." {
			paths = append(paths, log.rotatedPaths...)
		}
		m.loadConcurrently(paths...)
	}
}

// loadConcurrently loads paths without --follow, all at once and beside one poll of the followers.
func (m *model) loadConcurrently(paths ...string) {
	files, failures := m.newLoader(Config{ChunkBytes: 2000}), make([]error, len(paths))
	var running sync.WaitGroup
	for index, path := range paths {
		running.Go(func() { _, failures[index] = files.LoadFile(m.t.Context(), path) })
	}
	err := m.pollFollowers(m.t.Context(), 1)
	running.Wait()
	require.NoError(m.t, err)
	for _, err := range failures {
		if IsRefusal(err) {
			m.refusalCount++
			m.addTrace("refused: %s", err)
		} else {
			require.NoError(m.t, err)
		}
	}
}

func (m *model) runDerivingEvent(log *modelLog, event string) {
	if !strings.HasPrefix(event, "load") {
		m.pollLog(m.t.Context(), log, 1) // The guarantee assumes that a follower has seen a record of each file whose lines are destroyed.
		m.writeRequests(log, 5*m.random.IntN(2))
	}
	m.addTrace("%s: %s", filepath.Base(log.path), event)
	lines, keptCount := log.live, 1+m.random.IntN(30)
	kept, copyPath := lines[max(0, len(lines)-keptCount):], m.getPath("../copy.log")
	replaceLive := func(requests []modelRequest) {
		m.replaceText(log.path, formatRequests(requests))
		log.live = requests
	}
	addArchive := func(requests []modelRequest) {
		m.overwriteText(copyPath, formatRequests(requests))
		m.writeArchive(copyPath, ".gz")
		m.moveFile(copyPath+".gz", log.path+"-202312.gz")
	}
	loadCopy := func(requests []modelRequest) {
		m.overwriteText(copyPath, formatRequests(requests))
		if _, err := m.newLoader(Config{}).LoadFile(m.t.Context(), copyPath); !IsRefusal(err) {
			require.NoError(m.t, err)
		}
	}
	switch event {
	case "trim":
		replaceLive(kept)
	case "copy and trim":
		m.overwriteText(m.shiftRotatedFiles(log), formatRequests(lines))
		fallthrough
	case "trim in place":
		m.overwriteText(log.path, formatRequests(kept))
		log.live = kept
	case "rename and seed":
		m.moveFile(log.path, m.shiftRotatedFiles(log))
		replaceLive(kept)
	case "mask the live file":
		replaceLive(maskRequests(lines[keptCount%2:]))
	case "mask a rotated file":
		m.runOrdinaryEvent(log, "rename")
		m.writeRequests(log, 1)
		m.pollLog(m.t.Context(), log, 5)
		m.replaceText(log.rotatedPaths[0], formatRequests(maskRequests(log.rotated[0][keptCount%2:])))
	case "append to the rotated file", "merge into an archive":
		m.runOrdinaryEvent(log, "rename")
		m.now = m.now.Add(time.Second)
		m.writeRequests(log, 20)
		m.now = m.now.Add(time.Second)
		m.writeRequests(log, keptCount)
		if m.pollLog(m.t.Context(), log, 1); event == "merge into an archive" {
			addArchive(slices.Concat(log.rotated[0], log.live))
		} else {
			m.appendText(log.rotatedPaths[0], formatRequests(log.live))
		}
	case "append an extract to the live file":
		m.runOrdinaryEvent(log, "rename")
		m.writeRequests(log, 20)
		m.now = m.now.Add(time.Second) // The guarantee excludes a copy of lines of the current second.
		m.writeRequests(log, 1)
		lines = log.rotated[0]
		m.pollLog(m.t.Context(), log, 1)
		kept = lines[max(0, len(lines)-1-keptCount):] // A single line of a busy second is a repeated request.
		m.appendText(log.path, formatRequests(kept))
		log.live = slices.Concat(log.live, kept)
	case "edit after a late line":
		m.runOrdinaryEvent(log, "rename")
		m.writeRequests(log, 1)
		m.now = m.now.Add(time.Second)
		m.writeRequests(log, 20)
		m.pollLog(m.t.Context(), log, 1)
		m.appendText(log.rotatedPaths[0], formatRequests(m.createRequests(1))) // The rotated file has the latest commit.
		m.pollLog(m.t.Context(), log, 1)
		replaceLive(slices.Delete(slices.Clone(log.live), 5, 6))
	case "archive a filtered copy":
		addArchive(slices.DeleteFunc(slices.Clone(lines), func(line modelRequest) bool { return line.id%3 == 0 }))
	case "rebuild from a filtered line":
		m.now = m.now.Add(time.Second)
		m.writeRequests(log, 1)
		first := len(log.live) - 1
		for range 3 {
			m.now = m.now.Add(time.Second)
			m.writeRequests(log, 10)
		}
		m.overwriteText(m.shiftRotatedFiles(log), formatRequests(slices.Delete(slices.Clone(log.live), first, first+1)))
		replaceLive(log.live[first:])
	case "resize the live file":
		replaceLive(editRequests(lines, func(edited *modelRequest) { edited.size += resizedOffset }))
	case "load a slice":
		loadCopy(kept[:min(len(kept), 10)])
	case "load a slice beside the follower":
		m.writeRequests(log, 100)
		m.overwriteText(copyPath, formatRequests(log.live[len(log.live)-keptCount:]))
		m.loadConcurrently(copyPath)
	case "load a filtered copy":
		loadCopy(slices.DeleteFunc(slices.Clone(lines), func(line modelRequest) bool { return line.id%3 != 0 }))
	case "load a sorted copy":
		loadCopy(slices.SortedStableFunc(slices.Values(lines), func(a, b modelRequest) int { return strings.Compare(a.target, b.target) }))
	case "load a masked copy":
		// The guarantee covers a masked copy that has exactly the rows of its original.
		m.pollLog(m.t.Context(), log, 1)
		loadCopy(maskRequests(lines))
	case "load a concatenation":
		files := slices.Concat([][]modelRequest{lines}, log.rotated)
		slices.Reverse(files)
		loadCopy(slices.Concat(files...))
	}
}

// requireNoDuplicate returns the IDs of the requests that are not stored. Among requests with equal rows, it takes the first ones for stored.
func (m *model) requireNoDuplicate() (missingIDs []int) {
	response, err := m.cluster.Query(m.t.Context(), client.QueryRequest{
		SQL: fmt.Sprintf("SELECT extract(epoch FROM ts)::bigint, object_id, response_bytes %% %d, count(*) FROM %s GROUP BY 1, 2, 3", resizedOffset, m.table),
	})
	require.NoError(m.t, err)
	countByRow := map[string]int{}
	for _, row := range response.Rows {
		countByRow[fmt.Sprint(*row[0], " ", *row[1], " ", *row[2])] = parseNumber(m.t, *row[3])
	}
	for _, next := range m.written {
		if row := fmt.Sprint(next.time.Unix(), " ", next.target, " ", next.size); countByRow[row] > 0 {
			countByRow[row]--
		} else {
			missingIDs = append(missingIDs, next.id)
		}
	}
	for row, count := range countByRow {
		require.Zero(m.t, count, "the row %s is stored more often than it was logged", row)
	}
	return missingIDs
}
