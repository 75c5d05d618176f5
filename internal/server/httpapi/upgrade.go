package httpapi

import (
	"context"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/catalog"
)

const upgradeChoicePattern = "POST /v1/upgrade/{choice}"

func (a adminAPI) recordUpgradeChoice(ctx context.Context, incoming *request) (any, error) {
	var body client.UpgradeChoiceRequest
	if err := incoming.decodeJSON(&body); err != nil {
		return nil, err
	}
	return okBody, a.catalog.RecordUpgradeChoice(ctx, catalog.UpgradeChoice(incoming.PathValue("choice")), body.Table, body.Since)
}
