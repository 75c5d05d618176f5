package daemon

import (
	"context"
	"time"

	"github.com/shardstat/shardstat/internal/base/clock"
	"github.com/shardstat/shardstat/internal/server/pki"
)

const certificateCheckInterval = 6 * time.Hour

// monitorCertificate logs a warning at each check within the renewal period of the node's certificate, until ctx ends.
func (p *process) monitorCertificate(ctx context.Context) {
	for {
		if warning := pki.DescribeNearExpiry(p.identity.GetExpiry(), time.Now()); warning != "" {
			p.logger.Warn(warning)
		}
		if clock.Sleep(ctx, certificateCheckInterval) != nil {
			return
		}
	}
}
