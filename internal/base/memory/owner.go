package memory

import "slices"

// owner is the reservations of one job on one node, such as a query. The mutex of the pool guards its fields.
//
// A job returns most of its memory only when it ends. So while one of its reservations waits, the pool
// counts all of them as blocked, except for what Reservation.MarkRunning has promised to return.
type owner struct {
	byteCount int64
	// sequence numbers the owners in the order of their first request. It is 0 before that.
	sequence uint64
	running  []*Reservation
	// evict is the argument of Reservation.SetJobEvictor, or nil.
	evict func()
	// isConsumer and isProducer are set by Reservation.MarkConsumer and Reservation.MarkProducer.
	isConsumer, isProducer bool
}

// countBlockedBytesLocked returns the bytes that remain once the owner's running work that does not wait has finished.
func (o *owner) countBlockedBytesLocked() int64 {
	blockedBytes := o.byteCount
	for _, r := range o.running {
		if r.waitCount == 0 {
			blockedBytes -= max(0, r.byteCount-r.retainedBytes)
		}
	}
	return blockedBytes
}

// NewSibling returns an empty Reservation of the same job, for memory with another lifetime than that of r.
func (r *Reservation) NewSibling(purpose string) *Reservation {
	if r == nil {
		return nil
	}
	return &Reservation{pool: r.pool, purpose: purpose, owner: r.owner}
}

// MoveTo moves byteCount bytes, or all if r has fewer, to target, which has the same class. It cannot fail, unlike releasing and reserving them.
func (r *Reservation) MoveTo(target *Reservation, byteCount int64) {
	if r == nil {
		return
	}
	p := r.pool
	p.mu.Lock()
	defer p.mu.Unlock()
	byteCount = min(byteCount, r.byteCount)
	r.addLocked(-byteCount)
	target.addLocked(byteCount)
}

// Split is MoveTo with a new sibling as the target.
func (r *Reservation) Split(byteCount int64) *Reservation {
	if r == nil {
		return nil
	}
	part := r.NewSibling(r.purpose)
	r.MoveTo(part, byteCount)
	return part
}

// MarkRunning states, until Release, that the work of r needs nothing more from its siblings, and will return
// all but retainedBytes. A sibling then waits for that memory, where it would otherwise fail with errcode.TooLarge.
func (r *Reservation) MarkRunning(retainedBytes int64) {
	if r == nil {
		return
	}
	r.pool.mu.Lock()
	defer r.pool.mu.Unlock()
	r.unmarkRunningLocked()
	r.retainedBytes, r.owner.running = retainedBytes, append(r.owner.running, r)
}

// MarkConsumer states that the job of r keeps its memory until producers have finished, as an export does while it waits for its pages.
// It must precede any other use of r.
func (r *Reservation) MarkConsumer() {
	if r != nil {
		r.owner.isConsumer = true
	}
}

// MarkProducer states that a consumer waits for the job of r. The job then fails with
// errcode.TooLarge if it needs the memory of consumers, for which it would wait forever.
func (r *Reservation) MarkProducer() {
	if r == nil {
		return
	}
	r.pool.mu.Lock()
	defer r.pool.mu.Unlock()
	r.owner.isProducer = true
}

// SetJobEvictor registers evict, which releases what the job of r can compute again, but only at a high cost. It is called
// before r or a sibling is refused because of the job's own memory. SetJobEvictor must precede any other use of r.
func (r *Reservation) SetJobEvictor(evict func()) {
	if r != nil {
		r.owner.evict = evict
	}
}

func (o *owner) maybeEvict() {
	if o.evict != nil {
		o.evict()
	}
}

func (r *Reservation) unmarkRunningLocked() {
	r.owner.running = slices.DeleteFunc(r.owner.running, func(other *Reservation) bool { return other == r })
}

func (r *Reservation) addLocked(byteCount int64) {
	r.byteCount += byteCount
	r.owner.byteCount += byteCount
	if r.owner.isConsumer {
		r.pool.consumerBytes += byteCount
	}
}
