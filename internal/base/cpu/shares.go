package cpu

import (
	"slices"
	"time"
)

// Least attained service alone would starve a long job for as long as shorter ones keep every core busy. So jobs form classes by their
// service. A class that has waited for the shorter ones runs first until it has had its share, and so does the oldest job within a class.
//
// Above that, the jobs of a dominant client run after all others, until they are owed their share of the cores.
const (
	// Each class spans levelsPerClass levels: up to 4 ms of service, up to 64 ms, and more.
	levelsPerClass = 4
	classCount     = 3
	// deficitAllowance is the deficit per core from which a class or a job is overdue. It lets one short job pass long ones at full speed.
	deficitAllowance = 16 * timeSlice
	// The dominant jobs are owed 1/dominantDivisor of the service of the others, which thus take at most a third longer.
	dominantDivisor = 3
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

// isInDominantGroup includes the heavy jobs while there is a dominant one, since their client may have become dominant after their start.
func (j *Job) isInDominantGroup() bool {
	return j.isOrdinary() && (j.IsDominant || j.service >= heavyService && j.scheduler.hasDominantJob)
}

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
	isDominant := func(job *Job) bool { return job.IsDominant }
	s.hasDominantJob = slices.ContainsFunc(s.holders, isDominant) || slices.ContainsFunc(s.waiting, isDominant)
	// No deficit outlasts a minute, and the limit prevents an overflow at the first call.
	elapsed := min(now.Sub(s.deficitsChargedAt), time.Minute)
	if elapsed <= 0 {
		return
	}
	s.deficitsChargedAt = now
	var states [classCount]classState
	// dominantChange is what the dominant jobs are owed while one of them waits, less their service.
	var dominantChange time.Duration
	isDominantWaiting := slices.ContainsFunc(s.waiting, (*Job).isInDominantGroup)
	for listIndex, jobs := range [...][]*Job{s.holders, s.waiting} {
		for _, job := range jobs {
			if !job.isOrdinary() {
				continue
			}
			state := &states[getClass(job.getServiceLevel())]
			if listIndex > 0 {
				state.isWaiting = true
			} else if state.heldCount += job.heldCount; job.isInDominantGroup() {
				dominantChange -= elapsed * time.Duration(job.heldCount)
			} else if isDominantWaiting {
				dominantChange += elapsed * time.Duration(job.heldCount) / dominantDivisor
			}
			if state.oldest == nil || job.sequence < state.oldest.sequence {
				state.oldest = job
			}
		}
	}
	s.dominantDeficit.add(dominantChange, s.coreCount)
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
	class, group := getClass(level), 0
	switch {
	case j.isBackground && level == backgroundLevel:
		group = 2
	case j.isSpeculative.Load():
		group = 1
	case !j.isBackground:
		if j.deficit.isOverdue(s.coreCount) {
			level = 0
		}
		if s.classDeficits[class].isOverdue(s.coreCount) {
			class -= classCount
		}
	}
	// A background job within its share precedes the long jobs of both groups.
	if isDominantFirst := s.dominantDeficit.isOverdue(s.coreCount); j.isOrdinary() && j.isInDominantGroup() != isDominantFirst {
		group = 1
	}
	return (group*2*classCount+class)*(backgroundLevel+1) + level
}
