package auth

import (
	"fmt"
	"slices"

	"github.com/shardstat/shardstat/internal/base/errcode"
)

// Role is a level of access. Write and Admin include all roles before them.
type Role uint8

// The roles. The zero Role may do nothing.
const (
	// Ingest only stores batches.
	Ingest Role = iota + 1
	// Read runs queries, and reads definitions, receipts, status and metrics.
	Read
	// Write also stores batches, loads files, and creates tables and pins.
	Write
	// Admin also alters and deletes, and drains workers.
	Admin
)

var roleNames = []string{"none", "ingest", "read", "write", "admin"}

func (r Role) String() string { return roleNames[r] }

// ParseRole is the inverse of Role.String.
func ParseRole(name string) (Role, error) {
	if index := slices.Index(roleNames, name); index >= int(Ingest) {
		return Role(index), nil
	}
	return 0, fmt.Errorf("role %q is not ingest, read, write or admin", name)
}

// Require returns errcode.Forbidden unless r includes required.
func (r Role) Require(required Role) error {
	if required == Ingest && (r < Ingest || r == Read) {
		return errcode.New(errcode.Forbidden, "the request needs the ingest or the write role, and the token has the %s role", r)
	} else if r < required {
		return errcode.New(errcode.Forbidden, "the request needs the %s role, and the token has the %s role", required, r)
	}
	return nil
}
