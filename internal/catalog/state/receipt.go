package state

import (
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

// Receipt is the opaque record of one query, which the catalog keeps for catalog.ReceiptLifetime.
type Receipt struct {
	_    struct{} `cbor:",toarray"`
	ID   ReceiptID
	Body []byte
}

// StoreReceipts stores whole receipts. Only releases before 0.3.0 proposed it, and their logs may remain to be applied.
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

// StoreReceiptPart stores a part of a receipt's body. Part 0 must be stored last, because it makes the receipt visible.
type StoreReceiptPart struct {
	ID    ReceiptID `cbor:"1,keyasint"`
	Index int       `cbor:"2,keyasint,omitempty"`
	Body  []byte    `cbor:"3,keyasint"`
}

func (c *StoreReceiptPart) getKey() []byte {
	if c.Index == 0 {
		return c.ID.getKey()
	}
	return appendNumbers(c.ID.getKey(), uint64(c.Index))
}

func (c *StoreReceiptPart) apply(tx *transaction) (any, error) {
	tx.store.Put(c.getKey(), c.Body)
	return nil, nil
}

// IsStored reports whether the command has been applied.
func (c *StoreReceiptPart) IsStored(store kv.Reader) bool { return store.Get(c.getKey()) != nil }

// FindReceipt returns the body of a receipt, or nil.
func FindReceipt(store kv.Reader, id ReceiptID) (body []byte) {
	if store.Get(id.getKey()) == nil {
		return nil
	}
	for _, part := range kv.ScanPrefix(store, id.getKey()) {
		body = append(body, part...)
	}
	return body
}
