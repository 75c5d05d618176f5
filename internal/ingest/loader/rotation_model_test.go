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
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/base/clock/clocktest"
	"github.com/shardstat/shardstat/internal/ingest/logformat"
)

var rotationSeedCount = flag.Int("rotation-seeds", 40, "number of seeds of TestFollowerAgreesWithTheRotationModel")

const modelHeader = "ts,object_id,response_bytes\n"

// rotationConfig holds logrotate's directives, and the text that begins each file.
type rotationConfig struct {
	isCopytruncate, isCompressed, isCompressionDelayed, hasDateExtension, hasRetractions bool
	oldDirectory, banner                                                                 string
	keptCount                                                                            int
}

// modelLog is one followed log. rotatedPaths is sorted newest first.
type modelLog struct {
	path          string
	rotatedPaths  []string
	rotationCount int
	stopFollower  func()
	hadNoRecord   bool
}

// rotationModel writes and rotates logs as logrotate does, with modification times from the virtual clock.
type rotationModel struct {
	rotationConfig
	t           *testing.T
	random      *rand.Rand
	cluster     *unavailableCluster
	recordCount int
	// The keys of these maps are record numbers. An optional record is in a deleted file, or follows a retracted
	// one in its file, so a gap may stand for it.
	isRetracted, isOptional, isHistory map[int]bool
	numbersByPath                      map[string][]int
	// hasUndecidableStart is set after a restart that may list the gap of a first file without a record.
	hasUndecidableStart bool
	// requiresGap is set after a restart that must list it, because a copytruncate to a distant directory would leave the same files.
	requiresGap bool

	mu    sync.Mutex
	trace []string
}

func (m *rotationModel) addTrace(format string, arguments ...any) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.trace = append(m.trace, fmt.Sprintf(format, arguments...))
}

func (m *rotationModel) countTraceLines(text string) int {
	return strings.Count(strings.Join(m.trace, "\n"), text)
}

func (m *rotationModel) appendText(path, text string) {
	time.Sleep(time.Millisecond)
	synctest.Wait()
	appendFile(m.t, path, text)
	require.NoError(m.t, os.Chtimes(path, time.Time{}, time.Now()))
}

func (m *rotationModel) writeRecords(path string) {
	start := m.recordCount
	m.recordCount += []int{1, 1, 2, 5, 30}[m.random.IntN(5)]
	m.addTrace("write %d..%d to %s", start, m.recordCount, filepath.Base(path))
	text := formatLog(start, m.recordCount)
	if m.banner == modelHeader {
		text = ""
		for number := start; number < m.recordCount; number++ {
			text += fmt.Sprintf("%d,/objects/a,%d\n", 1_706_659_200+number, number)
		}
	}
	m.appendText(path, text)
	m.numbersByPath[path] = append(m.numbersByPath[path], listRange(start, m.recordCount)...)
}

func (m *rotationModel) moveNumbers(from, to string) {
	m.numbersByPath[to] = m.numbersByPath[from]
	delete(m.numbersByPath, from)
}

func (m *rotationModel) readText(path string) string {
	content, err := os.ReadFile(path)
	require.NoError(m.t, err)
	return string(content)
}

// maybeWaitForPoll lets the followers see an unfinished rotation.
func (m *rotationModel) maybeWaitForPoll() {
	if m.random.IntN(8) == 0 {
		m.addTrace("poll during the rotation")
		waitForPolls(1)
	}
}

// compressFile keeps the modification time, as logrotate does.
func (m *rotationModel) compressFile(path string) string {
	info, err := os.Stat(path)
	require.NoError(m.t, err)
	appendFile(m.t, path+".gz", compressGzip(m.t, m.readText(path)))
	require.NoError(m.t, os.Chtimes(path+".gz", time.Time{}, info.ModTime()))
	m.maybeWaitForPoll()
	require.NoError(m.t, os.Remove(path))
	m.moveNumbers(path, path+".gz")
	return path + ".gz"
}

