package schema

import "github.com/shardstat/shardstat/internal/model/value"

// LineHashColumn holds the hash of each record's line, by which a loader finds the lines that are already stored.
//
// It is a column of batches and segments, so it is committed, replicated, repaired, backed up, retracted and expired with its
// rows. It is a column of no Table, so no statement can name it. Whatever rewrites rows must keep it, and needs no index for it.
var LineHashColumn = Column{ID: FirstComputedID - 1, Name: "line hash", Type: value.Bigint}
