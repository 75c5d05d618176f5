package snapshot

import "github.com/shardstat/shardstat/internal/base/errcode"

// Token tells an extent from one with the same ID in another history: another cluster, another restore, or commands
// that a rollback of the coordinators has undone. (ExtentID, Token, Sequence) identifies a batch's content everywhere.
//
// A token is a random, odd number. A coordinator draws one when it starts and gives it to every extent that it opens,
// and each restore draws one for all its extents. Neighboring extents therefore share a token, which lists encode once.
type Token uint64

const (
	// NoToken is the token of the extents and the copies that a release before 0.4.0 has written.
	NoToken Token = 0
	// UnknownToken is the token of files whose history cannot be determined. No extent has it.
	UnknownToken Token = 2
)

// IsIssued reports whether t is a token that a catalog has drawn.
func (t Token) IsIssued() bool { return t != NoToken && t != UnknownToken }

// ExtentIdentity names an extent of one history. A copy is used only for the identity that it has recorded.
type ExtentIdentity struct {
	_      struct{} `cbor:",toarray"`
	Extent ExtentID
	Token  Token
}

// GetPrefix returns the first batchCount batches of the extent.
func (i ExtentIdentity) GetPrefix(batchCount Sequence) BatchRange {
	return BatchRange{Extent: i.Extent, Token: i.Token, Span: Span{End: batchCount}}
}

// Unconfirmed explains why an extent of release 0.1.0 has no token yet.
type Unconfirmed struct {
	// IsDisputed means that waiting does not help, because an administrator must choose a copy.
	IsDisputed bool
	// Message is the text of the error.
	Message string
}

// ToError returns the error of an operation that needs the extent, and waits no longer.
func (u *Unconfirmed) ToError() error {
	if u.IsDisputed {
		return errcode.New(errcode.Conflict, "%s", u.Message)
	}
	return errcode.New(errcode.ShardUnavailable, "%s", u.Message)
}
