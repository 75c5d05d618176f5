package loader

import (
	"cmp"
	"context"
	"math/rand/v2"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/base/panics"
)

// maxParallelUploads is the number of batches of one file in flight. Each goes to
// a worker that a coordinator chooses at random, unless the load names a shard.
const maxParallelUploads = 8

// uploadPipeline sends the chunks between the first and the last concurrently.
// The catalog puts them in order, and the commit of the last chunk proves that it has.
type uploadPipeline struct {
	*fileLoad
	id uint64
	// uploads is in the order of the file, and sent is the load as of its last element.
	uploads []*upload
	sent    client.Load
}

// upload is one request in flight. done is closed once response and err are set.
type upload struct {
	*chunk
	done     chan struct{}
	response *client.BatchResponse
	err      error
}

func newUploadPipeline(load *fileLoad) *uploadPipeline {
	return &uploadPipeline{fileLoad: load, id: rand.Uint64() | 1}
}

// startUpload sends a chunk that is not the last. After an error no upload is in flight.
func (p *uploadPipeline) startUpload(ctx context.Context, next *chunk) error {
	// The first chunk marks the load as incomplete. A replacement is hidden as a whole, and needs its batches in order.
	// A concurrent upload cannot change the load's tags.
	if p.sent.ID == "" || p.replacedID != "" || p.getExpiredTime() != parseExpiredTime(p.stored.Tags) {
		if err := p.waitForUploads(0); err != nil {
			return err
		}
		err := p.storeChunk(ctx, next, client.LoadIncomplete)
		p.sent = p.stored
		return err
	}
	if err := p.waitForUploads(maxParallelUploads - 1); err != nil {
		return err
	}
	if err := p.storeRejects(ctx, next); err != nil {
		return cmp.Or(p.waitForUploads(0), err)
	}
	request := p.newRequest(p.sent, next)
	request.Load.Pipeline, request.IsSpread = p.id, p.config.Shard == ""
	started := &upload{chunk: next, done: make(chan struct{})}
	panics.Go(panics.Exit, func() {
		defer close(started.done)
		started.response, started.err = p.config.Cluster.WriteBatch(ctx, request)
	})
	p.uploads, p.sent.Offset, p.sent.Digest = append(p.uploads, started), next.endOffset, next.endDigest
	return nil
}

// waitForUploads returns when at most maxCount uploads are in flight or, with the first error, when none is.
func (p *uploadPipeline) waitForUploads(maxCount int) (err error) {
	for len(p.uploads) > 0 && (len(p.uploads) > maxCount || err != nil) {
		oldest := p.uploads[0]
		<-oldest.done
		p.uploads[0], p.uploads = nil, p.uploads[1:]
		if err = cmp.Or(err, oldest.err); err == nil {
			p.stored.Offset, p.stored.Digest = oldest.endOffset, oldest.endDigest
			p.countChunk(oldest.chunk, oldest.response)
		}
	}
	return err
}
