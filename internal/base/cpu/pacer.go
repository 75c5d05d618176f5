package cpu

import (
	"context"
	"slices"
)

// stepsPerYield steps of some tens of nanoseconds take well under a time slice.
const stepsPerYield = 1 << 10

// Pacer calls Yield for a loop whose steps, such as rows or comparisons, are too short for a call each.
type Pacer struct {
	ctx       context.Context
	stepCount int
	err       error
}

// NewPacer returns a Pacer for one goroutine.
func NewPacer(ctx context.Context) *Pacer { return &Pacer{ctx: ctx} }

// AddSteps counts finished work. Once a Yield has failed, it returns that error.
func (p *Pacer) AddSteps(stepCount int) error {
	p.stepCount += stepCount
	if p.stepCount >= stepsPerYield {
		p.yield()
	}
	return p.err
}

func (p *Pacer) yield() { p.stepCount, p.err = 0, Yield(p.ctx) }

// SortFunc is slices.SortFunc that yields. After an error, which is that of ctx, the order of elements is arbitrary.
func SortFunc[Element any](ctx context.Context, elements []Element, compare func(a, b Element) int) error {
	if len(elements) < stepsPerYield {
		slices.SortFunc(elements, compare)
		return nil
	}
	pacer := NewPacer(ctx)
	slices.SortFunc(elements, func(a, b Element) int {
		if pacer.AddSteps(1) != nil {
			return 0 // Equal elements are sorted in linear time.
		}
		return compare(a, b)
	})
	return pacer.err
}
