package coordinator

import (
	"time"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/query/collective"
	"github.com/shardstat/shardstat/internal/query/dispatch"
)

// maybeFormatProfile returns nil unless a driver was asked for a profile.
func maybeFormatProfile(stats *dispatch.Stats) *client.QueryProfile {
	if stats.Profile.Elapsed == 0 {
		return nil
	}
	formatted := &client.QueryProfile{
		DispatchMS: toMilliseconds(stats.Elapsed), QueueMS: toMilliseconds(stats.QueueTime), DriverMS: toMilliseconds(stats.Profile.Elapsed),
	}
	for _, round := range stats.Profile.Rounds {
		tasks := &round.Tasks
		formatted.Rounds = append(formatted.Rounds, client.RoundProfile{
			StartMS: toMilliseconds(round.StartTime), Tasks: tasks.TaskCount,
			HalfMS: toMilliseconds(tasks.HalfTime), P90MS: toMilliseconds(tasks.Most.FinishTime), LastMS: toMilliseconds(tasks.Last.Task.FinishTime),
			Mean: formatMeanTask(&tasks.Most), Last: formatMeanTask(&tasks.Last.Task),
			LastNode: round.LastNode, LastIsRepeated: tasks.Last.IsRepeated, MergeMS: toMilliseconds(tasks.Last.MergeTime),
		})
	}
	return formatted
}

func formatMeanTask(group *collective.TaskGroup) client.TaskProfile {
	taskCount := max(1, group.TaskCount)
	getMean := func(total time.Duration) float64 { return toMilliseconds(total / time.Duration(taskCount)) }
	return client.TaskProfile{
		RequestMS: getMean(group.Phases[collective.PhaseRequest]), ComputeMS: getMean(group.Phases[collective.PhaseCompute]),
		DiskMS: getMean(group.Phases[collective.PhaseDisk]), CoreWaitMS: getMean(group.Phases[collective.PhaseCoreWait]),
		OtherWaitMS: getMean(group.Phases[collective.PhaseOtherWait]), ReplyMS: getMean(group.Phases[collective.PhaseReply]),
		ProcessCPUMS: getMean(group.ProcessCPUTime), Records: group.RecordCount / taskCount, DiskBytes: group.DiskBytes / taskCount,
	}
}
