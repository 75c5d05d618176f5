package schema

// GetRejectsTableName returns the name of the table that holds the quarantined records of table.
func GetRejectsTableName(table string) string { return table + "_rejects" }
