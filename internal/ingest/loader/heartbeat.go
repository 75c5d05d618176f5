package loader

import (
	"context"
	"time"

	"github.com/shardstat/shardstat/client"
)

// The loads of a stopped follower are complete, and the records of an idle log are as old as those of a stopped one.
// So a follower tells the catalog that it is running, and the check before billing lists it once it no longer does.

// FollowerIDPrefix begins the ID of every follower, and that of no load.
const FollowerIDPrefix = "follower-"

const heartbeatInterval = 5 * time.Second

// Heartbeat reports the polls of one follower. It is not safe for concurrent use.
type Heartbeat struct {
	loader    *Loader
	id, name  string
	isStarted bool
	sentAt    time.Time
	// epoch is the argument of the last ConfirmEpoch.
	epoch uint64
}

// NewHeartbeat returns the Heartbeat of the followers of this source that read location, which is an absolute path or a URL.
func (l *Loader) NewHeartbeat(location string) *Heartbeat {
	return &Heartbeat{loader: l, id: FollowerIDPrefix + computeHash([]byte(l.config.Source+"\x00"+location)), name: formatLabel(location)}
}

// ReportStart precedes each poll. It lists a follower that has never finished one.
func (h *Heartbeat) ReportStart(ctx context.Context) error {
	if h.isStarted {
		return nil
	}
	err := h.sendHeartbeat(ctx, true)
	h.isStarted = err == nil
	return err
}

// ConfirmEpoch records that the catalog of epoch has each commit of the follower, or lists it as lost. The next ReportPoll sends a new epoch at once.
func (h *Heartbeat) ConfirmEpoch(epoch uint64) {
	if epoch != h.epoch {
		h.epoch, h.sentAt = epoch, time.Time{}
	}
}

// ReportPoll follows each successful poll. It sends at most one heartbeat in heartbeatInterval.
func (h *Heartbeat) ReportPoll(ctx context.Context) error {
	now := h.loader.getTime()
	if now.Sub(h.sentAt) < heartbeatInterval {
		return nil
	}
	if err := h.sendHeartbeat(ctx, false); err != nil {
		return err
	}
	h.sentAt = now
	return nil
}

func (h *Heartbeat) sendHeartbeat(ctx context.Context, isStart bool) error {
	config := &h.loader.config
	heartbeat := client.Heartbeat{Source: formatLabel(config.Source), Name: h.name, IsStart: isStart, Epoch: h.epoch}
	return config.Cluster.SendHeartbeat(ctx, config.Table, h.id, heartbeat)
}
