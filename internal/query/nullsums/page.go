package nullsums

import (
	"slices"

	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/model/value"
)

// Order compares two keys as the ranking breaks their tie.
type Order func(a, b value.Key) int

// Page lists candidates in some records: at least the keys of its range that occur in those records, and have no value in any of them.
// The range starts after PageRequest.After, and includes End. It has no end if End is NULL.
type Page struct {
	// Keys are distinct and in order.
	Keys []value.Key
	End  value.Value
}

// Normalize sorts Keys, removes the repeated ones and those after End, and reduces the range until it has at most maxKeyCount, which is positive.
func (p *Page) Normalize(order Order, maxKeyCount int) {
	if p.End.Valid {
		p.Keys = slices.DeleteFunc(p.Keys, func(key value.Key) bool { return order(key, p.End.Key) > 0 })
	}
	slices.SortFunc(p.Keys, order)
	p.Keys = slices.Compact(p.Keys)
	if len(p.Keys) > maxKeyCount {
		p.Keys, p.End = p.Keys[:maxKeyCount], value.New(p.Keys[maxKeyCount-1])
	}
}

// Write encodes the page.
func (p *Page) Write(writer *wire.Writer) {
	endsWithLastKey := len(p.Keys) > 0 && p.End == value.New(p.Keys[len(p.Keys)-1])
	writer.PutBool(p.End.Valid)
	writer.PutBool(endsWithLastKey)
	if p.End.Valid && !endsWithLastKey {
		writer.PutString(string(p.End.Key))
	}
	for _, key := range p.Keys {
		writer.PutString(string(key))
	}
}

// AddEncoded adds the page of other records for the same request, which is the rest of reader. Normalize must follow.
func (p *Page) AddEncoded(order Order, reader *wire.Reader) {
	var end value.Key
	hasEnd, endsWithLastKey := reader.ReadBool(), reader.ReadBool()
	if hasEnd && !endsWithLastKey {
		end = value.Key(reader.ReadString())
	}
	for reader.HasMore() {
		key := value.Key(reader.ReadString())
		p.Keys = append(p.Keys, key)
		if endsWithLastKey {
			end = key
		}
	}
	if hasEnd && (!p.End.Valid || order(end, p.End.Key) < 0) {
		p.End = value.New(end)
	}
}

// RemoveKeys removes the keys that have a value.
func (p *Page) RemoveKeys(keysWithValues []value.Key) {
	hasValue := make(map[value.Key]bool, len(keysWithValues))
	for _, key := range keysWithValues {
		hasValue[key] = true
	}
	p.Keys = slices.DeleteFunc(p.Keys, func(key value.Key) bool { return hasValue[key] })
}
