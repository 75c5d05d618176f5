//go:build linux

package nemesis

import (
	"fmt"
	"net"
	"os/exec"
	"strings"
)

// installPacketFilter marks each connection with the group ID of the process that opened it.
// With the port of the node that accepted it, that identifies both ends on loopback.
// Packets are dropped on input, so that their sender sees no error.
func (c *Cluster) installPacketFilter() error {
	var script strings.Builder
	script.WriteString(`
		add table inet history
		add chain inet history partition { type filter hook input priority 0; }
		add chain inet history origin { type filter hook output priority 0; }
	`)
	for _, node := range c.listNodes() {
		fmt.Fprintf(&script, "add rule inet history origin ct state new meta skgid %[1]d ct mark set %[1]d\n", node.groupID)
	}
	return runNftables(script.String())
}

// linkFailure selects the packets that are lost between a source and a target.
type linkFailure int

const (
	// dropPackets loses everything that the source sends to the target.
	dropPackets linkFailure = iota
	// dropConnections loses the connections that the source opened. Those of the target work both ways.
	dropConnections
)

// blockLinks applies failure from each of sources to each of targets. Clients still reach every node.
func blockLinks(failure linkFailure, sources, targets []*node) error {
	var rules strings.Builder
	addRule := func(opener, acceptor *node, portField string) {
		_, port, _ := net.SplitHostPort(acceptor.RPC)
		fmt.Fprintf(&rules, "add rule inet history partition ct mark %d tcp %s %s drop\n", opener.groupID, portField, port)
	}
	for _, source := range sources {
		for _, target := range targets {
			if source == target {
				continue
			}
			addRule(source, target, "dport")
			if failure == dropPackets {
				addRule(target, source, "sport")
			}
		}
	}
	return runNftables(rules.String())
}

// dropRandomPackets loses a percentage of the packets on all connections that nodes open.
func dropRandomPackets(percent int) error {
	return runNftables(fmt.Sprintf("add rule inet history partition ct mark != 0 numgen random mod 100 < %d drop", percent))
}

func unblockLinks() error { return runNftables("flush chain inet history partition") }

func runNftables(script string) error {
	command := exec.Command("nft", "-f", "-")
	command.Stdin = strings.NewReader(script + "\n")
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("nft: %w: %s", err, output)
	}
	return nil
}
