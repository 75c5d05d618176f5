package exporter

import (
	"context"
	"slices"

	"github.com/shardstat/shardstat/internal/base/attachment"
)

// maxOfferedAttachments keeps the digests of one request within a few KB.
const maxOfferedAttachments = 128

// requestBinding calls BindProcedure without transferring the lookups that the worker has cached.
func (e *Exporter) requestBinding(ctx context.Context, statement Statement) (*Binding, error) {
	cached := e.attachments.ListRecent(maxOfferedAttachments)
	for _, each := range cached {
		statement.CachedDigests = append(statement.CachedDigests, each.Digest)
	}
	binding, err := BindProcedure.CallLongRunning(ctx, e.leader, &statement)
	if err != nil {
		return nil, err
	}
	for index, reference := range binding.Attachments {
		if position := slices.Index(statement.CachedDigests, reference.Digest); position >= 0 {
			binding.Attachments[index] = cached[position]
		}
	}
	return binding, nil
}

// shareAttachments replaces each lookup of e by the copy that the other exports of the worker use.
func (e *Export) shareAttachments() (release func()) {
	for index, each := range e.Attachments {
		e.Attachments[index] = e.exporter.attachments.Acquire(each)
	}
	return func() { e.exporter.attachments.Release(e.Attachments...) }
}

// OmitCachedContents removes from b the contents of the attachments that the worker which sent statement has.
func (b *Binding) OmitCachedContents(statement *Statement) {
	b.Attachments = slices.Clone(b.Attachments)
	for index, each := range b.Attachments {
		if slices.Contains(statement.CachedDigests, each.Digest) {
			b.Attachments[index] = &attachment.Attachment{Digest: each.Digest}
		}
	}
}
