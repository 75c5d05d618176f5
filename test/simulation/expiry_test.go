package simulation

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/catalog/service"
	"github.com/shardstat/shardstat/internal/server/coordinator"
	"github.com/shardstat/shardstat/internal/server/worker"
)

const (
	expiringTable = "expiring"
	// The retention of expiringTable changes at random between these.
	minRetention, maxRetention = 3 * time.Second, 6 * time.Second
	// maxClockError covers the network delays in the readings of the clocks.
	maxClockError     = 300 * time.Millisecond
	listExpiringSQL   = "SELECT id, count(*), now() FROM expiring GROUP BY id ORDER BY id"
	recordsPerAttempt = 3
)

// expiringRecord is one record of expiringTable. Its ID is its index.
type expiringRecord struct {
	time                      time.Time
	isAcknowledged, isRefused bool
}

// expiryHistory belongs to the one client of expiringTable, which sends one request at a time.
type expiryHistory struct {
	records []expiringRecord
	answers []*queryReply
	lastNow time.Time
}

func (c *cluster) createExpiringTable() {
	_, err := queryProcedure.Call(c.ctx, c.client, newPeer(c.coordinators[0].name), &queryRequest{SQL: "CREATE TABLE expiring (ts timestamptz, id bigint)"})
	require.NoError(c.t, err)
	_, err = getCatalog(c.coordinators[0]).SetRetention(c.ctx, expiringTable, minRetention)
	require.NoError(c.t, err)
	// A wrong catalog time would also expire the main table, and so fail its checks.
	_, err = getCatalog(c.coordinators[0]).SetRetention(c.ctx, tableName, time.Hour-time.Minute)
	require.NoError(c.t, err)
}

// getCatalog returns nil for a coordinator that is off.
func getCatalog(m *machine) *service.Service {
	if node, ok := m.getNode().(*coordinator.Coordinator); ok {
		return node.GetCatalog()
	}
	return nil
}

func (c *cluster) runExpiryClient(ctx context.Context, random *rand.Rand) {
	for sleep(ctx, drawDuration(random, 800*time.Millisecond)) {
		switch draw, through := random.IntN(10), drawElement(random, c.coordinators); {
		case draw < 4:
			c.writeExpiringBatch(ctx, random)
		case draw < 7:
			_, _ = c.readExpiringTable(ctx, through) // It checks the result.
		case draw < 9 && len(c.expiry.answers) > 0:
			c.replayExpiringTable(ctx, drawElement(random, c.expiry.answers), through)
		default:
			c.changeExpiry(ctx, random, getCatalog(through))
		}
	}
}

func (c *cluster) changeExpiry(ctx context.Context, random *rand.Rand, catalogService *service.Service) {
	if catalogService == nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, writeTimeout)
	defer cancel()
	var err error
	if random.IntN(2) == 0 {
		_, err = catalogService.PurgeTable(ctx, expiringTable, false)
	} else {
		retention := minRetention + drawDuration(random, maxRetention-minRetention)
		c.expiry.forgetRefusals(time.Now().Add(-retention - maxClockError))
		_, err = catalogService.SetRetention(ctx, expiringTable, retention)
	}
	c.checkError("change the expiry", err, "")
}

// forgetRefusals makes the outcome of each refused batch unknown if a longer retention admits all of its records. The network
// may then deliver a duplicate of its request, which is a valid retry. Any other refused batch must stay absent.
func (h *expiryHistory) forgetRefusals(cutoff time.Time) {
	for records := range slices.Chunk(h.records, recordsPerAttempt) {
		if !slices.ContainsFunc(records, func(record expiringRecord) bool { return record.time.Before(cutoff) }) {
			for index := range records {
				records[index].isRefused = false
			}
		}
	}
}

// writeExpiringBatch makes one attempt to write records of different ages, so that cutoffs fall within batches.
func (c *cluster) writeExpiringBatch(ctx context.Context, random *rand.Rand) {
	ctx, cancel := context.WithTimeout(ctx, writeTimeout)
	defer cancel()
	start := len(c.expiry.records)
	request := writeRequest{Table: expiringTable, Identity: worker.Identity{Key: formatKey(start)}, CSV: []byte("ts,id\n")}
	oldestTime := time.Now()
	for id := start; id < start+recordsPerAttempt; id++ {
		recordTime := time.Now().Add(-drawDuration(random, minRetention+time.Second)).Truncate(time.Microsecond)
		if recordTime.Before(oldestTime) {
			oldestTime = recordTime
		}
		c.expiry.records = append(c.expiry.records, expiringRecord{time: recordTime})
		request.CSV = fmt.Appendf(request.CSV, "%s,%d\n", recordTime.UTC().Format(time.RFC3339Nano), id)
	}
	_, err := writeProcedure.Call(ctx, c.client, newPeer(drawElement(random, c.workers).name), &request)
	c.checkError("write an expiring batch", err, errcode.Expired)
	isRefused := errcode.Get(err) == errcode.Expired
	if isRefused && time.Since(oldestTime) < minRetention-maxClockError {
		c.reportViolation(checkExpiry, "a record of age %v was refused: %v", time.Since(oldestTime), err)
	}
	for id := start; id < len(c.expiry.records); id++ {
		c.expiry.records[id].isAcknowledged, c.expiry.records[id].isRefused = err == nil, isRefused
	}
}

