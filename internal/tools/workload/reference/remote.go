package reference

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shardstat/shardstat/internal/tools/workload"
)

const (
	// A checker takes part in a pass if it answers within idleProbeTimeout, and aborts it if it later takes over busyProbeTimeout.
	idleProbeTimeout = 10 * time.Second
	busyProbeTimeout = 60 * time.Second
	probeInterval    = 2 * time.Second
	maxAttemptCount  = 3
)

type remoteCounter struct {
	spec        workload.Spec
	urls        []string
	client      *http.Client
	logProgress func(format string, arguments ...any)
}

// NewRemoteCounter returns the Counter that divides the records of spec among the checkers at urls that answer, by their speeds.
// If one fails during a pass, the others repeat the pass.
func NewRemoteCounter(spec workload.Spec, urls []string, logProgress func(format string, arguments ...any)) Counter {
	c := &remoteCounter{spec, slices.Compact(slices.Sorted(slices.Values(urls))), newHTTPClient(), logProgress}
	return c.runPass
}

func (c *remoteCounter) runPass(ctx context.Context, pass *Pass) (*PassResult, error) {
	body, err := marshalCompressed(openMessage{c.spec, *pass})
	if err != nil {
		return nil, err
	}
	for attemptCount := 1; ; attemptCount++ {
		result, err := c.attemptPass(ctx, body)
		if err == nil || ctx.Err() != nil || attemptCount == maxAttemptCount {
			return result, err
		}
		c.logProgress("repeating the pass: %v", err)
	}
}

func (c *remoteCounter) probeChecker(ctx context.Context, url string, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return postMessage(ctx, c.client, url+healthPath, nil, nil)
}

func (c *remoteCounter) listLiveURLs(ctx context.Context) (liveURLs []string) {
	errs := make([]error, len(c.urls))
	_ = callCheckers(ctx, c.urls, func(ctx context.Context, index int, url string) error {
		errs[index] = c.probeChecker(ctx, url, idleProbeTimeout)
		return nil
	})
	for index, url := range c.urls {
		if errs[index] == nil {
			liveURLs = append(liveURLs, url)
		} else {
			c.logProgress("leaving out a checker: %v", errs[index])
		}
	}
	return liveURLs
}

// monitorCheckers returns when ctx ends, or when a checker stops answering.
func (c *remoteCounter) monitorCheckers(ctx context.Context, urls []string) error {
	return callCheckers(ctx, urls, func(ctx context.Context, _ int, url string) (err error) {
		for ticks := time.Tick(probeInterval); err == nil; {
			select {
			case <-ticks:
				err = c.probeChecker(ctx, url, busyProbeTimeout)
			case <-ctx.Done():
				err = ctx.Err()
			}
		}
		return err
	})
}

func (c *remoteCounter) attemptPass(ctx context.Context, openBody []byte) (*PassResult, error) {
	urls, passID := c.listLiveURLs(ctx), rand.Text()
	if len(urls) == 0 {
		return nil, errors.New("no checker answers")
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() { cancel(c.monitorCheckers(ctx, urls)) }()

	start := time.Now()
	runOnAll := func(step string, call func(ctx context.Context, index int, url string) error) error {
		if err := callCheckers(ctx, urls, func(ctx context.Context, index int, url string) error {
			return call(ctx, index, url+formatStepPath(passID, step))
		}); err != nil {
			return fmt.Errorf("step %s: %w", step, err)
		}
		c.logProgress("%d checkers have completed the step %s after %.1f s", len(urls), step, time.Since(start).Seconds())
		return nil
	}
	if err := runOnAll(openStep, func(ctx context.Context, _ int, url string) error {
		return postMessage(ctx, c.client, url, openBody, nil)
	}); err != nil {
		return nil, err
	}
	coverages := make([]coverage, len(urls))
	if err := runOnAll(runStep, func(ctx context.Context, index int, url string) error {
		body, err := marshalCompressed(runMessage{urls, index})
		if err != nil {
			return err
		}
		return c.callChecker(ctx, url, body, &coverages[index])
	}); err != nil {
		return nil, err
	}
	if err := checkCoverage(coverages); err != nil {
		return nil, err
	}
	slices.SortFunc(coverages, func(a, b coverage) int { return cmp.Compare(a.SpanCount, b.SpanCount) })
	c.logProgress("the checkers have processed %d to %d chunks each", coverages[0].SpanCount, coverages[len(urls)-1].SpanCount)
	result, parts := newPassResult(), make([]PassResult, len(urls))
	err := runOnAll(collectStep, func(ctx context.Context, index int, url string) error {
		return c.callChecker(ctx, url, nil, &parts[index])
	})
	for index := range parts {
		result.merge(&parts[index])
	}
	return result, err
}

func (c *remoteCounter) callChecker(ctx context.Context, url string, body []byte, reply any) error {
	return postMessage(ctx, c.client, url, body, func(body io.Reader) error { return decodeCompressed(body, reply) })
}

// callCheckers runs call for all urls at once. The first error cancels the other calls.
func callCheckers(ctx context.Context, urls []string, call func(ctx context.Context, index int, url string) error) error {
	group, ctx := errgroup.WithContext(ctx)
	for index, url := range urls {
		group.Go(func() error { return call(ctx, index, url) })
	}
	return group.Wait()
}
