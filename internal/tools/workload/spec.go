// Package workload generates seeded request logs and the queries that analysts run on them.
//
// A record is a pure function of (Spec, shard, row). Any row range can therefore be
// generated at any time, on any machine and in any batching, and nothing is stored.
package workload

import (
	"fmt"
	"maps"
	"slices"
)

// Routing says which keys a shard receives.
type Routing string

// The routings.
const (
	// Shared gives every shard the same key distribution.
	Shared Routing = "shared"
	// Regional assigns shards to RegionCount regions, each with its own hot keys.
	Regional Routing = "regional"
	// HashRouted sends all records of a key to one shard, whose size follows from its keys.
	HashRouted Routing = "hash"
)

// KeyType is the representation of object_id and customer.
type KeyType string

// The key types.
const (
	// IntegerKeys are bigint values; object IDs are spread over all 64 bits.
	IntegerKeys KeyType = "integer"
	// URLKeys are text values: paths of about 55 bytes, and host names for customers.
	URLKeys KeyType = "url"
)

// TableKind selects the columns of a dataset.
type TableKind string

// The table kinds.
const (
	// NarrowTable has a time, a key, a size and a customer, which are independent of each other.
	NarrowTable TableKind = ""
	// CDNTable has the 7 columns that analysts query most. A URL determines its customer and its size, with exceptions.
	CDNTable TableKind = "cdn"
	// CDNClientTable is a CDNTable with the latency and the client address.
	CDNClientTable TableKind = "cdn-client"
	// WideTable has the 14 columns of a full request log. A URL always determines its customer.
	WideTable TableKind = "wide"
)

// Fixed properties of every dataset.
const (
	RegionCount = 20
	// TypicalCustomer has a little over 1% of the records. Customer 0, the busiest, has about 10%.
	TypicalCustomer = 9

	maxShardCount  = 1 << 16
	maxKeyCount    = 1 << 31
	maxRecordCount = 1 << 40
)

// Spec determines a dataset.
type Spec struct {
	Seed       uint64 `json:"seed"`
	ShardCount int    `json:"shard_count"`
	// RecordsPerShard is the mean shard size over all Days.
	RecordsPerShard int `json:"records_per_shard"`
	Days            int `json:"days"`

	// A table other than NarrowTable has URLKeys and sizes of its own, and no HotKeyShare.
	Table    TableKind `json:"table,omitempty"`
	KeyType  KeyType   `json:"key_type"`
	KeyCount int       `json:"key_count"`
	// Exponent is the Zipf exponent of key popularity; 0 is uniform.
	Exponent float64           `json:"exponent"`
	Routing  Routing           `json:"routing"`
	Values   ValueDistribution `json:"values"`

	// UnevenShards draws shard sizes log-uniformly, with a ratio of up to 8.
	UnevenShards bool `json:"uneven_shards"`
	// HotShardShare is the fraction of all records in shard 0; 0 means no hot shard.
	HotShardShare float64 `json:"hot_shard_share"`
	// HotKeyShare is the fraction of records whose key is replaced by key 0.
	HotKeyShare float64 `json:"hot_key_share"`
	// SingletonShare is the fraction of records with a key that occurs nowhere else.
	SingletonShare float64 `json:"singleton_share"`
	// LateShare is the fraction of records that arrive after their timestamp: by up to an hour in a NarrowTable, and otherwise a day.
	LateShare float64 `json:"late_share"`

	// Drifts changes the popular objects of a request log from day to day, and lets customers start and stop.
	Drifts bool `json:"drifts,omitempty"`
	// Retracts removes one batch of each day after the load; see Dataset.ListRetractedRows.
	Retracts bool `json:"retracts,omitempty"`
}

