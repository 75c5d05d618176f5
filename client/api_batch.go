package client

// The content types of POST /v1/tables/{table}/batches.
const (
	ContentTypeCSV    = "text/csv"
	ContentTypeNDJSON = "application/x-ndjson"
	ContentTypeJSON   = "application/json"
	// ContentTypeBatch is the columnar encoding that `shardstat ingest` sends.
	ContentTypeBatch = "application/vnd.shardstat.batch"
)

// The request headers of POST /v1/tables/{table}/batches.
const (
	HeaderIdempotencyKey   = "Idempotency-Key"
	HeaderProducerID       = "Producer-Id"
	HeaderProducerSequence = "Producer-Sequence"
	// HeaderLoad holds a LoadRange as JSON.
	HeaderLoad = "Load-Range"
	// HeaderTableDefinition holds BatchRequest.Definition.
	HeaderTableDefinition = "Table-Definition"
	// HeaderAvoidWorker holds the base URL of a worker that just failed. A
	// coordinator redirects to another worker if it has one.
	HeaderAvoidWorker = "Avoid-Worker"
)

// BatchRequest is one POST /v1/tables/{table}/batches. At most one of
// IdempotencyKey, ProducerID, Load and IDColumn is set; with none, WriteBatch generates a key.
type BatchRequest struct {
	Table string
	// Shard defaults to the receiving worker's own shard.
	Shard string
	// IsSpread lets a coordinator choose the worker again, instead of using the shard's last one.
	// That costs a round trip, and spreads the batches of a large load without a Shard over the workers.
	IsSpread    bool
	ContentType string
	// ContentEncoding is "gzip" or "zstd" if Body is compressed.
	ContentEncoding string
	Body            []byte

	IdempotencyKey   string
	ProducerID       string
	ProducerSequence uint64
	Load             *LoadRange
	// IDColumn selects dedup=record: Shard, which is then required, stores each value of that column once, in whichever batch it comes.
	IDColumn string

	// Quarantine stores bad records in the table of rejects (on_error=quarantine).
	Quarantine bool
	// IgnoredFields lists the fields that may match no column (ignore=a,b). "*" allows all.
	IgnoredFields []string
	// Definition, if set, is the Table.Definition that Body was encoded for. With any other, the batch is a conflict.
	Definition string
}

// BatchResponse acknowledges a batch that is durable on two workers.
type BatchResponse struct {
	Batch     string `json:"batch"`
	Records   int    `json:"records"`
	Duplicate bool   `json:"duplicate"`
	// Rejected is the number of quarantined records.
	Rejected int `json:"rejected,omitempty"`
	// Duplicates is the number of records that were not stored because of BatchRequest.IDColumn.
	// If that is all of them, Duplicate is set and Batch is empty.
	Duplicates int `json:"duplicates,omitempty"`
}
