// Package loader loads files into a table. A record is stored once, or its file is refused or listed.
//
// The loader keeps no state of its own. The catalog holds one entry per file, a load, with the length and the digest of
// the stored prefix, and every batch advances that entry by compare-and-set in its commit. Five rules decide the rest:
//
//  1. Continuation: a file continues the load whose whole stored prefix it has (identify.go).
//  2. Conflict: all other records are compared with each load of their source and time range (conflict.go, package overlap).
//  3. Provenance: two followed logs, and the two sides of a proven rotation, are exempt from that (provenance.go).
//  4. Completeness: a follower submits every file of its log to these rules, or lists a gap (follow.go, tracked_file.go).
//  5. Serialization: a comparison runs under a claim on its time range (package overlap).
//
// docs/internals/ingest.md shows why the rules suffice. An object of a bucket needs none of them (object.go).
//
// # Terms
//
//   - A log is an absolute path with its rotated names. Without --follow, a name with a number or a date is rotated only if its live file
//     exists or is followed, because the chunks of a CDN have such names too. All pipes have one label.
//   - A file ID is the inode and the birth time. It omits the device number, which varies between mounts.
//   - The ID of a load begins with a hash of the source and the first record.
//   - A lineage is the loads of one log that are proven rotations of each other. It outlasts their files.
//   - A gap is a load without records. Its tags have the length and the hash of the text that clears it.
//   - The start mark is what a log had at its first follower's start. It never changes, and makes the log followed.
//   - The position mark has the unfinished files that have had the followed name, and the names that the rotation gives.
//
// # Proofs of a rotation
//
//  1. Rename: the old inode is still linked, with its stored prefix. The new inode is younger, and its first record is not older than the
//     second of its birth. An archive under a rotated name may stand for the old inode.
//  2. Copy: a rotated name has a copy of the old content, and the new first record is not older than the second of that copy.
//  3. Content: a rotated name has the old content. The new file begins later, and its first line is none of the old lines.
//
// The first two also need the old file to end by the second in which the new one begins. A deleted old file that the follower has open
// needs both the file times and the content. A proof is only about the boundary, so neighbor.go and copied_lines.go compare the other
// lines.
//
// # Tests
//
// TestScripts runs the scenarios of testdata/*.txt on a virtual clock; those named "limit:" are the documented limits. model_test.go runs
// seeded histories in which each request has a hidden ID, and ordinary ones must list no gap. -model-seeds N runs more of them.
package loader