func (c *cluster) queryExpiringTable(ctx context.Context, snapshot string, through *machine, alsoAllowed errcode.Code) (*queryReply, error) {
	ctx, cancel := context.WithTimeout(ctx, queryTimeout+time.Second)
	defer cancel()
	reply, err := queryProcedure.Call(ctx, c.client, newPeer(through.name), &queryRequest{SQL: listExpiringSQL, Snapshot: snapshot})
	c.checkError("query the expiring table", err, alsoAllowed)
	return reply, err
}

func (c *cluster) readExpiringTable(ctx context.Context, through *machine) (*queryReply, error) {
	reply, err := c.queryExpiringTable(ctx, "", through, "")
	if err != nil {
		return nil, err
	}
	c.expiry.answers = append(c.expiry.answers, reply)
	var cutoff time.Time
	if reply.RetainedSince != nil {
		if cutoff = time.UnixMicro(*reply.RetainedSince); time.Since(cutoff) < minRetention-maxClockError {
			c.reportViolation(checkExpiry, "snapshot %d has expired the records of age %v", reply.Snapshot, time.Since(cutoff))
		}
	}
	for id, record := range c.expiry.records {
		isPresent := slices.ContainsFunc(reply.Rows, func(row []string) bool { return row[0] == strconv.Itoa(id) && row[1] == "1" })
		isExcluded := record.isRefused || record.time.Before(cutoff)
		if (isPresent && isExcluded) || (!isPresent && !isExcluded && record.isAcknowledged) {
			c.reportViolation(checkExpiry, "snapshot %d with cutoff %v: the presence of record %d, %+v, is %t", reply.Snapshot, cutoff, id, record, isPresent)
		}
	}
	if len(reply.Rows) > 0 {
		c.checkNow(reply.Rows[0][2])
	}
	return reply, nil
}

func (c *cluster) checkNow(text string) {
	now, err := time.Parse(time.RFC3339Nano, text)
	if err != nil || now.Before(c.expiry.lastNow) || time.Until(now) > maxClockError || time.Since(now) > progressTimeout {
		c.reportViolation(checkTime, "now() is %s after %v; the true time is %v", text, c.expiry.lastNow, time.Now())
	}
	c.expiry.lastNow = now
}

// replayExpiringTable allows the error "expired", because a purge may have taken a part of the snapshot.
func (c *cluster) replayExpiringTable(ctx context.Context, first *queryReply, through *machine) {
	reply, err := c.queryExpiringTable(ctx, fmt.Sprint(first.Snapshot), through, errcode.Expired)
	if err == nil && !slices.EqualFunc(first.Rows, reply.Rows, slices.Equal) {
		c.reportViolation(checkReplay, "snapshot %d of the expiring table changed from %v to %v", first.Snapshot, first.Rows, reply.Rows)
	}
}

// verifyExpiry requires that expiry resumes on the healed cluster.
func (c *cluster) verifyExpiry() {
	c.waitUntil(checkExpiry, "every record of the expiring table expires", func() error {
		reply, err := c.readExpiringTable(c.ctx, drawElement(c.random, c.coordinators))
		if err == nil && len(reply.Rows) > 0 {
			return fmt.Errorf("%d records remain", len(reply.Rows))
		}
		return err
	})
}

// A lone coordinator is outvoted by its workers, also when it starts with the wrong clock before them.
func TestScenarioLoneCoordinatorHasAWrongClock(t *testing.T) {
	runScenario(t, 1, func(c *cluster) {
		lone := c.coordinators[0]
		c.crash(c.listMachines()...)
		lone.setClockSkew(40 * 24 * time.Hour)
		c.start(lone)
		time.Sleep(20 * time.Second)
		c.start(c.workers...)
		c.waitUntilStarted(c.listMachines()...)
		require.WithinDuration(c.t, time.Now(), getCatalog(lone).GetTime(), maxClockError)
		c.runEveryQuery()
	})
}

// Each restore goes back to the same copy of all disks. In two of them, the clocks disagree.
func TestScenarioRestoredClusterIssuesNewIDs(t *testing.T) {
	runCluster(t, *firstSeed, 3, 3, func(c *cluster) {
		c.writeBatches(1, c.workers[0])
		c.crash(c.listMachines()...)
		var backups []disk
		for _, m := range c.listMachines() {
			backups = append(backups, m.copyDisk())
		}
		var lostSnapshots []string
		for _, skewStep := range []time.Duration{0, time.Hour, time.Hour, 0} {
			for index, m := range c.listMachines() {
				m.rollBackDisk(backups[index])
				m.setClockSkew(time.Duration(index) * skewStep)
			}
			c.start(c.listMachines()...)
			c.waitUntilStarted(c.listMachines()...)
			c.writeBatches(2, c.workers[0]) // This checks that the batch IDs are new.
			newSnapshot := fmt.Sprint(c.waitForAnswer(inventoryQuery, 0).Snapshot)
			for _, lost := range lostSnapshots {
				_, err := c.queryExpiringTable(c.ctx, lost, c.coordinators[0], errcode.NotFound)
				require.Equal(c.t, errcode.NotFound, errcode.Get(err))
			}
			lostSnapshots = append(lostSnapshots, newSnapshot)
		}
	})
}
