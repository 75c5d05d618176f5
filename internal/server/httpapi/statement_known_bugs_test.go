package httpapi

import (
	"fmt"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/shardstat/shardstat/internal/rpc/simnet"
	"github.com/shardstat/shardstat/internal/server/worker"
	"github.com/shardstat/shardstat/internal/tools/knownbug"
)

func TestInsertAvoidsAWorkerThatReachesNoOtherWorker(t *testing.T) {
	runAPICluster(t, 0, func(c *apiCluster) {
		c.AddWorkers(1)
		var target atomic.Pointer[string]
		c.Network.SetFilter(func(message simnet.Message) simnet.Verdict {
			if message.Method == worker.InsertProcedure.Method && !message.IsReply {
				target.Store(&message.To)
			}
			return simnet.Verdict{}
		})
		c.requireCalls(parseCalls("CREATE TABLE prices (usd bigint)", "INSERT INTO prices VALUES (1)")...)
		isolated := *target.Load()
		others := slices.DeleteFunc([]string{"w0", "w1", "w2"}, func(name string) bool { return name == isolated })
		c.Network.Partition([]string{isolated}, others)
		call := parseCalls(`POST /v1/query {"sql": "INSERT INTO prices VALUES (2)", "timeout_ms": 4000}`)[0]
		var err error
		if reply := sendCall(c.t.Context(), c.leader, call, ""); reply.status != http.StatusOK {
			err = fmt.Errorf("the INSERT has the status %d: %s", reply.status, reply.body)
		}
		knownbug.ExpectFailure(c.t, "status 504", err)
	})
}

func TestGeneratedColumnThatOverflowsForAStoredRecordIsRefused(t *testing.T) {
	runAPICluster(t, 0, func(c *apiCluster) {
		c.requireCalls(parseCalls("CREATE TABLE samples (x float8)", "INSERT INTO samples VALUES (1), ('1e308')")...)
		var err error
		if c.tryRequest("ALTER TABLE samples ADD COLUMN y float8 GENERATED ALWAYS AS (x * 1000) STORED") {
			err = fmt.Errorf("the column is accepted, and SELECT * gives %s", c.readRows("SELECT * FROM samples"))
		}
		knownbug.ExpectFailure(c.t, "accepted, and SELECT * gives 400", err)
	})
}
