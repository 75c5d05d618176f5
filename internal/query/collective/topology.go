package collective

import (
	"slices"

	"github.com/shardstat/shardstat/internal/model/snapshot"
)

// call is a request to one worker.
type call struct {
	worker  snapshot.WorkerID
	request request
}

// child is a share of a parent's work. Any one of its attempts does all of it.
type child struct {
	list         taskList
	attemptCount int
	// listCalls returns the calls of an attempt. They cover list between them.
	listCalls func(attempt int) []call
}

// MaxDirectLeaves is the number of tasks up to which a level of aggregators only adds latency.
const MaxDirectLeaves = 8

// planTree returns the children of a node at the given level; the root's level is 0.
// The wide tree has rows below the root. The narrow tree has groups of rows, rows
// and groups within a row: twice the hops, but far fewer messages through one link.
func (p *parent) planTree(tasks []task, level int) []child {
	side := getSquareSide(p.directory.GetWidth())
	levels := []func(gridCell) int{getRow}
	if p.envelope.isNarrow {
		levels = []func(gridCell) int{func(cell gridCell) int { return cell.rowGroup }, getRow, func(cell gridCell) int { return cell.column / side }}
	}
	for ; level < len(levels) && len(tasks) > MaxDirectLeaves; level++ {
		groups := p.groupTasks(tasks, levels[level])
		if len(groups) == 1 {
			continue
		}
		children := make([]child, len(groups))
		for index, group := range groups {
			if len(group) == 1 {
				children[index] = p.newLeaf(group[0])
				continue
			}
			workers := p.rankAggregators(listWorkers(group))
			children[index] = p.newDelegate(workers, request{envelope: p.envelope, role: roleAggregator, index: level + 1, list: newTaskList(group)})
		}
		return children
	}
	return p.planLeaves(tasks)
}

// groupTasks splits tasks into runs with the same group number.
func (p *parent) groupTasks(tasks []task, getGroup func(gridCell) int) [][]task {
	var groups [][]task
	start := 0
	for end := 1; end <= len(tasks); end++ {
		if end == len(tasks) || getGroup(p.directory.getCell(tasks[end].worker)) != getGroup(p.directory.getCell(tasks[start].worker)) {
			groups, start = append(groups, tasks[start:end]), end
		}
	}
	return groups
}

func getRow(cell gridCell) int { return cell.row }

func (p *parent) planLeaves(tasks []task) []child {
	children := make([]child, len(tasks))
	for index, task := range tasks {
		children[index] = p.newLeaf(task)
	}
	return children
}

// newLeaf returns the child that tries each replica of a task in turn.
func (p *parent) newLeaf(whole task) child {
	firstOffset := 0
	if prefersAlternative(whole, p.envelope.avoided) {
		firstOffset = 1
	}
	return child{list: newTaskList([]task{whole}), attemptCount: whole.countReplicas(), listCalls: func(attempt int) []call {
		tasks := []task{whole}
		if offset := firstOffset + attempt; offset > 0 {
			tasks = whole.reassign(offset)
		}
		return listLeafCalls(p.envelope, tasks)
	}}
}

// listLeafCalls returns one call for each of tasks.
func listLeafCalls(round envelope, tasks []task) []call {
	calls := make([]call, len(tasks))
	for index := range tasks {
		calls[index] = call{tasks[index].worker, request{envelope: round, role: roleLeaf, list: newTaskList(tasks[index : index+1])}}
	}
	return calls
}

// prefersAlternative reports whether the task's worker was avoided after the root assigned it.
func prefersAlternative(whole task, avoided []snapshot.WorkerID) bool {
	isAvoided := func(worker snapshot.WorkerID) bool { return slices.Contains(avoided, worker) }
	return isAvoided(whole.worker) && !slices.ContainsFunc(whole.reassign(1), func(t task) bool { return isAvoided(t.worker) })
}

// maxDelegateAttempts bounds the workers that try one role.
const maxDelegateAttempts = 3

// newDelegate returns the child that offers a role to each of workers in turn.
// A later attempt avoids the earlier workers as leaves too.
func (p *parent) newDelegate(workers []snapshot.WorkerID, delegated request) child {
	return child{list: delegated.list, attemptCount: len(workers), listCalls: func(attempt int) []call {
		next := delegated
		if attempt > 0 {
			next.avoided = computeUnion(next.avoided, workers[:attempt])
		}
		return []call{{workers[attempt], next}}
	}}
}

