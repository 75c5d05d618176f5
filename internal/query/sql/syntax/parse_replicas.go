package syntax

import (
	"strconv"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/model/snapshot"
)

const replicasOption = "replicas"

// SetReplicas is ALTER TABLE ... SET (replicas = n), or RESET (replicas).
type SetReplicas struct {
	Table        string
	ReplicaCount int
}

func (*SetReplicas) isStatement() {}

func (p *parser) parseSetReplicas(table string) *SetReplicas {
	statement := &SetReplicas{Table: table, ReplicaCount: snapshot.MinReplicaCount}
	switch {
	case p.accept("set", "(", replicasOption):
		p.expect("=")
		statement.ReplicaCount = p.parseReplicaCount()
	case !p.accept("reset", "(", replicasOption):
		p.failUnsupported("ALTER TABLE ... SET or RESET of anything but (replicas)")
	}
	p.expect(")")
	return statement
}

func (p *parser) parseReplicaCount() int {
	text := p.parseSettingValue()
	count, err := strconv.Atoi(text)
	if err != nil || count < snapshot.MinReplicaCount || count > snapshot.MaxReplicaCount {
		p.fail(errcode.New(errcode.InvalidInput, "table option replicas = %q is not valid: expected %d or %d",
			Abbreviate(text), snapshot.MinReplicaCount, snapshot.MaxReplicaCount))
	}
	return count
}
