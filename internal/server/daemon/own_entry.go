package daemon

import (
	"fmt"
	"net"
	"slices"
	"strings"

	"github.com/shardstat/shardstat/internal/catalog/consensus"
	"github.com/shardstat/shardstat/internal/rpc"
)

// checkOwnEntry refuses a coordinator's own entry among members if that would be the same on another machine.
// The stored address tells this process from a previous one, and from a copy.
func checkOwnEntry(own rpc.Peer, members []rpc.Peer) error {
	isRemote := func(member rpc.Peer) bool { return !isLoopbackAddress(member.Address) }
	if len(members) > 1 && consensus.IsListenAddress(own.Address) || !isRemote(own) && slices.ContainsFunc(members, isRemote) {
		return fmt.Errorf("--join entry %s=%s does not identify this machine; give it the address at which the other coordinators call this one, "+
			"and pass --listen %[2]s unless --listen is set", own.Name, own.Address)
	}
	return nil
}

func isLoopbackAddress(address string) bool {
	host, _, err := net.SplitHostPort(address)
	return err == nil && (strings.EqualFold(host, "localhost") || net.ParseIP(host).IsLoopback())
}
