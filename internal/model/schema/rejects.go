package schema

// RejectionTimeColumn is the name of the first column of a table of rejects.
const RejectionTimeColumn = "rejected_at"

// GetRejectsTableName returns the name of the table that holds the quarantined records of table.
func GetRejectsTableName(table string) string { return table + "_rejects" }

// RejectIDColumn holds the value.Key of the ID of each record that a request with dedup=record has quarantined, as text.
// Only batches and segments have it: no statement can name it, and whatever rewrites their rows must keep it.
const RejectIDColumn = FirstComputedID - 2
