package state

import (
	"bytes"

	"github.com/shardstat/shardstat/internal/kv"
)

// ReceiptID identifies a receipt. A coordinator issues it without asking the others.
type ReceiptID struct {
	_ struct{} `cbor:",toarray"`
	// Time is the time of the query, in microseconds since the Unix epoch.
	Time  uint64
	Nonce uint32
}

func (id ReceiptID) getKey() []byte { return newKey(receiptPrefix, id.Time, uint64(id.Nonce)) }

// StoreReceipt stores the opaque record of one query for catalog.ReceiptLifetime.
type StoreReceipt struct {
	ID   ReceiptID `cbor:"1,keyasint"`
	Body []byte    `cbor:"2,keyasint"`
}

func (c *StoreReceipt) apply(tx *transaction) (any, error) {
	tx.store.Put(c.ID.getKey(), c.Body)
	return nil, nil
}

// FindReceipt returns the body of a receipt, or nil.
func FindReceipt(store kv.Reader, id ReceiptID) []byte { return bytes.Clone(store.Get(id.getKey())) }
