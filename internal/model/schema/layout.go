package schema

// RowOrder is the order in which a worker stores a table's records. It changes
// the cost of queries, never an answer. The numbers are part of the stored and wire formats.
type RowOrder uint8

const (
	// AutomaticOrder lets each release use the order that is best for request logs.
	AutomaticOrder RowOrder = iota
	// KeyOrder sorts by the cluster column, the key column and time.
	KeyOrder
	// HybridOrder is KeyOrder for the records of frequent keys, and TimeOrder for the others.
	HybridOrder
	// TimeOrder sorts by time, and by the cluster column within short spans of time.
	TimeOrder
)

// Layout is a table's declared storage layout. Workers choose from the data what it leaves at zero.
type Layout struct {
	Order RowOrder `cbor:"1,keyasint,omitempty"`
	// KeyColumn is the column that is ranked most often, such as the URL.
	KeyColumn ColumnID `cbor:"2,keyasint,omitempty"`
	// ClusterColumn is the column that queries most often select one value of, such as the customer.
	ClusterColumn ColumnID `cbor:"3,keyasint,omitempty"`
}
