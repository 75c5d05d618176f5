package cpu

import "time"

// Least attained service alone would starve a long job for as long as shorter ones keep every core busy. So jobs form classes by their
// service. A class that has waited for the shorter ones runs first until it has had its share, and so does the oldest job within a class.
const (
	// Each class spans levelsPerClass levels: up to 4 ms of service, up to 64 ms, and more.
	levelsPerClass = 4
	classCount     = 3
	// deficitAllowance is the deficit per core from which a class or a job is overdue. It lets one short job pass long ones at full speed.
	deficitAllowance = 16 * timeSlice
)

// deficit is the service that a class or a job is owed.
type deficit time.Duration

func (d *deficit) add(change time.Duration, coreCount int) {
	*d = deficit(min(max(0, time.Duration(*d)+change), 2*deficitAllowance*time.Duration(coreCount)))
}

func (d deficit) isOverdue(coreCount int) bool {
	return time.Duration(d) > deficitAllowance*time.Duration(coreCount)
}

func getClass(level int) int { return min((level+levelsPerClass/2)/levelsPerClass, classCount-1) }

// classState describes the jobs of one class that hold or want a core.
type classState struct {
	heldCount int
	isWaiting bool
	oldest    *Job
}

// chargeDeficitsLocked brings the deficits up to now. It must precede each change of the holders, and each new waiter.
//
// A class that waits is owed the mean service of the classes below it, so all get equal shares if all want every core.
// Its oldest job is owed half as much as the others of the class get.
func (s *Scheduler) chargeDeficitsLocked(now time.Time) {
	// No deficit outlasts a minute, and the limit prevents an overflow at the first call.
	elapsed := min(now.Sub(s.deficitsChargedAt), time.Minute)
	if elapsed <= 0 {
		return
	}
	s.deficitsChargedAt = now
	var states [classCount]classState
	for listIndex, jobs := range [...][]*Job{s.holders, s.waiting} {
		for _, job := range jobs {
			if job.isBackground {
				continue
			}
			state := &states[getClass(job.getServiceLevel())]
			if listIndex == 0 {
				state.heldCount += job.heldCount
			} else {
				state.isWaiting = true
			}
			if state.oldest == nil || job.sequence < state.oldest.sequence {
				state.oldest = job
			}
		}
	}
	var lowerService time.Duration
	for class, state := range states {
		service := elapsed * time.Duration(state.heldCount)
		if state.isWaiting && class > 0 {
			s.classDeficits[class].add(lowerService/time.Duration(class)-service, s.coreCount)
		} else {
			s.classDeficits[class].add(-service, s.coreCount)
		}
		if oldest := state.oldest; oldest != nil {
			ownService := elapsed * time.Duration(oldest.heldCount)
			oldest.deficit.add((service-ownService)/2-ownService, s.coreCount)
		}
		lowerService += service
	}
}

// getPriorityLocked returns a number that is lower for the job that runs first. It follows the job's level, unless something is overdue.
func (j *Job) getPriorityLocked(now time.Time) int {
	s, level := j.scheduler, j.chargeLocked(now)
	class := getClass(level)
	if j.isBackground {
		return class*(backgroundLevel+1) + level
	}
	if j.deficit.isOverdue(s.coreCount) {
		level = 0
	}
	if s.classDeficits[class].isOverdue(s.coreCount) {
		class -= classCount
	}
	return class*(backgroundLevel+1) + level
}
