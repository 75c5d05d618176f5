package reference

import (
	"bytes"
	"encoding/gob"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"runtime"
	"runtime/debug"
	"sync"
	"sync/atomic"

	"github.com/shardstat/shardstat/internal/tools/workload"
)

// checker serves one pass at a time. The client opens it on all checkers, runs it on all, and then collects from all.
// While it runs, each checker sends every tally and key to the checker that owns it, so no machine receives everything.
type checker struct {
	getLimits func(workload.Spec) limits
	client    *http.Client
	// decoderSlots bounds the messages that are decoded at once.
	decoderSlots chan struct{}

	mutex   sync.Mutex
	current *openPass
}

// openPass is a checker's state of a pass.
type openPass struct {
	id      string
	dataset *workload.Dataset
	pass    *Pass
	table   *keyTable
	// claimCount is the number of claimed units. Only the first checker of the pass uses it.
	claimCount atomic.Int64
	// tallies[i] is the sum of the received tallies of pass.Requests[i], and locks[i] guards it.
	tallies []*Tally
	locks   []sync.Mutex
}

// NewHandler returns the HTTP handler of a checker, which serves NewRemoteCounter within about memoryBytes.
func NewHandler(memoryBytes int64) http.Handler {
	return newHandler(func(spec workload.Spec) limits { return computeLimits(spec, memoryBytes) })
}

func newHandler(getLimits func(workload.Spec) limits) http.Handler {
	c := &checker{getLimits: getLimits, client: newHTTPClient(), decoderSlots: make(chan struct{}, 2*runtime.GOMAXPROCS(0))}
	mux := http.NewServeMux()
	mux.HandleFunc("POST "+healthPath, func(http.ResponseWriter, *http.Request) {})
	for step, handle := range map[string]func(http.ResponseWriter, *http.Request) error{
		openStep: c.handleOpen, runStep: c.handleRun, collectStep: c.handleCollect,
		claimStep: c.handleClaim, talliesStep: c.handleTallies, keysStep: c.handleKeys, blockStep: c.handleBlock,
	} {
		mux.HandleFunc("POST "+formatStepPath("{id}", step), func(writer http.ResponseWriter, request *http.Request) {
			request.Body = http.MaxBytesReader(writer, request.Body, maxMessageBytes)
			if err := handle(writer, request); err != nil {
				http.Error(writer, err.Error(), http.StatusBadRequest)
			}
		})
	}
	return mux
}

func (c *checker) getPass(request *http.Request) (*openPass, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.current == nil || c.current.id != request.PathValue("id") {
		return nil, fmt.Errorf("pass %s is not open: the checker has restarted, or serves another client", request.PathValue("id"))
	}
	return c.current, nil
}

func (c *checker) setPass(pass *openPass) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.current = pass
}

func (c *checker) handleOpen(_ http.ResponseWriter, request *http.Request) error {
	var message openMessage
	if err := decodeCompressed(request.Body, &message); err != nil {
		return err
	}
	dataset, err := workload.NewDataset(message.Spec)
	if err != nil {
		return err
	}
	requestCount := len(message.Pass.Requests)
	c.setPass(&openPass{
		id: request.PathValue("id"), dataset: dataset, pass: &message.Pass, table: newKeyTable(dataset, &message.Pass, c.getLimits(message.Spec)),
		tallies: make([]*Tally, requestCount), locks: make([]sync.Mutex, requestCount),
	})
	return nil
}

func (c *checker) handleClaim(writer http.ResponseWriter, request *http.Request) error {
	open, err := c.getPass(request)
	if err != nil {
		return err
	}
	return json.NewEncoder(writer).Encode(open.claimCount.Add(1) - 1)
}

func (c *checker) handleTallies(_ http.ResponseWriter, request *http.Request) error {
	open, err := c.getPass(request)
	if err != nil {
		return err
	}
	c.decoderSlots <- struct{}{}
	defer func() { <-c.decoderSlots }()
	for decoder := gob.NewDecoder(request.Body); ; {
		var message tallyMessage
		if err := decoder.Decode(&message); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		open.addTally(message.RequestIndex, &message.Tally)
	}
}

func (p *openPass) addTally(index int, tally *Tally) {
	p.locks[index].Lock()
	defer p.locks[index].Unlock()
	if p.tallies[index] == nil {
		p.tallies[index] = tally
	} else {
		p.tallies[index].add(tally)
	}
}

var entryBuffers = sync.Pool{New: func() any { return new([batchEntryCount]keyEntry) }}

func (c *checker) handleKeys(_ http.ResponseWriter, request *http.Request) error {
	open, err := c.getPass(request)
	if err != nil {
		return err
	}
	var encoded bytes.Buffer
	encoded.Grow(int(min(max(0, request.ContentLength), 1<<20)) + bytes.MinRead)
	if _, err := encoded.ReadFrom(request.Body); err != nil {
		return err
	}
	c.decoderSlots <- struct{}{} // A message is read first, so that a slow sender does not hold a slot.
	defer func() { <-c.decoderSlots }()
	buffer, _ := entryBuffers.Get().(*[batchEntryCount]keyEntry)
	defer entryBuffers.Put(buffer)
	entries, err := decodeEntries(encoded.Bytes(), buffer[:0])
	open.table.addEntries(entries)
	return err
}

func (c *checker) handleBlock(_ http.ResponseWriter, request *http.Request) error {
	open, err := c.getPass(request)
	if err != nil {
		return err
	}
	c.decoderSlots <- struct{}{}
	defer func() { <-c.decoderSlots }()
	var message blockMessage
	if err := decodeCompressed(request.Body, &message); err != nil {
		return err
	}
	return open.table.dense.addMessage(&message)
}

// handleCollect closes the pass.
func (c *checker) handleCollect(writer http.ResponseWriter, request *http.Request) error {
	open, err := c.getPass(request)
	if err != nil {
		return err
	}
	c.setPass(nil)
	defer func() { go debug.FreeOSMemory() }() // A checker shares its machine with workers.
	result := open.table.findRivals(open.dataset, open.pass.Requests)
	for index, tally := range open.tallies {
		if tally != nil {
			result.Tallies[index] = tally
		}
	}
	return encodeCompressed(writer, result)
}
