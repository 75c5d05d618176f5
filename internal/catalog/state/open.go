package state

import (
	"math"
	"slices"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/placement"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/snapshot"
)

// OpenExtent returns a *catalog.OpenReply. PlanExtent builds it.
type OpenExtent struct {
	Incarnation catalog.Incarnation `cbor:"1,keyasint"`
	Table       schema.TableID      `cbor:"2,keyasint"`
	Shard       string              `cbor:"3,keyasint"`
	Replicas    []snapshot.WorkerID `cbor:"4,keyasint"`
	IsStripe    bool                `cbor:"5,keyasint,omitempty"`
	Replaces    snapshot.ExtentID   `cbor:"6,keyasint,omitempty"`
	// Definition is the digest of the table definition with which the extent's first group was parsed.
	Definition schema.DefinitionDigest `cbor:"10,keyasint,omitempty"`
	// Token is set by the proposer.
	Token snapshot.Token `cbor:"80,keyasint,omitempty"`
	// Copyset is where the copies belong, and ReplicaCount the table's number of copies when Replicas was chosen. Releases before 0.4.0 set neither.
	Copyset      placement.Copyset `cbor:"120,keyasint,omitempty"`
	ReplicaCount int               `cbor:"121,keyasint,omitempty"`
}

// PlanExtent chooses the replicas of a new extent. They count as loaded until release is called, so that
// concurrent requests spread out. release needs the same exclusive access as the machine's methods.
func (m *Machine) PlanExtent(
	incarnation catalog.Incarnation, options catalog.ExtentOptions, suspects ...snapshot.WorkerID,
) (command *OpenExtent, release func(), err error) {
	if _, err := m.findIncarnation(incarnation); err != nil {
		return nil, nil, err
	}
	var unreachable, failedProbes []snapshot.WorkerID
	avoid := slices.Clone(options.Avoid)
	for _, replica := range options.Unreachable {
		if m.hasCurrentAddress(replica) {
			unreachable = append(unreachable, replica.Worker)
		} else {
			avoid = slices.DeleteFunc(avoid, func(id snapshot.WorkerID) bool { return id == replica.Worker })
		}
	}
	for _, replica := range options.Probes.Failed {
		if m.hasCurrentAddress(replica) {
			failedProbes = append(failedProbes, replica.Worker)
		}
	}
	topology, replicaCount := m.topology, snapshot.MinReplicaCount
	if t := m.tables[options.Table]; t != nil {
		replicaCount = t.getReplicaCount()
	}
	placed, isPlaced := topology.PlaceExtent(placement.Request{
		Writer:       incarnation.Worker,
		IsStripe:     options.IsStripe,
		ReplicaCount: replicaCount,
		Avoid:        avoid,
		Suspects:     suspects,
		Unreachable:  unreachable,
		FailedProbes: failedProbes,
		PassedProbes: options.Probes.Passed,
	})
	if !isPlaced {
		return nil, nil, errcode.New(errcode.ShardUnavailable, "shard %q needs %d workers that are up, not draining and not full; there are %d",
			options.Shard, snapshot.MinReplicaCount, topology.CountAvailableWorkers())
	}
	command = &OpenExtent{
		Incarnation:  incarnation,
		Table:        options.Table,
		Shard:        options.Shard,
		IsStripe:     options.IsStripe,
		Replaces:     options.Replaces,
		Definition:   options.Definition,
		Copyset:      placed.Copyset,
		ReplicaCount: replicaCount,
	}
	for _, held := range placed.Copies {
		command.Replicas = append(command.Replicas, held.Worker)
	}
	topology.AddExtent(placed)
	return command, func() { topology.RemoveExtent(placed) }, nil
}

// hasCurrentAddress is false for a worker that has moved, and so may answer at its new address.
func (m *Machine) hasCurrentAddress(replica catalog.Replica) bool {
	return int(replica.Worker) < len(m.workers) && m.workers[replica.Worker].Peer == replica.Peer
}

func (c *OpenExtent) apply(tx *transaction) (any, error) {
	writer, err := tx.findIncarnation(c.Incarnation)
	if err != nil {
		return nil, err
	}
	if writer.IsRemoved {
		return nil, errcode.New(errcode.ShardUnavailable, "worker %q was removed from the cluster; send the batch to another", writer.Peer.Name)
	}
	if err := tx.CheckDefinition(c.Table, c.Definition); err != nil {
		return nil, err
	}
	if err := catalog.CheckName("shard", c.Shard); err != nil {
		return nil, err
	}
	if t := tx.tables[c.Table]; c.ReplicaCount != 0 && c.ReplicaCount != t.getReplicaCount() {
		return nil, errcode.New(errcode.CatalogUnavailable, "table %q has changed its number of copies since the workers were chosen", t.getName())
	}
	e := &extent{
		ID: tx.NextExtent, Token: c.Token, Table: c.Table, Shard: c.Shard, Writer: writer.ID, IsStripe: c.IsStripe, IsOpen: true,
		Totals: totals{MinTime: math.MaxInt64, MaxTime: math.MinInt64}, Time: tx.now, Copyset: c.Copyset,
	}
	reply := &catalog.OpenReply{Extent: e.ID, Token: e.Token}
	for _, id := range c.Replicas {
		replica := tx.workers[id]
		if replica.IsDown || replica.IsDraining {
			return nil, errcode.New(errcode.CatalogUnavailable, "worker %q became unavailable after it was chosen", replica.Peer.Name)
		}
		e.Copies = append(e.Copies, extentCopy{Worker: id})
		reply.Replicas = append(reply.Replicas, catalog.Replica{Worker: id, Peer: replica.Peer})
	}
	tx.sealExtent(tx.extents[c.Replaces])
	tx.NextExtent++
	tx.recordToken(c.Token)
	tx.addExtent(e)
	tx.saveExtent(e)
	return reply, nil
}

// PlanReplicaPairs returns the replicas that each worker would get as a writer in an empty cluster, if it accepts copies.
func (m *Machine) PlanReplicaPairs() (pairs [][]snapshot.WorkerID) {
	var topology placement.Topology
	for _, w := range m.workers {
		topology.SetWorker(w.ID, w.toPlacement())
		topology.SetCopyset(w.ID, m.topology.ListCopysets()[w.ID])
	}
	for _, w := range m.workers {
		if !w.toPlacement().AcceptsCopies() {
			continue
		}
		if placed, isPlaced := topology.PlaceExtent(placement.Request{Writer: w.ID}); isPlaced {
			topology.AddExtent(placed)
			pairs = append(pairs, []snapshot.WorkerID{placed.Copies[0].Worker, placed.Copies[1].Worker})
		}
	}
	return pairs
}
