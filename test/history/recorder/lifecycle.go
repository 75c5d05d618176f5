package recorder

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"

	"github.com/shardstat/shardstat/test/history"
)

// actionsPerSession limits the size of a session's tables, which are read whole after each action.
const actionsPerSession = 25

// tableSession is the only client of one table name. One goroutine at a time uses it.
type tableSession struct {
	recorder *Recorder
	random   *rand.Rand
	table    string
	// workerURL gets the first attempt of each batch, so that it has the table's earlier definition cached.
	workerURL string
	// pausedNode gets the first attempt of each request that its role serves. It is usually the zero value.
	pausedNode Node
	// hasFailed ends the session, because the state of its tables is unknown.
	hasFailed bool

	inputCount, columnCount int
	// batches and loads are those in the current table.
	batches, loads []history.Input
	hasRejects     bool
	renamedTables  []string
	snapshots      []string
}

// Node identifies a coordinator or a worker.
type Node struct{ ID, URL string }

func (r *Recorder) startSession(ctx context.Context, random *rand.Rand) *tableSession {
	session := &tableSession{recorder: r, random: random, table: fmt.Sprint("lifecycle_", r.sessionCount.Add(1))}
	session.workerURL = ChooseElement(random, r.config.Workers...)
	appendEvent(r, &r.sessions, session)
	session.runStep(ctx, history.Step{Kind: history.CreateTable})
	return session
}

// runLifecycleClient changes the schemas, names and loads of its tables, and reads them after each change.
func (r *Recorder) runLifecycleClient(ctx context.Context, random *rand.Rand) {
	// A step that has started needs its final response, also after the load has ended.
	stepCtx := context.WithoutCancel(ctx)
	for r.sleepThinkTime(ctx, random, 4) {
		session := r.startSession(stepCtx, random)
		for count := 0; count < actionsPerSession && !session.hasFailed && r.sleepThinkTime(ctx, random, 4); count++ {
			ChooseElement(random, session.writeBatch, session.repeatBatch, session.addColumn, session.recreateTable, session.renameTable,
				session.reimportBatch, session.loadFile, session.loadCopies, session.insertRows, session.readView, session.addAndDropColumn,
				session.retractLoad, session.writeAndRetractLoad, session.reloadFile, session.replayRead)(stepCtx)
			session.readTable(stepCtx)
		}
	}
}

// AbandonRequests calls pauseNode, sends requests to node, completes them on other nodes, and makes changes that
// a second execution would undo. Run reads the result after the last fault.
func (r *Recorder) AbandonRequests(ctx context.Context, node Node, pauseNode func()) {
	actions := []func(*tableSession, context.Context){
		(*tableSession).recreateTable, (*tableSession).renameTable, (*tableSession).addColumn,
		(*tableSession).retractLoad, (*tableSession).reloadFile, (*tableSession).writeAndRetractLoad,
		(*tableSession).insertRows, (*tableSession).readView, (*tableSession).addAndDropColumn,
	}
	var sessions []*tableSession
	for range actions {
		session := r.startSession(ctx, r.newRandom())
		session.writeBatch(ctx)
		session.pausedNode = node
		sessions = append(sessions, session)
	}
	pauseNode()
	var clients sync.WaitGroup
	for index, session := range sessions {
		clients.Go(func() {
			actions[index](session, ctx)
			session.pausedNode = Node{}
		})
	}
	clients.Wait()
}

// readSessionTables reads every table of every session. No session may be running.
func (r *Recorder) readSessionTables(ctx context.Context) {
	r.lateRequests.Wait()
	ctx, cancel := context.WithTimeout(ctx, 2*conditionTimeout)
	defer cancel()
	for _, session := range r.sessions {
		session.readTable(ctx)
		for _, table := range session.renamedTables {
			session.runStep(ctx, history.Step{Kind: history.ReadTable, Table: table})
		}
	}
}

func (s *tableSession) newInput() history.Input {
	s.inputCount++
	input := history.Input{Number: s.inputCount, ColumnCount: s.columnCount, HasBadRecord: s.random.IntN(2) == 0}
	s.hasRejects = s.hasRejects || input.HasBadRecord
	return input
}

func (s *tableSession) writeBatch(ctx context.Context) {
	input := s.newInput()
	input.HasIgnoredField = s.random.IntN(3) == 0
	s.batches = append(s.batches, input)
	s.runStep(ctx, history.Step{Kind: history.WriteBatch, Input: input})
}

func (s *tableSession) repeatBatch(ctx context.Context) {
	if len(s.batches) > 0 {
		s.runStep(ctx, history.Step{Kind: history.WriteBatch, Input: ChooseElement(s.random, s.batches...)})
	}
}

// addColumn, like the other changes of the schema, writes at once, before a heartbeat tells the workers of the change.
func (s *tableSession) addColumn(ctx context.Context) {
	s.runStep(ctx, history.Step{Kind: history.AddColumn, Input: history.Input{ColumnCount: s.columnCount}})
	s.columnCount++
	s.repeatBatch(ctx)
	s.writeBatch(ctx)
}

