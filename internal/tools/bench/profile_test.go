package bench

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
)

func TestTailCauseIsThePhaseThatLostTheMostTime(t *testing.T) {
	mean := client.TaskProfile{RequestMS: 2, ComputeMS: 10, ProcessCPUMS: 10, ReplyMS: 1, Records: 100}
	for expected, change := range map[string]func(*client.RoundProfile){
		"hedge or retry":               func(r *client.RoundProfile) { r.LastIsRepeated, r.Last.RequestMS = true, 50 },
		"network or a stalled process": func(r *client.RoundProfile) { r.Last.ReplyMS = 50 },
		"descheduled":                  func(r *client.RoundProfile) { r.Last.ComputeMS = 50 },
		"more records":                 func(r *client.RoundProfile) { r.Last.ComputeMS, r.Last.ProcessCPUMS, r.Last.Records = 50, 50, 450 },
		"more CPU time per record":     func(r *client.RoundProfile) { r.Last.ComputeMS, r.Last.ProcessCPUMS, r.Last.Records = 50, 50, 110 },
		"disk":                         func(r *client.RoundProfile) { r.Last.DiskMS = 50 },
		"waiting for a core":           func(r *client.RoundProfile) { r.Last.CoreWaitMS = 50 },
		"memory or locks":              func(r *client.RoundProfile) { r.Last.OtherWaitMS = 50 },
	} {
		round := client.RoundProfile{Mean: mean, Last: mean}
		change(&round)
		require.Equal(t, expected, findTailCause(&round))
	}
}

func TestProfileTableSeparatesTypicalAndSlowestQueries(t *testing.T) {
	set := SetReport{Name: "mix"}
	for index := range 200 {
		round := client.RoundProfile{StartMS: 1, HalfMS: 4, P90MS: 5, LastMS: 5, LastNode: "w1"}
		if index >= 198 {
			round.LastMS, round.Last.DiskMS, round.LastNode = 105, 100, "w7"
		}
		overlapping := client.RoundProfile{StartMS: 2}
		set.Queries = append(set.Queries, QueryReport{Stats: client.QueryStats{
			RoundDetails: []client.RoundDetails{{ElapsedMS: round.LastMS}, {ElapsedMS: 3}},
			Profile:      &client.QueryProfile{Rounds: []client.RoundProfile{round, overlapping}},
		}})
	}
	var output strings.Builder
	set.writeProfile(&output)
	table := strings.Join(strings.Fields(output.String()), " ")
	for _, expected := range []string{
		"slowest 1% (2)", "rounds 5.0 105.0 6.0", "from 90% to the last 0.0 100.0 1.0", "last task: reading files 0.0 100.0 1.0", "w7 100%", "by cause: disk 100%",
	} {
		require.Contains(t, table, expected)
	}
}
