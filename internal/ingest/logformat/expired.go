package logformat

import "errors"

// expiredRecordError ends a parse without quarantine at a record before Options.GetTimeCutoff.
type expiredRecordError struct {
	error
	time int64
}

func (e expiredRecordError) Unwrap() error { return e.error }

// FindExpiredTime returns the newest time, in Unix microseconds, of the records that
// Options.GetTimeCutoff has made rejects, or of the one that has caused parseErr.
func FindExpiredTime(rejects []Reject, parseErr error) (newestTime int64, isFound bool) {
	if expired, isExpired := errors.AsType[expiredRecordError](parseErr); isExpired {
		return expired.time, true
	}
	for _, reject := range rejects {
		if reject.IsExpired && (!isFound || reject.Time > newestTime) {
			newestTime, isFound = reject.Time, true
		}
	}
	return newestTime, isFound
}