func (m *rotationModel) rotateLog(log *modelLog) {
	m.addTrace("rotate %s", filepath.Base(log.path))
	log.rotationCount++
	time.Sleep(watchInterval) // A file that has the name for less time, and is deleted, leaves no trace.
	synctest.Wait()
	prefix := filepath.Join(filepath.Dir(log.path), m.oldDirectory, filepath.Base(log.path))
	if m.isCompressed && m.isCompressionDelayed && len(log.rotatedPaths) > 0 {
		log.rotatedPaths[0] = m.compressFile(log.rotatedPaths[0])
	}
	rotatedPath := fmt.Sprintf("%s-202401%02d", prefix, log.rotationCount)
	if !m.hasDateExtension {
		for index, path := range slices.Backward(log.rotatedPaths) {
			log.rotatedPaths[index] = fmt.Sprintf("%s.%d%s", prefix, index+2, strings.TrimPrefix(path, trimCompressionExtension(path)))
			moveFile(m.t, path, log.rotatedPaths[index])
			m.moveNumbers(path, log.rotatedPaths[index])
		}
		rotatedPath = prefix + ".1"
	}
	m.maybeWaitForPoll()
	if m.isCopytruncate {
		m.appendText(rotatedPath, m.readText(log.path))
		m.maybeWaitForPoll()
		require.NoError(m.t, os.Truncate(log.path, 0))
	} else {
		moveFile(m.t, log.path, rotatedPath)
	}
	m.moveNumbers(log.path, rotatedPath)
	m.maybeWaitForPoll()
	m.appendText(log.path, m.banner)
	if !m.isCopytruncate && m.random.IntN(4) == 0 {
		m.writeRecords(rotatedPath) // The server has not reopened the log yet.
	}
	m.maybeWaitForPoll()
	if m.isCompressed && !m.isCompressionDelayed {
		rotatedPath = m.compressFile(rotatedPath)
	}
	if log.rotatedPaths = slices.Insert(log.rotatedPaths, 0, rotatedPath); len(log.rotatedPaths) > m.keptCount {
		m.markOptional(log.rotatedPaths[m.keptCount])
		require.NoError(m.t, os.Remove(log.rotatedPaths[m.keptCount]))
		log.rotatedPaths = log.rotatedPaths[:m.keptCount]
	}
}

func (m *rotationModel) markOptional(path string) {
	for _, number := range m.numbersByPath[path] {
		m.isOptional[number] = true
	}
}

func (m *rotationModel) scheduleKill(writesUntilKill int, commitsBeforeKill bool) {
	m.cluster.mu.Lock()
	defer m.cluster.mu.Unlock()
	m.cluster.writesUntilKill, m.cluster.commitsBeforeKill = writesUntilKill, commitsBeforeKill
}

// startFollower starts one that is killed at its write number writesUntilKill, unless that is 0.
func (m *rotationModel) startFollower(log *modelLog, writesUntilKill int) {
	time.Sleep(time.Microsecond) // Two followers never poll at the same instant, which keeps a seed deterministic.
	synctest.Wait()
	m.addTrace("start %s, writesUntilKill %d", filepath.Base(log.path), writesUntilKill)
	m.hasUndecidableStart = m.hasUndecidableStart || (log.hadNoRecord &&
		(log.rotationCount > 1 || (log.rotationCount == 0 && m.banner == "" && m.readText(log.path) != "")))
	if numbers := m.numbersByPath[log.path]; log.hadNoRecord && log.rotationCount == 0 && m.banner != "" &&
		len(numbers) > 0 && !slices.Contains(m.cluster.listNumbers("requests"), numbers[0]) {
		m.hasUndecidableStart, m.requiresGap = true, m.requiresGap || (writesUntilKill == 0 && !m.isRetracted[numbers[0]])
	}
	log.hadNoRecord = log.hadNoRecord || (log.rotationCount == 0 && len(m.numbersByPath[log.path]) == 0)
	m.scheduleKill(writesUntilKill, m.random.IntN(2) == 0)
	ctx, cancel := context.WithCancel(m.t.Context())
	result := make(chan error, 1)
	format := logformat.Common
	if m.banner == modelHeader {
		format = logformat.CSV
	}
	files := New(Config{
		Cluster: m.cluster, Table: "requests", Format: format,
		Options: logformat.Options{Quarantine: true}, Notify: func(message string) { m.addTrace("  %s", message) },
	})
	go func() { result <- files.Follow(ctx, log.path) }()
	log.stopFollower = func() {
		m.addTrace("stop %s", filepath.Base(log.path))
		cancel()
		if err := <-result; writesUntilKill == 0 || !errors.Is(err, errKilled) {
			require.ErrorIs(m.t, err, context.Canceled)
		}
		log.stopFollower = nil
	}
	if synctest.Wait(); writesUntilKill > 0 {
		m.scheduleKill(0, false)
		log.stopFollower()
	}
}

func (m *rotationModel) retractLoad() {
	// The retraction of a gap would accept it.
	loads, err := m.cluster.selectLoads("requests", func(load client.Load) bool { return load.Records > 0 && load.State != client.LoadGap })
	require.NoError(m.t, err)
	if len(loads) == 0 {
		return
	}
	id, numbers := loads[m.random.IntN(len(loads))].ID, m.cluster.listNumbers("requests")
	m.cluster.retractLoad(id)
	remaining := m.cluster.listNumbers("requests")
	numbers = slices.DeleteFunc(numbers, func(number int) bool { return slices.Contains(remaining, number) })
	m.addTrace("retract %s with %v", id, numbers)
	for _, number := range numbers {
		m.isRetracted[number] = true
	}
}

