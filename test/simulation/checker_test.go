package simulation

import (
	"maps"
	"slices"
	"strconv"

	"github.com/shardstat/shardstat/internal/model/snapshot"
)

// check names a guarantee in a violation report.
type check string

const (
	checkAcknowledgement check = "acknowledgement" // an acknowledgement describes its batch
	checkExactlyOnce     check = "exactly-once"    // a batch is stored whole, and once
	checkSnapshot        check = "snapshot"        // a snapshot has what was acknowledged before it, and nothing unsent or retracted
	checkAnswer          check = "answer"          // an answer equals the naive one on its snapshot
	checkReplay          check = "replay"          // a snapshot never changes
	checkIdentifiers     check = "identifiers"     // batch and snapshot IDs are never reused
	checkTime            check = "time"            // now() is never ahead of the true time, and never decreases
	checkExpiry          check = "expiry"          // a snapshot has exactly the records from its cutoff on, and none expires early
	checkErrorCode       check = "error-code"      // a fault causes only retryable errors
	checkRefusal         check = "refusal"         // a request that cannot be served correctly fails
	checkDurability      check = "durability"      // after healing, every snapshot can be read
	checkReplication     check = "replication"     // after healing, every extent has its table's number of equal, durable copies
	checkAvailability    check = "availability"    // after healing, every node starts and accepts writes
)

func (c *cluster) reportViolation(violated check, format string, arguments ...any) {
	c.t.Helper()
	c.trace.record("violation of %s", violated)
	c.t.Errorf("violation of %s: "+format, append([]any{violated}, arguments...)...)
}

// healAndVerify ends all faults, waits for the cluster to converge, and checks the whole history.
// No client may be running.
func (c *cluster) healAndVerify() {
	c.heal()
	c.waitUntilStarted(c.listMachines()...)
	for _, m := range c.workers {
		c.writeBatches(1, m)
	}
	for _, m := range c.coordinators {
		c.waitUntil(checkDurability, m.name+" answers", func() error {
			_, err := c.sendQuery(c.ctx, inventoryQuery, 0, queryRequest{}, m)
			return err
		})
	}
	c.waitUntil(checkReplication, "the moves end", c.auditMoves)
	c.waitUntil(checkReplication, "every extent has all its copies", c.auditCopies)

	// The content of a snapshot is what the healed cluster reports for it.
	inventories := map[snapshot.ID][][]string{}
	for _, received := range slices.Clone(c.history.answers) {
		if _, isKnown := inventories[received.snapshot]; !isKnown {
			inventories[received.snapshot] = c.waitForAnswer(inventoryQuery, received.snapshot).Rows
		}
	}
	c.checkHistory(inventories)
	c.verifyExpiry()
}

func (c *cluster) checkHistory(inventories map[snapshot.ID][][]string) {
	contents := map[snapshot.ID]map[*sentBatch]bool{}
	var previous map[*sentBatch]bool
	for _, id := range slices.Sorted(maps.Keys(inventories)) {
		contents[id] = c.parseInventory(id, inventories[id])
		for _, batch := range c.history.batches {
			if previous[batch] && !contents[id][batch] && batch.retractionSent == 0 {
				c.reportViolation(checkSnapshot, "snapshot %d lacks batch %d, which an earlier snapshot has", id, batch.number)
			}
		}
		previous = contents[id]
	}
	for index := range c.history.answers {
		received := &c.history.answers[index]
		c.checkRows(received, contents[received.snapshot])
		if !received.isReplay {
			c.checkFreshness(received, contents[received.snapshot])
		}
	}
}

// parseInventory returns the batches of a snapshot.
func (c *cluster) parseInventory(id snapshot.ID, rows [][]string) map[*sentBatch]bool {
	content := map[*sentBatch]bool{}
	for _, row := range rows {
		number, err := strconv.Atoi(row[0])
		if err != nil || number < 0 || number >= len(c.history.batches) {
			c.reportViolation(checkSnapshot, "snapshot %d has the unknown batch %s", id, row[0])
			continue
		}
		batch := c.history.batches[number]
		if content[batch] = true; row[1] != strconv.Itoa(len(batch.records)) {
			c.reportViolation(checkExactlyOnce, "snapshot %d has %s records of batch %d, expected %d", id, row[1], number, len(batch.records))
		}
	}
	return content
}

func (c *cluster) checkRows(received *answer, content map[*sentBatch]bool) {
	var records []record
	for _, batch := range c.history.batches {
		if content[batch] {
			records = append(records, batch.records...)
		}
	}
	if expected := received.query.answer(records); !slices.EqualFunc(expected, received.rows, slices.Equal) {
		violated := checkAnswer
		if received.query == inventoryQuery {
			violated = checkReplay
		}
		c.reportViolation(violated, "%s on snapshot %d returned %v, expected %v", received.query.sql, received.snapshot, received.rows, expected)
	}
}

// checkFreshness checks a new snapshot against what happened before and during its query.
func (c *cluster) checkFreshness(received *answer, content map[*sentBatch]bool) {
	for _, batch := range c.history.batches {
		isRequired := batch.acknowledged.isBefore(received.started) && !batch.retractionSent.isBefore(received.ended)
		isForbidden := !batch.sent.isBefore(received.ended) || batch.retractionAcknowledged.isBefore(received.started)
		if isRequired && !content[batch] {
			c.reportViolation(checkSnapshot, "snapshot %d lacks batch %d, which was acknowledged as %s before the query",
				received.snapshot, batch.number, batch.id)
		} else if isForbidden && content[batch] {
			c.reportViolation(checkSnapshot, "snapshot %d has batch %d, which was unsent or retracted", received.snapshot, batch.number)
		}
	}
	for _, earlier := range c.history.answers {
		if earlier.ended.isBefore(received.started) && earlier.snapshot >= received.snapshot {
			c.reportViolation(checkIdentifiers, "snapshot ID %d was issued after %d", received.snapshot, earlier.snapshot)
			return
		}
	}
}
