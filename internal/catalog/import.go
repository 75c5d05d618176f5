package catalog

import (
	"context"

	"github.com/shardstat/shardstat/internal/catalog/leader"
)

// CheckImportProcedure is the procedure of Client.CheckImportAttempt.
var CheckImportProcedure = leader.Procedure[Revision, struct{}]{Method: 40}

// CheckImportAttempt returns errcode.Conflict unless the restore that began
// at revision attempt is the latest one, and has not finished. It is linearizable.
func (c *Client) CheckImportAttempt(ctx context.Context, attempt Revision) error {
	_, err := CheckImportProcedure.Call(ctx, c.leader, &attempt)
	return err
}
