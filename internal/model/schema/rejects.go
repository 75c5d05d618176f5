package schema

// RejectionTimeColumn is the name of the first column of a table of rejects.
const RejectionTimeColumn = "rejected_at"

// GetRejectsTableName returns the name of the table that holds the quarantined records of table.
func GetRejectsTableName(table string) string { return table + "_rejects" }
