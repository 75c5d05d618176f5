package driver

import (
	"time"

	"github.com/shardstat/shardstat/internal/query/collective"
)

// Profile says where a driver's time went. It is zero unless Request.IsProfiled is set.
type Profile struct {
	_       struct{} `cbor:",toarray"`
	Elapsed time.Duration
	// Rounds has one element for each of Reply.Rounds.
	Rounds []RoundProfile
}

// RoundProfile is the profile of one round.
type RoundProfile struct {
	_ struct{} `cbor:",toarray"`
	// StartTime counts from the arrival of the Request.
	StartTime time.Duration
	Tasks     collective.ProfileSummary
	// LastNode is the name of Tasks.Last.Worker.
	LastNode string
}

// Append adds the profile of another plan, as if that had run afterwards.
func (p *Profile) Append(other *Profile) {
	for _, round := range other.Rounds {
		round.StartTime += p.Elapsed
		p.Rounds = append(p.Rounds, round)
	}
	p.Elapsed += other.Elapsed
}

func (e *execution) newRoundProfile(startTime time.Time, tasks *collective.Profile) RoundProfile {
	round := RoundProfile{StartTime: startTime.Sub(e.arrivalTime), Tasks: tasks.Summarize()}
	if round.Tasks.TaskCount > 0 {
		round.LastNode = e.directory.Peers[round.Tasks.Last.Worker].Name
	}
	return round
}
