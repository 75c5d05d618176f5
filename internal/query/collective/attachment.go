package collective

import (
	"bytes"
	"context"

	"github.com/shardstat/shardstat/internal/base/attachment"
	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/rpc"
)

// An operation names its attachments by their digests. A node that lacks one fetches it from the node that has sent the
// request, which holds it for as long as it waits for the reply. An attachment thus spreads along the round's own tree or grid.

var fetchAttachment = rpc.Procedure[attachment.Digest, []byte]{Method: methodFetchAttachment, Lane: rpc.Bulk}

func newAttachmentCache(budget *memory.Budget) *attachment.Cache {
	// Unused attachments take their share from the part of the budget that is for metadata. Those in use are reserved by their queries.
	const memoryDivisor = 16
	return attachment.NewCache(budget.GetTotalBytes() / memoryDivisor)
}

// listNamedAttachments returns the digests of those attachments of ctx that operation names.
func listNamedAttachments(ctx context.Context, operation []byte) (digests []attachment.Digest) {
	for _, each := range attachment.List(ctx) {
		if bytes.Contains(operation, each.Digest[:]) {
			digests = append(digests, each.Digest)
		}
	}
	return digests
}

// AcquireAttachments returns a context with the contents of references, which other nodes can fetch until release is called.
// The context is nil if a reference has no content, and the node lacks that too.
func (n *Node) AcquireAttachments(ctx context.Context, references []*attachment.Attachment) (_ context.Context, release func()) {
	var acquired []*attachment.Attachment
	for _, reference := range references {
		found := n.attachments.Acquire(reference)
		if found == nil {
			n.attachments.Release(acquired...)
			return nil, func() {}
		}
		acquired = append(acquired, found)
	}
	return attachment.WithList(ctx, acquired), func() { n.attachments.Release(acquired...) }
}

// fetchAttachments is AcquireAttachments for a request of another node. release must be called after an error too.
func (n *Node) fetchAttachments(ctx context.Context, request *request) (_ context.Context, release func(), _ error) {
	var acquired []*attachment.Attachment
	release = func() { n.attachments.Release(acquired...) }
	for _, digest := range request.attachments {
		found, err := n.fetchAttachment(withCaller(ctx, request.senderID), digest, request.sender)
		if err != nil {
			return nil, release, err
		}
		acquired = append(acquired, found)
	}
	return attachment.WithList(ctx, acquired), release, nil
}

func (n *Node) fetchAttachment(ctx context.Context, digest attachment.Digest, source rpc.Peer) (*attachment.Attachment, error) {
	reference := &attachment.Attachment{Digest: digest}
	if found := n.attachments.Acquire(reference); found != nil {
		return found, nil
	}
	defer waitForSharedFetch(ctx, n.fetchingAttachment)()
	if found := n.attachments.Acquire(reference); found != nil {
		return found, nil
	}
	content, err := fetchAttachment.Call(ctx, n.ledger, source, &digest)
	if err != nil {
		return nil, err
	}
	fetched := attachment.New(*content)
	if fetched.Digest != digest {
		return nil, errcode.New(errcode.Unreachable, "worker %s sent content with digest %x for attachment %x", source.Name, fetched.Digest, digest)
	}
	return n.attachments.Acquire(fetched), nil
}

func (n *Node) serveAttachment(_ context.Context, digest *attachment.Digest) (*[]byte, error) {
	found := n.attachments.Acquire(&attachment.Attachment{Digest: *digest})
	if found == nil {
		return nil, errcode.New(errcode.Unreachable, "worker %s has no attachment with digest %x", n.config.Self.Name, *digest)
	}
	defer n.attachments.Release(found)
	return &found.Content, nil
}

// writeAttachments also writes what a leaf needs to fetch them.
func (r *request) writeAttachments(writer *wire.Writer) {
	writer.PutCount(len(r.attachments))
	for index := range r.attachments {
		writer.PutBytes(r.attachments[index][:])
	}
	if r.role == roleLeaf && len(r.attachments) > 0 {
		writer.PutString(r.sender.Name)
		writer.PutString(r.sender.Address)
	}
}

func (r *request) readAttachments(reader *wire.Reader) {
	for range reader.ReadCount() {
		var digest attachment.Digest
		copy(digest[:], reader.ReadBytes())
		r.attachments = append(r.attachments, digest)
	}
	if r.role == roleLeaf && len(r.attachments) > 0 {
		r.sender = rpc.Peer{Name: reader.ReadString(), Address: reader.ReadString()}
	}
}
