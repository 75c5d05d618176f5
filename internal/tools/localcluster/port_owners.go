package localcluster

import (
	"os"
	"path/filepath"
	"slices"
	"strconv"
)

// getOwnerLinkPath returns the path of the symbolic link to the cluster that last reserved the block at firstPort.
func getOwnerLinkPath(firstPort int) (string, error) {
	cacheDirectory, err := os.UserCacheDir()
	return filepath.Join(cacheDirectory, "shardstat", "ports", strconv.Itoa(firstPort)), err
}

// recordBlockOwner requires that the caller listens on firstPort, which excludes other writers of the link.
// It ignores errors, because a cluster must also start for a user without a writable cache directory.
func recordBlockOwner(firstPort int, clusterDirectory string) {
	linkPath, err := getOwnerLinkPath(firstPort)
	if err != nil || os.MkdirAll(filepath.Dir(linkPath), 0o700) != nil {
		return
	}
	_ = os.Remove(linkPath)
	_ = os.Symlink(clusterDirectory, linkPath)
}

// hasBlockOwner reports whether the cluster that last reserved the block at firstPort still exists.
// Its addresses are fixed, so it needs them when it is reopened, or when its nodes are started without the launcher.
func hasBlockOwner(firstPort int) bool {
	linkPath, err := getOwnerLinkPath(firstPort)
	var owner layout
	if err != nil || readJSON(filepath.Join(linkPath, layoutFile), &owner) != nil {
		return false
	}
	// The directory may hold a newer cluster with other ports.
	isInBlock := func(port int) bool { return port-port%portsPerBlock == firstPort }
	return slices.ContainsFunc(slices.Concat(owner.Coordinators, owner.Workers), func(ports nodePorts) bool {
		return isInBlock(ports.RPC) || isInBlock(ports.HTTP)
	})
}
