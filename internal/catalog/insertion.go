package catalog

import "fmt"

// FormatInsertionKey returns the idempotency key under which every attempt of the INSERT with this ID sends its batch.
func (id RequestID) FormatInsertionKey() string { return fmt.Sprintf("insert-%x", uint64(id)) }
