package logformat

import "errors"

// expiredRecordError ends a parse without quarantine at a record before Options.GetTimeCutoff.
type expiredRecordError struct {
	error
	time int64
}

func (e expiredRecordError) Unwrap() error { return e.error }

// FindExpiredTime returns the oldest time, in Unix microseconds, of the records that
// Options.GetTimeCutoff has made rejects, or of the one that has caused parseErr.
func FindExpiredTime(rejects []Reject, parseErr error) (oldestTime int64, isFound bool) {
	if expired, isExpired := errors.AsType[expiredRecordError](parseErr); isExpired {
		return expired.time, true
	}
	for _, reject := range rejects {
		if reject.IsExpired && (!isFound || reject.Time < oldestTime) {
			oldestTime, isFound = reject.Time, true
		}
	}
	return oldestTime, isFound
}
