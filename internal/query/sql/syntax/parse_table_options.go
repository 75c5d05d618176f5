package syntax

import (
	"strconv"
	"strings"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/snapshot"
)

const replicasOption = "replicas"

// SetReplicas is ALTER TABLE ... SET (replicas = n), or RESET (replicas).
type SetReplicas struct {
	Table        string
	ReplicaCount int
}

func (*SetReplicas) isStatement() {}

// SetProjectionColumns is ALTER TABLE ... SET or RESET of projected_columns, unprojected_columns or both.
type SetProjectionColumns struct {
	Table string
	// Lists has the column names of each option that the statement changes. RESET gives an empty list.
	Lists map[string][]string
}

func (*SetProjectionColumns) isStatement() {}

// parseOptionChange parses what follows the name in ALTER TABLE ... SET or RESET.
func (p *parser) parseOptionChange(table string) Statement {
	isSet := p.accept("set")
	if !isSet {
		p.expect("reset")
	}
	if p.accept("(", replicasOption) {
		statement := &SetReplicas{Table: table, ReplicaCount: snapshot.MinReplicaCount}
		if isSet {
			p.expect("=")
			statement.ReplicaCount = p.parseReplicaCount()
		}
		if p.isAt(",") {
			p.failUnsupported("ALTER TABLE ... SET or RESET of replicas together with another option")
		}
		p.expect(")")
		return statement
	}
	statement := &SetProjectionColumns{Table: table, Lists: map[string][]string{}}
	for hasList, hasMore := p.accept("("), true; hasMore; hasMore = p.accept(",") {
		if !hasList || !p.isAt(schema.ProjectedOption, schema.UnprojectedOption) {
			p.failUnsupported("ALTER TABLE ... SET or RESET of anything but (replicas) or (projected_columns, unprojected_columns)")
		}
		option := p.parseIdentifier("a table option")
		if statement.Lists[option] = nil; isSet {
			p.expect("=")
			statement.Lists[option] = splitColumnNames(p.parseSettingValue())
		}
	}
	p.expect(")")
	return statement
}

func splitColumnNames(list string) []string {
	names := strings.Split(list, ",")
	for index, name := range names {
		names[index] = strings.TrimSpace(name)
	}
	return names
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
