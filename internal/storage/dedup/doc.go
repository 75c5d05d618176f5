// Package dedup decides which record IDs of a request are new to their shard, and keeps that decision true until the commit.
//
// The stored batches are the only record of the IDs, and the catalog lists them per shard. An ID counts as seen if it is
// in the shard's window, which has at least its last WindowIDCount IDs, or in an older record with the same time.
// A worker caches hashes of the window, which can only show that an ID is new. Every other ID is compared in full
// with the stored ones, so neither the memory budget nor a collision changes a result. The exception is a purged record of the window,
// of which the catalog keeps a digest of 128 bits.
//
// # State
//
// For each shard, the catalog has a position, a window and an archive. The position is a random number that each commit replaces. The
// window has the runs of two generations; a run is a span of one extent's batches, with its ID count and time range. A generation ends with
// the commit that brings it to WindowIDCount IDs, so it depends on no clock. The archive has the merged runs of earlier generations, until
// their extents are purged. Batches with IDs have extents of their own, so that their runs stay whole.
//
// # A request
//
//  1. The worker removes repeats within the body, and waits for its other requests that may have one of the IDs.
//  2. It asks the leader for the shard's state, and reads the hashes that it lacks from the replicas. It skips this while it has been the
//     only writer.
//  3. An ID whose hash is in the cache is looked up in the dictionaries of that generation's segments. Without a complete cache, all IDs
//     are.
//  4. A record whose time is within an archived run is looked up in the segments of that run that may have the time.
//     While the window has purged records, all IDs are also looked up in the catalog's digests.
//  5. The new records are appended, and committed with a compare-and-set of the position (catalog.Advance).
//
// If the position has moved, the worker repeats steps 2 to 4, and commits the same batches again. Meanwhile the leader delays the shard's
// other commits for up to a second, so that competing workers alternate. The caches use up to a tenth of the memory budget, and about 32
// MiB per shard.
package dedup