// presets maps a workload name to its differences from Zipf 1.0 with shared integer keys.
var presets = map[string]func(*Spec){
	"zipf":        func(*Spec) {},
	"regional":    func(s *Spec) { s.Routing, s.Exponent = Regional, 0.8 },
	"hash-routed": func(s *Spec) { s.Routing = HashRouted },
	"uniform":     func(s *Spec) { s.Exponent, s.KeyCount = 0, 14_000_000 },
	"hot-shard":   func(s *Spec) { s.HotShardShare = 0.9 },
	"hot-key":     func(s *Spec) { s.HotKeyShare = 0.4 },
	"history":     func(s *Spec) { s.Days = 60 },
	"analyst": func(s *Spec) {
		s.KeyType, s.Routing, s.Exponent = URLKeys, Regional, 0.9
		s.UnevenShards, s.SingletonShare, s.LateShare = true, 0.05, 0.01
	},
	"cdn": customizeCDN,
	"month": func(s *Spec) {
		customizeCDN(s)
		s.Table, s.Days, s.Drifts, s.Retracts = CDNClientTable, 35, true, true
	},
	"wide": func(s *Spec) {
		s.Table, s.KeyType, s.KeyCount, s.Exponent = WideTable, URLKeys, 20_000_000, 0.9
		s.SingletonShare = 0.6
	},
}

func customizeCDN(s *Spec) {
	s.Table, s.KeyType, s.KeyCount, s.Exponent = CDNTable, URLKeys, 20_000_000, 0.9
	s.Routing, s.SingletonShare, s.LateShare = Regional, 0.1, 0.01
}

// ListPresets returns the names that NewSpec accepts, sorted.
func ListPresets() []string { return slices.Sorted(maps.Keys(presets)) }

// NewSpec returns the Spec of a named workload with seed 1.
func NewSpec(preset string, shardCount, recordsPerShard int) (Spec, error) {
	customize, ok := presets[preset]
	if !ok {
		return Spec{}, fmt.Errorf("workload %q is not one of %v", preset, ListPresets())
	}
	spec := Spec{
		Seed: 1, ShardCount: shardCount, RecordsPerShard: recordsPerShard, Days: 1,
		KeyType: IntegerKeys, KeyCount: 10_000_000, Exponent: 1, Routing: Shared, Values: LogNormalValues,
	}
	customize(&spec)
	return spec, nil
}

func (s *Spec) validate() error {
	switch {
	case s.ShardCount < 1 || s.ShardCount > maxShardCount:
		return fmt.Errorf("shard count %d is outside [1, %d]", s.ShardCount, maxShardCount)
	case s.RecordsPerShard < 1 || s.RecordsPerShard > maxRecordCount/s.ShardCount:
		return fmt.Errorf("records per shard %d is outside [1, %d]", s.RecordsPerShard, maxRecordCount/s.ShardCount)
	case s.KeyCount < s.ShardCount || s.KeyCount > maxKeyCount:
		return fmt.Errorf("key count %d is outside [%d, %d]", s.KeyCount, s.ShardCount, maxKeyCount)
	case s.Days < 1:
		return fmt.Errorf("day count %d is less than 1", s.Days)
	case !(s.Exponent >= 0 && s.Exponent <= 10):
		return fmt.Errorf("exponent %g is outside [0, 10]", s.Exponent)
	case s.KeyType != IntegerKeys && s.KeyType != URLKeys:
		return fmt.Errorf("key type %q is not %s or %s", s.KeyType, IntegerKeys, URLKeys)
	case s.Routing != Shared && s.Routing != Regional && s.Routing != HashRouted:
		return fmt.Errorf("routing %q is not %s, %s or %s", s.Routing, Shared, Regional, HashRouted)
	case !slices.Contains([]TableKind{NarrowTable, CDNTable, CDNClientTable, WideTable}, s.Table):
		return fmt.Errorf("table kind %q is not empty, %s, %s or %s", s.Table, CDNTable, CDNClientTable, WideTable)
	case s.Table != NarrowTable && (s.KeyType != URLKeys || s.Routing == HashRouted || s.Values != LogNormalValues || s.HotKeyShare != 0):
		return fmt.Errorf("a %s table has no other key type or value distribution, no hash routing and no hot key", s.Table)
	case !slices.Contains(ValueDistributions, s.Values):
		return fmt.Errorf("value distribution %q is not one of %v", s.Values, ValueDistributions)
	}
	for _, share := range []float64{s.HotShardShare, s.HotKeyShare + s.SingletonShare, s.LateShare} {
		if !(share >= 0 && share < 1) {
			return fmt.Errorf("share %g is outside [0, 1)", share)
		}
	}
	return nil
}
