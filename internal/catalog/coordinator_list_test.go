package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/rpc"
)

func TestUnconfirmedListIsIgnoredAlthoughItHasAKnownAddress(t *testing.T) {
	known := []rpc.Peer{{Name: "c0", Address: "0.0.0.0:7464"}, {Name: "c1", Address: "original:7464"}}
	client := NewClient(nil, known)
	client.observeRegistration(1, &CoordinatorList{Peers: known})
	copied := rpc.Peer{Name: "c1", Address: "copy:7464"}
	announcement := &CoordinatorAnnouncement{ProcessID: 1, List: CoordinatorList{Epoch: 1, Peers: []rpc.Peer{known[0], copied}}}

	require.NoError(t, client.acceptCoordinators(announcement))
	require.Equal(t, known, client.leader.ListCoordinators())

	announcement.IsConfirmed, announcement.LeaderID = true, 2
	client.tracker.contact.observeReply(&HeartbeatReply{LeaderID: 2})
	require.NoError(t, client.acceptCoordinators(announcement))
	require.Contains(t, client.leader.ListCoordinators(), copied)
}
