package leader

import (
	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/catalog/consensus/logposition"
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

// Caller is the header of a request. It says which coordinators may serve it.
type Caller struct {
	Generation
	// MinAddressEpoch is the lowest catalog.CoordinatorList.Epoch that the recipient may have.
	MinAddressEpoch uint64
	// Observation is zero unless the caller is a worker that has seen a commit since its last registration.
	Observation logposition.Observation
}

func encodeRequest(caller Caller, request []byte) []byte {
	writer := new(wire.Writer)
	writer.PutUint(caller.MinAddressEpoch)
	if writer.PutUint(caller.Number); caller.Number != 0 || caller.MinAddressEpoch != 0 {
		writer.PutUint(caller.ClusterID)
	}
	putObservation(writer, caller.Observation)
	writer.PutBytes(request)
	return writer.Buffer
}

func decodeRequest(encoded []byte) (caller Caller, request []byte, err error) {
	reader := wire.NewReader(encoded)
	caller.MinAddressEpoch = reader.ReadUint()
	if caller.Number = reader.ReadUint(); caller.Number != 0 || caller.MinAddressEpoch != 0 {
		caller.ClusterID = reader.ReadUint()
	}
	caller.Observation = readObservation(reader)
	request = reader.ReadBytes()
	return caller, request, reader.Finish()
}
