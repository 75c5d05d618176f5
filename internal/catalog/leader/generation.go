package leader

import (
	"github.com/shardstat/shardstat/internal/base/wire"
)

// Generation identifies the coordinators' group between two recoveries of a cluster. Every request
// starts with the caller's, so that coordinators which a recovery has replaced serve none.
type Generation struct {
	_         struct{} `cbor:",toarray"`
	ClusterID uint64
	// Number is 0 before the first recovery.
	Number uint64
}

// GetGeneration returns the last argument of SetGeneration.
func (c *Client) GetGeneration() Generation {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.generation
}

// SetGeneration makes later calls pass over the coordinators of earlier generations.
func (c *Client) SetGeneration(generation Generation) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.generation = generation
}

func encodeRequest(generation Generation, request []byte) []byte {
	writer := new(wire.Writer)
	if writer.PutUint(generation.Number); generation.Number != 0 {
		writer.PutUint(generation.ClusterID)
	}
	writer.PutBytes(request)
	return writer.Buffer
}

func decodeRequest(encoded []byte) (generation Generation, request []byte, err error) {
	reader := wire.NewReader(encoded)
	if generation.Number = reader.ReadUint(); generation.Number != 0 {
		generation.ClusterID = reader.ReadUint()
	}
	request = reader.ReadBytes()
	return generation, request, reader.Finish()
}
