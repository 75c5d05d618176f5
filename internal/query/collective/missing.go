package collective

import (
	"fmt"
	"slices"

	"github.com/shardstat/shardstat/internal/model/snapshot"
)

// MissingError reports that no copy of some extents answered.
type MissingError struct {
	Extents []snapshot.ExtentID
	// lists is empty on the root, which knows the extents of every task list.
	lists []listID
}

func (e *MissingError) Error() string {
	return fmt.Sprintf("no copy of extents %v answered", e.Extents)
}

// missingData is what a subtree could not read. A verifier knows its rows only by their IDs, and names them so.
type missingData struct {
	extents []snapshot.ExtentID
	lists   []listID
}

func (m *missingData) isEmpty() bool { return len(m.extents)+len(m.lists) == 0 }

func (m *missingData) isAtMost(other missingData) bool {
	return len(m.lists) < len(other.lists) || len(m.lists) == len(other.lists) && len(m.extents) <= len(other.extents)
}

func (m *missingData) add(other missingData) {
	m.extents, m.lists = append(m.extents, other.extents...), append(m.lists, other.lists...)
}

func (l taskList) describeAsMissing() missingData {
	if l.tasks == nil {
		return missingData{lists: []listID{l.id}}
	}
	return missingData{extents: listExtents(l.tasks)}
}

// newMissingError replaces the lists that the node knows by their extents.
func (p *parent) newMissingError(missing missingData) *MissingError {
	err := &MissingError{Extents: missing.extents}
	slices.Sort(missing.lists)
	for _, id := range slices.Compact(missing.lists) {
		if tasks := p.session.lists.find(id); tasks != nil {
			err.Extents = append(err.Extents, listExtents(tasks)...)
		} else {
			err.lists = append(err.lists, id)
		}
	}
	slices.Sort(err.Extents)
	err.Extents = slices.Compact(err.Extents)
	return err
}
