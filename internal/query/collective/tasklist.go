package collective

import (
	"context"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sync/semaphore"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/rpc"
)

// listID names the content of a taskList. It is the sum of the digests of its tasks.
type listID uint64

// taskList is the tasks of one request. A month has 30,000 parts, and an exchange 30,000 requests, so a node receives
// a list once per query and afterwards only a reference to it. A reference has enough to check a reply's coverage,
// which is all that a verifier needs. Any other node that lacks the tasks fetches them.
type taskList struct {
	id        listID
	coverage  coverage
	taskCount int
	// tasks is nil in a reference.
	tasks []task
}

func newTaskList(tasks []task) taskList {
	list := taskList{taskCount: len(tasks), tasks: tasks}
	for index := range tasks {
		list.id += listID(tasks[index].digest)
		list.coverage.add(tasks[index].coverage)
	}
	return list
}

func (l taskList) getReference() taskList {
	l.tasks = nil
	return l
}

// listCache holds the task lists of one query on one node.
type listCache struct {
	mu    sync.Mutex
	lists map[listID][]task
	// sent records which worker has been sent which list. The worker may have lost it.
	sent map[sentList]bool
	// fetching is held by the fetch whose result other requests wait for.
	fetching *semaphore.Weighted
	memory   *memory.Reservation
}

type sentList struct {
	id     listID
	worker snapshot.WorkerID
}

func (c *listCache) find(id listID) []task {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.lists[id]
}

// put keeps list until the session ends. It shares the parts of a list that the node holds anyway.
func (c *listCache) put(list taskList) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.lists == nil {
		c.lists, c.sent = map[listID][]task{}, map[sentList]bool{}
	}
	c.lists[list.id] = list.tasks
}

// putReceived is put for a list that was decoded from a message.
func (c *listCache) putReceived(list taskList) error {
	if c.find(list.id) != nil {
		return nil
	}
	const partBytes = int64(unsafe.Sizeof(Part{}) + unsafe.Sizeof(snapshot.Span{}))
	partCount := 0
	for index := range list.tasks {
		partCount += len(list.tasks[index].parts)
	}
	err := c.memory.TryGrow(int64(partCount) * partBytes)
	if err == nil {
		c.put(list)
	}
	return err
}

// prepareToSend returns list the first time that it is sent to worker, and a reference afterwards.
func (c *listCache) prepareToSend(list taskList, worker snapshot.WorkerID) taskList {
	c.put(list)
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.sent[sentList{list.id, worker}] {
		return list.getReference()
	}
	c.sent[sentList{list.id, worker}] = true
	return list
}

type listRequest struct {
	_     struct{} `cbor:",toarray"`
	Query queryID
	List  listID
	// Source, if set, has the list, and Recipient forwards the request to it.
	Source    *rpc.Peer
	Recipient snapshot.WorkerID
}

var fetchList = rpc.Procedure[listRequest, []byte]{Method: methodFetchList, Lane: rpc.Bulk}

func (n *Node) serveList(ctx context.Context, request *listRequest) (*[]byte, error) {
	if request.Source != nil {
		return fetchList.Call(withCaller(ctx, request.Recipient), n.ledger, *request.Source, &listRequest{Query: request.Query, List: request.List})
	}
	session := n.sessions.open(request.Query, finishedQueries{})
	defer n.sessions.release(session)
	tasks := session.lists.find(request.List)
	if tasks == nil {
		return nil, errcode.New(errcode.Unreachable, "worker %s has no task list with ID %d", n.config.Self.Name, request.List)
	}
	var writer wire.Writer
	writeTasks(&writer, tasks, roleAggregator)
	return &writer.Buffer, nil
}

// resolveList returns request.list with its tasks, which it fetches if the node lacks them.
func (p *parent) resolveList(ctx context.Context, request *request) (taskList, error) {
	cache, list := &p.session.lists, request.list
	if list.tasks != nil {
		return list, cache.putReceived(list)
	}
	if list.tasks = cache.find(list.id); list.tasks != nil {
		return list, nil
	}
	defer waitForSharedFetch(ctx, cache.fetching)()
	if list.tasks = cache.find(list.id); list.tasks != nil {
		return list, nil
	}
	encoded, err := p.fetchListAroundBlockedLink(ctx, request)
	if err != nil {
		return list, err
	}
	reader := wire.NewReader(*encoded)
	fetched := newTaskList(readTasks(reader, roleAggregator))
	if reader.Finish() != nil || fetched.id != list.id {
		return list, errcode.New(errcode.Internal, "worker %d sent task list %d, expected %d", request.listSource, fetched.id, list.id)
	}
	return fetched, cache.putReceived(fetched)
}

// waitForSharedFetch lets concurrent requests share one fetch. The wait is bounded, because that fetch's source may be silent.
func waitForSharedFetch(ctx context.Context, fetching *semaphore.Weighted) (release func()) {
	const maxSharedWait = 250 * time.Millisecond
	ctx, cancel := context.WithTimeout(ctx, maxSharedWait)
	defer cancel()
	if fetching.Acquire(ctx, 1) != nil {
		return func() {}
	}
	return func() { fetching.Release(1) }
}
