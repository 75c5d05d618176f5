// Package simulation runs whole clusters in a testing/synctest bubble: the real
// coordinators and workers, on a simulated network, simulated disks and a virtual
// clock. Clients record what they send and receive while faults are injected, and
// the record is checked against the guarantees. See docs/internals/consensus.md.
package simulation
