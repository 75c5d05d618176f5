package catalog

import (
	"context"

	"github.com/shardstat/shardstat/internal/catalog/leader"
)

// ReportExpiredTimeProcedure takes the reports of workers, and of the loaders that call them.
var ReportExpiredTimeProcedure = leader.Procedure[ExpiredTimeReport, struct{}]{Method: 54}

// ExpiredTimeReport says that the cutoff of Table has caused the refusal or the quarantine of a record.
type ExpiredTimeReport struct {
	Table string `cbor:"1,keyasint"`
	// Time is that of the record, in microseconds since the Unix epoch. A refusal counts up to the cutoff, whatever its Time.
	Time int64 `cbor:"2,keyasint"`
	// IsQuarantined is false for a refusal. Load is the ID of a quarantined record's load, or empty if it has none.
	IsQuarantined bool   `cbor:"3,keyasint,omitempty"`
	Load          string `cbor:"4,keyasint,omitempty"`
}

// ReportExpiredTime makes later snapshots refuse the periods that lack the record.
func (c *Client) ReportExpiredTime(ctx context.Context, report *ExpiredTimeReport) (*struct{}, error) {
	return ReportExpiredTimeProcedure.Call(ctx, c.leader, report)
}
