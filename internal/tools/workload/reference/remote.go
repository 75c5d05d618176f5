package reference

import (
	"bytes"
	"context"
	"encoding/gob"
	"fmt"
	"io"
	"net/http"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/shardstat/shardstat/internal/tools/workload"
)

const (
	// tallyPath names the version of the messages.
	tallyPath = "/v1/tally"
	// maxDecodingCount bounds the replies that are in memory at once.
	maxDecodingCount = 8
	maxRequestBytes  = 1 << 30
)

// remoteHeader starts the body of a request. The []*Request follow it as a second gob stream, which is the same for all checkers.
type remoteHeader struct {
	Spec                 workload.Spec
	PartIndex, PartCount int
}

// NewHandler returns the HTTP handler of a checker, which counts the shards that NewRemoteCounter assigns to it.
func NewHandler() http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("POST "+tallyPath, func(writer http.ResponseWriter, request *http.Request) {
		tallies, err := countRequestedPart(request.Context(), http.MaxBytesReader(writer, request.Body, maxRequestBytes))
		if err != nil {
			http.Error(writer, err.Error(), http.StatusBadRequest)
			return
		}
		encoder := gob.NewEncoder(writer)
		for _, tally := range tallies {
			_ = encoder.Encode(tally) // The caller detects a truncated reply.
		}
	})
	return mux
}

func countRequestedPart(ctx context.Context, body io.Reader) ([]*Tally, error) {
	encoded, err := io.ReadAll(body)
	if err != nil {
		return nil, err
	}
	var header remoteHeader
	var requests []*Request
	reader := bytes.NewReader(encoded)
	for _, message := range []any{&header, &requests} {
		if err := gob.NewDecoder(reader).Decode(message); err != nil {
			return nil, err
		}
	}
	dataset, err := workload.NewDataset(header.Spec)
	if err != nil {
		return nil, err
	}
	return NewLocalCounter(dataset, header.PartIndex, header.PartCount)(ctx, requests)
}

// NewRemoteCounter returns the Counter that divides the shards of spec among the checkers at urls.
func NewRemoteCounter(spec workload.Spec, urls []string) Counter {
	return func(ctx context.Context, requests []*Request) ([]*Tally, error) {
		var encodedRequests bytes.Buffer
		if err := gob.NewEncoder(&encodedRequests).Encode(requests); err != nil {
			return nil, err
		}
		sum := &tallySum{tallies: make([]*Tally, len(requests)), locks: make([]sync.Mutex, len(requests)), slots: make(chan struct{}, maxDecodingCount)}
		group, ctx := errgroup.WithContext(ctx)
		for index, url := range urls {
			group.Go(func() error {
				var header bytes.Buffer
				err := gob.NewEncoder(&header).Encode(remoteHeader{spec, index, len(urls)})
				if err == nil {
					err = sum.fetchTallies(ctx, url, io.MultiReader(&header, bytes.NewReader(encodedRequests.Bytes())))
				}
				if err != nil {
					return fmt.Errorf("checker %s: %w", url, err)
				}
				return nil
			})
		}
		return sum.tallies, group.Wait()
	}
}

// tallySum adds up the replies of all checkers. locks[i] guards tallies[i].
type tallySum struct {
	tallies []*Tally
	locks   []sync.Mutex
	slots   chan struct{}
}

func (s *tallySum) fetchTallies(ctx context.Context, url string, body io.Reader) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url+tallyPath, body)
	if err != nil {
		return err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		message, _ := io.ReadAll(io.LimitReader(response.Body, 1024))
		return fmt.Errorf("%s: %s", response.Status, message)
	}
	s.slots <- struct{}{}
	defer func() { <-s.slots }()
	decoder := gob.NewDecoder(response.Body)
	for index := range s.tallies {
		tally := &Tally{}
		if err := decoder.Decode(tally); err != nil {
			return err
		}
		s.locks[index].Lock()
		if s.tallies[index] == nil {
			s.tallies[index] = tally
		} else {
			s.tallies[index].add(tally)
		}
		s.locks[index].Unlock()
	}
	return nil
}
