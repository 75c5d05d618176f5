package collective

import (
	"cmp"
	"context"
	"math"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/rpc"
)

// Directory lists the workers' addresses by WorkerID, and arranges them row by
// row in a square grid. All calls follow rows and columns, so a node needs about
// 2 * sqrt(workers) connections. A Directory is immutable.
type Directory struct {
	Peers PeerList
	// Zones is indexed by worker, or nil; see NumberZones.
	Zones  []ZoneNumber
	Digest uint32

	// zonedCells caches arrangeByZone.
	zonedCells atomic.Pointer[[]gridCell]
}

// PeerList is a list of peers that is compressed in messages. Peers with adjacent names
// tend to have adjacent addresses, so they are encoded in name order, in three columns:
//
//	count | differences between successive indexes | front-coded names | front-coded addresses
type PeerList []rpc.Peer

// MarshalBinary implements encoding.BinaryMarshaler.
func (l PeerList) MarshalBinary() ([]byte, error) {
	if len(l) == 0 {
		return nil, nil
	}
	order := make([]int, len(l))
	for index := range order {
		order[index] = index
	}
	slices.SortFunc(order, func(a, b int) int {
		return cmp.Or(len(l[a].Name)-len(l[b].Name), strings.Compare(l[a].Name, l[b].Name))
	})
	var indexes, names, addresses wire.Writer
	indexes.PutCount(len(l))
	previousIndex, previous := 0, rpc.Peer{}
	for _, index := range order {
		indexes.PutInt(int64(index - previousIndex))
		putFrontCoded(&names, previous.Name, l[index].Name)
		putFrontCoded(&addresses, previous.Address, l[index].Address)
		previousIndex, previous = index, l[index]
	}
	return wire.Compress(slices.Concat(indexes.Buffer, names.Buffer, addresses.Buffer)), nil
}

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (l *PeerList) UnmarshalBinary(compressed []byte) error {
	encoded, err := wire.Decompress(compressed)
	if err != nil {
		return err
	}
	reader := wire.NewReader(encoded)
	peers := make(PeerList, reader.ReadCount())
	sorted, index := make([]*rpc.Peer, 0, len(peers)), int64(0)
	for range peers {
		if index += reader.ReadInt(); index < 0 || index >= int64(len(peers)) {
			return wire.ErrMalformed
		}
		sorted = append(sorted, &peers[index])
	}
	var name, address string
	for _, peer := range sorted {
		name = readFrontCoded(reader, name)
		peer.Name = name
	}
	for _, peer := range sorted {
		address = readFrontCoded(reader, address)
		peer.Address = address
	}
	*l = peers
	return reader.Finish()
}

// putFrontCoded appends the length of the prefix that text shares with previous, and the rest of text.
func putFrontCoded(writer *wire.Writer, previous, text string) {
	length := 0
	for length < min(len(previous), len(text)) && previous[length] == text[length] {
		length++
	}
	writer.PutCount(length)
	writer.PutString(text[length:])
}

func readFrontCoded(reader *wire.Reader, previous string) string {
	length := reader.ReadUint()
	if length > uint64(len(previous)) {
		reader.Fail()
		return ""
	}
	return previous[:length] + reader.ReadString()
}

// NewDirectory returns the directory of peers. zones is empty, or has an element for each.
func NewDirectory(peers []rpc.Peer, zones ...ZoneNumber) *Directory {
	return &Directory{Peers: peers, Zones: zones, Digest: uint32(xxh3.Hash(append(wire.Marshal(peers), zones...)))}
}

// GetWidth returns the number of grid columns.
func (d *Directory) GetWidth() int { return getSquareSide(len(d.Peers)) }

// getSquareSide returns the side of the smallest square with at least cellCount cells.
func getSquareSide(cellCount int) int { return max(1, int(math.Ceil(math.Sqrt(float64(cellCount))))) }

// maxCachedDirectories allows for queries that started before and after a change of address, which run concurrently.
const maxCachedDirectories = 2

// FindDirectory returns the directory with the given digest if the node has it, or nil.
func (n *Node) FindDirectory(digest uint32) *Directory { return n.directories.Find(digest) }

// PutDirectory caches directory.
func (n *Node) PutDirectory(directory *Directory) { n.directories.Put(directory.Digest, directory) }

var fetchDirectory = rpc.Procedure[uint32, Directory]{Method: methodFetchDirectory}

func (n *Node) serveDirectory(_ context.Context, digest *uint32) (*Directory, error) {
	if directory := n.FindDirectory(*digest); directory != nil {
		return directory, nil
	}
	return nil, errcode.New(errcode.Unreachable, "worker %s has no directory with digest %d", n.config.Self.Name, *digest)
}

// FetchDirectory returns the directory with the given digest, from source unless the node has it.
func (n *Node) FetchDirectory(ctx context.Context, digest uint32, source rpc.Peer) (*Directory, error) {
	if directory := n.FindDirectory(digest); directory != nil {
		return directory, nil
	}
	defer waitForSharedFetch(ctx, n.fetchingDirectory)()
	if directory := n.FindDirectory(digest); directory != nil {
		return directory, nil
	}
	directory, err := fetchDirectory.Call(ctx, n.ledger, source, &digest)
	if err == nil {
		n.PutDirectory(directory)
	}
	return directory, err
}

func (d *Directory) getPeer(worker snapshot.WorkerID) (rpc.Peer, error) {
	if int(worker) >= len(d.Peers) {
		return rpc.Peer{}, errcode.New(errcode.Unreachable, "worker %d is not among the directory's %d workers", worker, len(d.Peers))
	}
	return d.Peers[worker], nil
}

// findWorker returns the ID of peer, or 0 if the directory lacks it.
func (d *Directory) findWorker(peer rpc.Peer) snapshot.WorkerID {
	return snapshot.WorkerID(max(0, slices.Index(d.Peers, peer)))
}
