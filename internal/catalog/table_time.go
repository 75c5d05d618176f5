package catalog

import (
	"context"
	"time"
)

// FetchTableAndTime returns a table's current definition, and the catalog time, by which its records expire.
func (c *Client) FetchTableAndTime(ctx context.Context, name string) (*Table, time.Time, error) {
	if err := CheckName("table", name); err != nil {
		return nil, time.Time{}, err
	}
	list, err := ListTablesProcedure.Call(ctx, c.leader, &ListTablesRequest{Name: name})
	if err != nil {
		return nil, time.Time{}, err
	}
	c.observeSchemaRevision(list.SchemaRevision)
	return list.Tables[0], time.UnixMicro(list.Time), nil
}