func (m *rotationModel) runStep(log *modelLog) {
	switch choice := m.random.IntN(21); {
	case choice < 6:
		m.writeRecords(log.path)
	case choice < 10:
		m.rotateLog(log)
	case choice < 15:
		pollCount := []int{1, 1, 2, 5, 70}[m.random.IntN(5)]
		m.addTrace("wait %d polls", pollCount)
		waitForPolls(pollCount)
	case choice < 19 && log.stopFollower != nil:
		log.stopFollower()
	case choice < 19:
		m.startFollower(log, max(0, m.random.IntN(8)-4))
	case choice == 19:
		m.addTrace("outage")
		m.cluster.isDown.Store(true)
		for range 3 {
			m.writeRecords(log.path)
			m.rotateLog(log)
			waitForPolls(m.random.IntN(3))
		}
		m.cluster.isDown.Store(false)
		m.addTrace("end of the outage")
		waitForPolls(1)
	case m.hasRetractions:
		m.retractLoad()
	}
}

// checkTable requires each record once, no retracted one, and a gap only if records are missing or files were deleted.
func (m *rotationModel) checkTable() error {
	for path, numbers := range m.numbersByPath {
		if len(numbers) > 0 && m.isRetracted[numbers[0]] {
			m.markOptional(path)
		}
	}
	stored, states, missingCount := m.cluster.listNumbers("requests"), m.cluster.listOpenStates(), 0
	for number := range m.recordCount {
		switch isStored := slices.Contains(stored, number); {
		case isStored && m.isRetracted[number]:
			return fmt.Errorf("revived: retracted record %d is stored", number)
		case isStored && m.isHistory[number]:
			return fmt.Errorf("history: record %d precedes the first start, and is stored", number)
		case isStored || m.isRetracted[number] || m.isHistory[number]:
		case len(states) == 0:
			return fmt.Errorf("lost: record %d is missing, and no gap is listed", number)
		case !m.isOptional[number] && m.oldDirectory == "" && m.keptCount == 100:
			// A gap may stand for a file in another directory, and for those after a deleted one.
			return fmt.Errorf("refused: record %d is missing, although its file exists", number)
		default:
			missingCount++
		}
	}
	if m.requiresGap && len(states) == 0 {
		return errors.New("no gap: a log with only its header or banner has changed while its follower was stopped")
	}
	if missingCount == 0 && len(states) > 0 && m.keptCount == 100 && (!m.hasUndecidableStart || len(states) > m.countTraceLines("had no record and has changed")) {
		return fmt.Errorf("false gap: no record is missing, but loads have the states %q", states)
	}
	return m.cluster.checkNoDuplicates()
}

func runRotationModel(t *testing.T, seed uint64) {
	random, directory := rand.New(rand.NewPCG(seed, 2)), t.TempDir()
	drawBool := func() bool { return random.IntN(2) == 0 }
	model := &rotationModel{
		t: t, random: random, cluster: &unavailableCluster{fakeCluster: newClusterWithTable()},
		isRetracted: map[int]bool{}, isOptional: map[int]bool{}, isHistory: map[int]bool{},
		numbersByPath: map[string][]int{},
		rotationConfig: rotationConfig{
			isCopytruncate: drawBool(), isCompressed: drawBool(), isCompressionDelayed: drawBool(), hasDateExtension: drawBool(), hasRetractions: drawBool(),
			oldDirectory: []string{"", "old"}[random.IntN(2)], banner: []string{"", "", "# version 1\n", "starting the server\n", modelHeader}[random.IntN(5)],
			keptCount: []int{100, 100, 100, 2}[random.IntN(4)],
		},
	}
	require.NoError(t, os.Mkdir(filepath.Join(directory, "old"), 0o700))
	logs := []*modelLog{{path: filepath.Join(directory, "access.log")}}
	if name := []string{"", "", "shop.log", "access-2.log"}[random.IntN(4)]; name != "" {
		logs = append(logs, &modelLog{path: filepath.Join(directory, name)})
	}
	for _, log := range logs {
		model.appendText(log.path, model.banner)
		for range random.IntN(2) * 3 { // These files precede the first start.
			model.writeRecords(log.path)
			model.rotateLog(log)
		}
	}
	for number := range model.recordCount {
		model.isHistory[number] = true
	}
	for _, log := range logs {
		if drawBool() {
			model.writeRecords(log.path)
		}
		model.startFollower(log, 0)
	}
	for range 5 + random.IntN(30) {
		model.runStep(logs[random.IntN(len(logs))])
	}
	for _, log := range logs {
		if log.stopFollower == nil {
			model.startFollower(log, 0)
		}
	}
	waitForPolls(70)
	for _, log := range logs {
		log.stopFollower()
	}
	if err := model.checkTable(); err != nil {
		t.Errorf("%s\n%+v\n%s", err, model.rotationConfig, strings.ReplaceAll(strings.Join(model.trace, "\n"), directory+"/", ""))
	}
}

func TestFollowerAgreesWithTheRotationModel(t *testing.T) {
	seeds := listRange(0, *rotationSeedCount)
	// Each of these has shown a bug.
	for _, seed := range []int{182, 213, 266, 432, 606, 778, 833, 1049, 1128, 1153, 1201, 1312, 1882} {
		if seed >= *rotationSeedCount {
			seeds = append(seeds, seed)
		}
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			clocktest.RunInBubble(t, func(t *testing.T) { runRotationModel(t, uint64(seed)) })
		})
	}
}
