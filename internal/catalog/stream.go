package catalog

// Position is how far a stream has been committed. The catalog only compares positions, so a stream chooses
// their meaning, such as an offset or a random number. It must never return to a position. A new stream is at 0.
type Position uint64

// Advance is a compare-and-set of the position of a stream, which is a sequence of commits that any worker may continue.
// Whatever a writer has concluded from the commits up to From still holds when its own commit succeeds.
type Advance struct {
	_ struct{} `cbor:",toarray"`
	// Stream is unique within its table. It begins with the kind of stream and a slash.
	Stream   string
	From, To Position
}