func (s *tableSession) insertRows(ctx context.Context) {
	s.inputCount++
	s.runStep(ctx, history.Step{Kind: history.InsertRows, Input: history.Input{Number: s.inputCount, ColumnCount: s.columnCount}})
}

func (s *tableSession) addAndDropColumn(ctx context.Context) {
	s.runStep(ctx, history.Step{Kind: history.AddTemporaryColumn})
	s.runStep(ctx, history.Step{Kind: history.DropColumn})
	s.repeatBatch(ctx)
	s.writeBatch(ctx)
}

// readView reads a view before and after a change of its table, and repeats the first read after the view is dropped.
func (s *tableSession) readView(ctx context.Context) {
	s.runStep(ctx, history.Step{Kind: history.CreateView})
	first := s.runStep(ctx, history.Step{Kind: history.ReadTable, UsesView: true})
	ChooseElement(s.random, s.insertRows, s.retractLoad)(ctx)
	s.runStep(ctx, history.Step{Kind: history.ReadTable, UsesView: true})
	s.runStep(ctx, history.Step{Kind: history.DropView})
	s.runStep(ctx, history.Step{Kind: history.ReplayRead, UsesView: true, Snapshot: first.Snapshot})
}

func (s *tableSession) dropAndCreateTable(ctx context.Context) (isDropped bool) {
	if !s.runStep(ctx, history.Step{Kind: history.DropTable}).IsSuccess() {
		return false
	}
	s.runStep(ctx, history.Step{Kind: history.CreateTable})
	s.columnCount, s.batches, s.loads = 0, nil, nil
	return true
}

func (s *tableSession) recreateTable(ctx context.Context) {
	s.dropAndCreateTable(ctx)
	s.writeBatch(ctx)
}

// reimportBatch sends a request that was a duplicate in the dropped table to the new one.
func (s *tableSession) reimportBatch(ctx context.Context) {
	if len(s.batches) == 0 || s.batches[0].ColumnCount > 0 {
		return
	}
	write := history.Step{Kind: history.WriteBatch, Input: s.batches[0]}
	if s.runStep(ctx, write); s.dropAndCreateTable(ctx) {
		s.batches = append(s.batches, write.Input)
		s.runStep(ctx, write)
	}
}

func (s *tableSession) renameTable(ctx context.Context) {
	if !s.dropAndCreateTable(ctx) {
		return
	}
	newName := fmt.Sprintf("%s_renamed_%d", s.table, len(s.renamedTables))
	s.renamedTables = append(s.renamedTables, newName)
	s.runStep(ctx, history.Step{Kind: history.UndropTable, NewName: newName})
	s.writeBatch(ctx)
	s.runStep(ctx, history.Step{Kind: history.ReadTable, Table: newName})
}

func (s *tableSession) loadFile(ctx context.Context) {
	input := s.newInput()
	s.loads = append(s.loads, input)
	s.runStep(ctx, history.Step{Kind: history.LoadFile, Input: input})
}

// loadCopies adds nothing to s.loads, because it does not know which of its files has become the load.
func (s *tableSession) loadCopies(ctx context.Context) {
	s.inputCount++
	s.runStep(ctx, history.Step{Kind: history.LoadCopies, Input: history.Input{Number: s.inputCount, ColumnCount: s.columnCount}})
}

// retractOldestLoad loads a file first if the table has none.
func (s *tableSession) retractOldestLoad(ctx context.Context) history.Input {
	if len(s.loads) == 0 {
		s.loadFile(ctx)
	}
	input := s.loads[0]
	s.loads = s.loads[1:]
	s.runStep(ctx, history.Step{Kind: history.RetractLoad, Input: input})
	return input
}

func (s *tableSession) retractLoad(ctx context.Context) { s.retractOldestLoad(ctx) }

func (s *tableSession) writeAndRetractLoad(ctx context.Context) {
	s.inputCount++
	input := history.Input{Number: s.inputCount, ColumnCount: s.columnCount}
	s.runStep(ctx, history.Step{Kind: history.WriteLoadRange, Input: input})
	s.runStep(ctx, history.Step{Kind: history.RetractLoad, Input: input})
}

func (s *tableSession) reloadFile(ctx context.Context) {
	input := s.retractOldestLoad(ctx)
	s.loads = append(s.loads, input)
	s.runStep(ctx, history.Step{Kind: history.LoadFile, Input: input})
}

func (s *tableSession) readTable(ctx context.Context) {
	if step := s.runStep(ctx, history.Step{Kind: history.ReadTable}); step.IsSuccess() {
		s.snapshots = append(s.snapshots, step.Snapshot)
	}
	if s.hasRejects {
		s.runStep(ctx, history.Step{Kind: history.ReadRejects})
	}
}

func (s *tableSession) replayRead(ctx context.Context) {
	const replayCount = 4
	for _, snapshot := range s.snapshots[max(0, len(s.snapshots)-replayCount):] {
		s.runStep(ctx, history.Step{Kind: history.ReplayRead, Snapshot: snapshot})
	}
}