// rankWorkers returns the workers that should act for all of candidates, best first: the one in column, or the next that
// is not avoided; then one half a row away, because the workers of one machine tend to have adjacent IDs and fail
// together; and at last the node itself, so that no choice of failed workers leaves the role vacant.
func (p *parent) rankWorkers(candidates []snapshot.WorkerID, column int) []snapshot.WorkerID {
	isInColumn := func(worker snapshot.WorkerID) bool { return p.directory.getCell(worker).column == column }
	start := slices.IndexFunc(candidates, func(worker snapshot.WorkerID) bool { return worker == p.self && isInColumn(worker) })
	if start < 0 {
		start = slices.IndexFunc(candidates, isInColumn)
	}
	if start < 0 {
		start = column % len(candidates)
	}
	return p.rankWorkersFrom(candidates, start)
}

// rankWorkersFrom is rankWorkers with the index of the preferred candidate.
func (p *parent) rankWorkersFrom(candidates []snapshot.WorkerID, start int) []snapshot.WorkerID {
	var workers []snapshot.WorkerID
	for step := 0; step < len(candidates) && len(workers) < maxDelegateAttempts-1; step++ {
		offset := step%2*((len(candidates)+1)/2) + step/2
		if worker := candidates[(start+offset)%len(candidates)]; !slices.Contains(p.envelope.avoided, worker) {
			workers = append(workers, worker)
		}
	}
	if !slices.Contains(workers, p.self) {
		workers = append(workers, p.self)
	}
	return workers
}

// An exchange sends each task's results along its row, then along a column:
//
//	root -> column head -> verifiers (one per row, in the column)
//	     -> relays (one per row, in the column) -> leaves (the relay's row)
//
// Each column has its own operation, and each of its verifiers one piece of the result.

// planColumns spreads the operations evenly over the grid's columns, whose heads are in the root's zone if possible.
func (p *parent) planColumns(tasks []task, operations [][]byte) []child {
	list, rows := newTaskList(tasks), p.groupTasks(tasks, getRow)
	headRowIndex := max(0, slices.IndexFunc(rows, func(row []task) bool { return p.directory.isSameZone(row[0].worker, p.self) }))
	headRow := listWorkers(rows[headRowIndex])
	var chosenRows []gridRow
	if p.envelope.duplicateMode != NoDuplicates {
		if chosenRows = p.node.lateness.chooseRoleCandidates(rows); chosenRows != nil {
			headRow = chosenRows[headRowIndex].workers
		}
	}
	children := make([]child, len(operations))
	for index, operation := range operations {
		delegated := request{envelope: p.envelope, role: roleColumn, list: list, rows: chosenRows}
		delegated.operation, delegated.column = operation, index*p.directory.GetWidth()/len(operations)
		children[index] = p.newDelegate(p.rankWorkers(headRow, delegated.column), delegated)
	}
	return children
}

// gridRow is what a verifier knows of one row: the workers that can be its relay, and a reference to their tasks.
type gridRow struct {
	workers []snapshot.WorkerID
	list    taskList
}

// planVerifiers sends the verifiers no tasks. The relays fetch those of their rows from this node.
// chosenRows is empty, or has the workers of each row that may take a role.
func (p *parent) planVerifiers(list taskList, chosenRows []gridRow) []child {
	var rows []gridRow
	for index, tasks := range p.groupTasks(list.tasks, getRow) {
		row := newTaskList(tasks)
		p.session.lists.put(row)
		rows = append(rows, gridRow{listWorkers(tasks), row.getReference()})
		if index < len(chosenRows) && len(chosenRows[index].workers) > 0 {
			rows[index].workers = chosenRows[index].workers
		}
	}
	children := make([]child, p.envelope.pieceCount)
	for piece := range children {
		delegated := request{envelope: p.envelope, role: roleVerifier, index: piece, list: list.getReference(), listSource: p.self, rows: rows}
		children[piece] = p.newDelegate(p.rankWorkers(rows[piece%len(rows)].workers, p.envelope.column), delegated)
	}
	return children
}

func (p *parent) planRelays(verifier *request) []child {
	children := make([]child, len(verifier.rows))
	for index, row := range verifier.rows {
		delegated := request{envelope: p.envelope, role: roleRelay, index: verifier.index, list: row.list, listSource: verifier.listSource}
		workers := p.rankWorkers(row.workers, p.envelope.column)
		// A verifier needs as many attempts at its own row as the others have. It would otherwise
		// be the only one to wait for a slow row, and its own hedge repeats the tasks of all rows.
		if len(workers) < maxDelegateAttempts {
			nextRow := verifier.rows[(index+1)%len(verifier.rows)]
			if spare := p.rankWorkers(nextRow.workers, p.envelope.column)[0]; !slices.Contains(workers, spare) {
				workers = append(workers, spare)
			}
		}
		children[index] = p.newDelegate(workers, delegated)
	}
	return children
}
