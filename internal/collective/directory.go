package collective

import (
	"context"
	"math"

	"github.com/zeebo/xxh3"

	"github.com/shardstat/shardstat/internal/errcode"
	"github.com/shardstat/shardstat/internal/rpc"
	"github.com/shardstat/shardstat/internal/snapshot"
	"github.com/shardstat/shardstat/internal/wire"
)

// Directory lists the workers' addresses by WorkerID, and arranges them row by
// row in a square grid. All calls follow rows and columns, so a node needs about
// 2 * sqrt(workers) connections. A Directory is immutable.
type Directory struct {
	Peers  PeerList
	Digest uint32
}

// PeerList is a list of peers that is compressed in messages.
type PeerList []rpc.Peer

// MarshalBinary implements encoding.BinaryMarshaler.
func (l PeerList) MarshalBinary() ([]byte, error) {
	if len(l) == 0 {
		return nil, nil
	}
	return wire.Compress(wire.Marshal([]rpc.Peer(l))), nil
}

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (l *PeerList) UnmarshalBinary(compressed []byte) error {
	encoded, err := wire.Decompress(compressed)
	if err != nil {
		return err
	}
	return wire.Unmarshal(encoded, (*[]rpc.Peer)(l))
}

// NewDirectory returns the directory of peers.
func NewDirectory(peers []rpc.Peer) *Directory {
	return &Directory{Peers: peers, Digest: uint32(xxh3.Hash(wire.Marshal(peers)))}
}

// GetWidth returns the number of grid columns.
func (d *Directory) GetWidth() int { return getSquareSide(len(d.Peers)) }

// getSquareSide returns the side of the smallest square with at least cellCount cells.
func getSquareSide(cellCount int) int { return max(1, int(math.Ceil(math.Sqrt(float64(cellCount))))) }

// maxCachedDirectories allows for queries that started before and after a change of address, which run concurrently.
const maxCachedDirectories = 2

// FindDirectory returns the directory with the given digest if the node has it, or nil.
func (n *Node) FindDirectory(digest uint32) *Directory { return n.directories.Find(digest) }

var fetchDirectory = rpc.Procedure[uint32, Directory]{Method: methodServe + 1}

func (n *Node) serveDirectory(_ context.Context, digest *uint32) (*Directory, error) {
	if directory := n.directories.Find(*digest); directory != nil {
		return directory, nil
	}
	return nil, errcode.New(errcode.Unreachable, "worker %s has no directory with digest %d", n.config.Self.Name, *digest)
}

// getDirectory returns the directory of request, from its sender if necessary.
func (n *Node) getDirectory(ctx context.Context, request *request) (*Directory, error) {
	if directory := n.directories.Find(request.directory); directory != nil {
		return directory, nil
	}
	if err := n.fetchingDirectory.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer n.fetchingDirectory.Release(1)
	if directory := n.directories.Find(request.directory); directory != nil {
		return directory, nil
	}
	directory, err := fetchDirectory.Call(ctx, n.config.Transport, request.sender, &request.directory)
	if err == nil {
		n.directories.Put(directory.Digest, directory)
	}
	return directory, err
}

func (d *Directory) getPeer(worker snapshot.WorkerID) (rpc.Peer, error) {
	if int(worker) >= len(d.Peers) {
		return rpc.Peer{}, errcode.New(errcode.Unreachable, "worker %d is not among the directory's %d workers", worker, len(d.Peers))
	}
	return d.Peers[worker], nil
}
