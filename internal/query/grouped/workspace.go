package grouped

import (
	"fmt"
	"sync"

	"github.com/shardstat/shardstat/internal/base/wire"
)

// sectionHandler implements one Kind. It is not safe for concurrent use.
type sectionHandler interface {
	// reportSections writes a section for each subrequest whose group has a record in the part.
	reportSections(scan *partScan) error
	// mergeSections and finalizeSections append one section to output, and fail a reader that is malformed.
	mergeSections(output *wire.Writer, body *wire.Reader, sections []wire.Reader)
	finalizeSections(output *wire.Writer, body *wire.Reader, sections []wire.Reader)
}

// workspace is the buffers of one goroutine. A worker serves a request for each column of an exchange,
// and allocating them anew for each took a fifth of its time, with the garbage collection.
type workspace struct {
	subrequestList
	scan    partScan
	writers []reportWriter

	numbers  bracketHandler[int64]
	texts    bracketHandler[string]
	bounds   boundHandler
	verifier verifyHandler
}

var workspaces = sync.Pool{New: func() any {
	return &workspace{numbers: bracketHandler[int64]{codec: new(numberCodec)}, texts: bracketHandler[string]{codec: new(textCodec)}}
}}

func acquireWorkspace() *workspace { return workspaces.Get().(*workspace) }

// release is for a workspace whose last use has succeeded, because a failure may leave sections pending.
func (w *workspace) release() {
	const maxRecycledBytes = 16 << 20 // No reservation covers the pool.
	isLarge := cap(w.arena) > maxRecycledBytes || w.scan.memory != nil && w.scan.memory.allowance.GetBytes() > maxRecycledBytes
	w.scan.ctx, w.scan.part, w.scan.memory, w.verifier.memory = nil, nil, nil, nil
	if !isLarge {
		workspaces.Put(w)
	}
}

// getHandler makes covering cover the buffers of w.
func (w *workspace) getHandler(request *Request, covering *bufferMemory) (sectionHandler, error) {
	w.scan.memory, w.verifier.memory = covering, covering
	w.numbers.Request, w.texts.Request, w.bounds.Request, w.verifier.Request = request, request, request, request
	switch request.Kind {
	case kindNumberBracket:
		return &w.numbers, nil
	case kindTextBracket:
		return &w.texts, nil
	case kindBound:
		return &w.bounds, nil
	case kindVerify:
		return &w.verifier, nil
	case kindNullSums:
		return nullSumHandler{covering}, nil
	}
	return nil, fmt.Errorf("grouped request has unknown kind %d", request.Kind)
}

// resetWriters returns count empty reports.
func (w *workspace) resetWriters(count int, isFinal bool) []reportWriter {
	w.writers = resize(w.writers, count)
	for index := range w.writers {
		w.writers[index].reset(isFinal)
	}
	return w.writers
}
