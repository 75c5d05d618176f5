package state

import (
	"bytes"

	"github.com/shardstat/shardstat/internal/catalog/kv"
)

// ReceiptID identifies a receipt. A coordinator issues it without asking the others.
type ReceiptID struct {
	_ struct{} `cbor:",toarray"`
	// Time is the time of the query, in microseconds since the Unix epoch.
	Time  uint64
	Nonce uint32
}

func (id ReceiptID) getKey() []byte { return newKey(receiptPrefix, id.Time, uint64(id.Nonce)) }

// Receipt is the opaque record of one query.
type Receipt struct {
	_    struct{} `cbor:",toarray"`
	ID   ReceiptID
	Body []byte
}

// StoreReceipts stores receipts for catalog.ReceiptLifetime.
type StoreReceipts struct {
	Receipts []Receipt `cbor:"1,keyasint"`
}

func (c *StoreReceipts) apply(tx *transaction) (any, error) { //nolint:unparam // Command fixes the signature.
	tx.storeReceipts(c.Receipts)
	return nil, nil
}

func (tx *transaction) storeReceipts(receipts []Receipt) {
	for _, receipt := range receipts {
		tx.store.Put(receipt.ID.getKey(), receipt.Body)
	}
}

// FindReceipt returns the body of a receipt, or nil.
func FindReceipt(store kv.Reader, id ReceiptID) []byte { return bytes.Clone(store.Get(id.getKey())) }
