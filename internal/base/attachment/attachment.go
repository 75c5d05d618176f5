// Package attachment holds large, immutable byte strings that messages name by digest, so that each crosses a link only once.
package attachment

import (
	"context"
	"crypto/sha256"
	"slices"
)

// Digest is the SHA-256 of an attachment's content. A cached attachment is trusted by its digest alone, so the hash must resist collisions.
type Digest [sha256.Size]byte

// Attachment is content with its digest. In a message, Content is empty if the recipient is expected to have it.
type Attachment struct {
	_       struct{} `cbor:",toarray"`
	Digest  Digest
	Content []byte
}

// New returns the attachment of content, which must not be empty and must not change afterwards.
func New(content []byte) *Attachment {
	return &Attachment{Digest: sha256.Sum256(content), Content: content}
}

type contextKey struct{}

// WithList returns a context in which Find and List see exactly attachments.
func WithList(ctx context.Context, attachments []*Attachment) context.Context {
	if len(attachments) == 0 && len(List(ctx)) == 0 {
		return ctx
	}
	return context.WithValue(ctx, contextKey{}, attachments)
}

// List returns the attachments of ctx.
func List(ctx context.Context) []*Attachment {
	attachments, _ := ctx.Value(contextKey{}).([]*Attachment)
	return attachments
}

// Find returns the attachment of ctx with the given digest, or nil.
func Find(ctx context.Context, digest Digest) *Attachment {
	for _, candidate := range List(ctx) {
		if candidate.Digest == digest {
			return candidate
		}
	}
	return nil
}

// CountBytes returns the total size of the contents.
func CountBytes(attachments []*Attachment) (byteCount int) {
	for _, each := range attachments {
		byteCount += len(each.Content)
	}
	return byteCount
}

// OmitLargeContents returns attachments with only the contents that cost less than the round trip that a missing one would take.
func OmitLargeContents(attachments []*Attachment) []*Attachment {
	const maxInlineBytes = 1 << 10
	reduced := slices.Clone(attachments)
	for index, each := range attachments {
		if len(each.Content) > maxInlineBytes {
			reduced[index] = &Attachment{Digest: each.Digest}
		}
	}
	return reduced
}
