package reference

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shardstat/shardstat/internal/base/clock"
	"github.com/shardstat/shardstat/internal/tools/workload"
)

const (
	// A checker takes part in a pass if it answers within idleProbeTimeout, and aborts it if it later takes over busyProbeTimeout.
	idleProbeTimeout = 4 * time.Second
	busyProbeTimeout = 30 * time.Second
	probeInterval    = 2 * time.Second
	maxAttemptCount  = 3
)

type remoteCounter struct {
	spec        workload.Spec
	urls        []string
	client      *http.Client
	logProgress func(format string, arguments ...any)
}

// NewRemoteCounter returns the Counter that divides the records of spec evenly among the checkers at urls that answer.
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
		for err == nil {
			if err = clock.Sleep(ctx, probeInterval); err == nil {
				err = c.probeChecker(ctx, url, busyProbeTimeout)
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

	result, start := newPassResult(), time.Now()
	var mutex sync.Mutex
	for _, step := range []string{openStep, runStep, collectStep} {
		err := callCheckers(ctx, urls, func(ctx context.Context, index int, url string) error {
			switch url += formatStepPath(passID, step); step {
			case openStep:
				return postMessage(ctx, c.client, url, openBody, nil)
			case runStep:
				return c.runPart(ctx, url, runMessage{urls, index})
			}
			var part PassResult
			err := postMessage(ctx, c.client, url, nil, &part)
			mutex.Lock()
			defer mutex.Unlock()
			result.merge(&part)
			return err
		})
		if err != nil {
			return nil, fmt.Errorf("step %s: %w", step, err)
		}
		c.logProgress("%d checkers have completed the step %s after %.1f s", len(urls), step, time.Since(start).Seconds())
	}
	return result, nil
}

func (c *remoteCounter) runPart(ctx context.Context, url string, message runMessage) error {
	body, err := marshalCompressed(message)
	if err != nil {
		return err
	}
	return postMessage(ctx, c.client, url, body, nil)
}

// callCheckers runs call for all urls at once. The first error cancels the other calls.
func callCheckers(ctx context.Context, urls []string, call func(ctx context.Context, index int, url string) error) error {
	group, ctx := errgroup.WithContext(ctx)
	for index, url := range urls {
		group.Go(func() error { return call(ctx, index, url) })
	}
	return group.Wait()
}
