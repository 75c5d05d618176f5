package worker

import (
	"fmt"

	"github.com/zeebo/xxh3"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/ingest/logformat"
	"github.com/shardstat/shardstat/internal/model/batch"
)

// MaxKeyBytes limits an idempotency key and a producer ID.
const MaxKeyBytes = 1024

// Identity is how a retry of a batch is recognized. Exactly one of Key,
// ProducerID, Load, ByContent and IDColumn is set.
type Identity struct {
	Key              string
	ProducerID       string
	ProducerSequence uint64
	Load             *catalog.LoadRange
	ByContent        bool
	// IDColumn is the name of the column that identifies each record within its shard.
	IDColumn string
}

func (i *Identity) validate() error {
	methodCount := 0
	for _, isSet := range []bool{i.Key != "", i.ProducerID != "", i.Load != nil, i.ByContent, i.IDColumn != ""} {
		if isSet {
			methodCount++
		}
	}
	if methodCount != 1 {
		return errcode.New(errcode.InvalidInput, "the request gives %d ways to recognize a retry, expected exactly one: "+
			"an Idempotency-Key header that is unique to the batch; Producer-Id and Producer-Sequence headers, numbered without gaps; "+
			"the parameters dedup=record, id_column and shard, which store each ID once; "+
			"or the parameter dedup=content, which takes any request with the same body and options for a retry", methodCount)
	}
	if length := len(i.Key) + len(i.ProducerID); length > MaxKeyBytes {
		return errcode.New(errcode.InvalidInput, "the idempotency key or producer ID has %d bytes; the limit is %d", length, MaxKeyBytes)
	}
	return nil
}

// bind returns the catalog's identity of records. explicitShard is empty if the request names no shard.
func (i *Identity) bind(records logformat.Result, explicitShard string) (catalog.Identity, error) {
	if i.Load != nil {
		return catalog.NewLoadIdentity(*i.Load)
	}
	return i.bindDigest(computeDigest(records), explicitShard), nil
}

// bindDigest is bind for the result of computeDigest. Load must be nil.
func (i *Identity) bindDigest(digest batch.Digest, explicitShard string) catalog.Identity {
	switch {
	case i.ProducerID != "":
		return catalog.NewProducerIdentity(i.ProducerID, i.ProducerSequence, digest)
	case i.ByContent:
		return catalog.NewContentIdentity(digest, explicitShard)
	}
	return catalog.NewKeyIdentity(i.Key, digest)
}

// computeRequestDigest covers the uncompressed body and the options that decide its records. The catalog stores
// the result. It omits on_error, because a retry that changes only that must not store a record again.
func (w *write) computeRequestDigest() batch.Digest {
	return w.addOptionsToDigest(xxh3.Hash128(w.body).Bytes())
}

func (w *write) addOptionsToDigest(bodyDigest batch.Digest) batch.Digest {
	return xxh3.Hash128(fmt.Appendf(bodyDigest[:], "%q %q %s", w.Format, w.Options.ConstantByColumn, w.Options.DescribeConversion())).Bytes()
}

// computeResendDigest replaces requestDigest for a body whose first request has quarantined every record.
func (w *write) computeResendDigest() batch.Digest {
	return xxh3.Hash128(w.requestDigest[:]).Bytes()
}

// computeDigest covers the quarantined records too, so that requests that differ only in those are not duplicates.
func computeDigest(records logformat.Result) batch.Digest {
	digest := records.Batch.ComputeDigest()
	var buffer []byte
	for _, reject := range records.Rejects {
		buffer = append(append(buffer[:0], digest[:]...), reject.Record...)
		digest = xxh3.Hash128(buffer).Bytes()
	}
	return digest
}
