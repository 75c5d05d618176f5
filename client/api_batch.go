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
	// HeaderAvoidWorker holds the base URL of a worker that just failed. A
	// coordinator redirects to another worker if it has one.
	HeaderAvoidWorker = "Avoid-Worker"
)

// BatchRequest is one POST /v1/tables/{table}/batches. At most one of
// IdempotencyKey, ProducerID and Load is set; with none, WriteBatch generates a key.
type BatchRequest struct {
	Table string
	// Shard defaults to the receiving worker's own shard.
	Shard       string
	ContentType string
	// ContentEncoding is "gzip" if Body is compressed.
	ContentEncoding string
	Body            []byte

	IdempotencyKey   string
	ProducerID       string
	ProducerSequence uint64
	Load             *LoadRange

	// Quarantine stores bad records in the table of rejects (on_error=quarantine).
	Quarantine bool
	// IgnoredFields lists the fields that may match no column (ignore=a,b). "*" allows all.
	IgnoredFields []string
}

// BatchResponse acknowledges a batch that is durable on two workers.
type BatchResponse struct {
	Batch     string `json:"batch"`
	Records   int    `json:"records"`
	Duplicate bool   `json:"duplicate"`
	// Rejected is the number of quarantined records.
	Rejected int `json:"rejected,omitempty"`
}

// Load is the progress of one file into one table.
type Load struct {
	ID string `json:"id"`
	// Name is the file's source and path, for display.
	Name string `json:"name"`
	// Offset is the length of the stored prefix of the uncompressed file.
	Offset uint64 `json:"offset"`
	// Digest identifies that prefix. It is opaque to the server.
	Digest  string `json:"digest"`
	Records uint64 `json:"records"`
}

// LoadList is the body of GET /v1/tables/{table}/loads[?prefix=ID_PREFIX].
type LoadList struct {
	Loads []Load `json:"loads"`
}

// LoadRange makes a batch a compare-and-set of a Load. The batch is committed
// only if the load is at StartOffset and its digest begins with StartDigest (a
// missing load is at 0). It is a duplicate if the load is already at EndOffset
// with EndDigest, and a conflict otherwise.
type LoadRange struct {
	ID          string `json:"id"`
	Name        string `json:"name"`
	StartOffset uint64 `json:"start_offset"`
	StartDigest string `json:"start_digest"`
	EndOffset   uint64 `json:"end_offset"`
	EndDigest   string `json:"end_digest"`
}
