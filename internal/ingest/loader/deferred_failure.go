package loader

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"

	"github.com/shardstat/shardstat/client"
)

// Loads belong to a table. A file that fails while its table is missing is therefore recorded in
// a mark, which needs only the table's name, and the next loader that finds the table lists it.

// deferredFailure is the gap of such a file.
type deferredFailure struct {
	Source      string   `json:"source"`
	Path        string   `json:"path"`
	Fingerprint string   `json:"fingerprint"`
	Tags        []string `json:"tags"`
	Feed        string   `json:"feed,omitempty"`
}

// failureMark is the stored form of the deferred failures of one table name, from all sources.
type failureMark struct {
	Version  int               `json:"version"`
	Failures []deferredFailure `json:"failures"`
}

const failureMarkVersion = 1

// failureIDLength is the number of characters by which the IDs of two deferred failures of one path differ.
const failureIDLength = 10

func (l *Loader) getFailureMarkID() string { return "failures-" + computeHash([]byte(l.config.Table)) }

func (l *Loader) fetchFailureMark(ctx context.Context) (encoded string, failures []deferredFailure, err error) {
	encoded, err = l.config.Cluster.GetFollowerMark(ctx, l.getFailureMarkID())
	if err != nil || encoded == "" {
		return "", nil, err
	}
	var mark failureMark
	if err := json.Unmarshal([]byte(encoded), &mark); err != nil || mark.Version != failureMarkVersion {
		return "", nil, fmt.Errorf("the mark of failed files %.100q is not of version %d", encoded, failureMarkVersion)
	}
	return encoded, mark.Failures, nil
}

// listFailedFile is storeEmptyLoad for an incomplete file whose table may be missing. The heartbeat lists a follower without a table.
func (f *fileLoad) listFailedFile(ctx context.Context, failed gap, isSameFile func(client.Load) bool) error {
	_, err := f.storeEmptyLoad(ctx, failed, client.LoadIncomplete, isSameFile)
	if !isNotFound(err) {
		return err
	} else if f.isFollowed {
		return nil
	}
	return f.deferOrListFailure(ctx, failed, isSameFile)
}

// deferOrListFailure follows a request that has not found the table.
func (l *Loader) deferOrListFailure(ctx context.Context, failed gap, isSameFile func(client.Load) bool) error {
	if err := l.deferFailure(ctx, failed, isSameFile); err != nil {
		return fmt.Errorf("record the failed file until table %q exists: %w", l.config.Table, err)
	}
	// Another loader may have created the table, and read the mark, meanwhile.
	if err := l.listDeferredFailures(ctx); !isNotFound(err) {
		return err
	}
	return nil
}

func (l *Loader) deferFailure(ctx context.Context, failed gap, isSameFile func(client.Load) bool) error {
	added := deferredFailure{Source: l.config.Source, Path: failed.path, Fingerprint: failed.fingerprint, Tags: failed.tags, Feed: failed.feed}
	for {
		previous, failures, err := l.fetchFailureMark(ctx)
		if err != nil {
			return err
		}
		failures = slices.DeleteFunc(failures, func(earlier deferredFailure) bool {
			load := client.Load{LoadAttributes: client.LoadAttributes{Tags: earlier.Tags}}
			return earlier.Fingerprint == added.Fingerprint && (slices.Equal(earlier.Tags, added.Tags) || isSameFile(load))
		})
		encoded := encodeMark(failureMark{Version: failureMarkVersion, Failures: append(failures, added)})
		stored, err := l.config.Cluster.ReplaceFollowerMark(ctx, l.getFailureMarkID(), previous, encoded)
		if err != nil || stored == encoded {
			return err
		}
	}
}

// maybeListDeferredFailures calls listDeferredFailures until that has succeeded once. It precedes the identification of each file, which may correct a listed one.
func (l *Loader) maybeListDeferredFailures(ctx context.Context) error {
	l.failureMarkMutex.Lock()
	defer l.failureMarkMutex.Unlock()
	if l.hasListedFailures {
		return nil
	}
	err := l.listDeferredFailures(ctx)
	l.hasListedFailures = err == nil
	return err
}

// listDeferredFailures moves the failures of the mark to the table. It can be interrupted and repeated.
func (l *Loader) listDeferredFailures(ctx context.Context) error {
	encoded, failures, err := l.fetchFailureMark(ctx)
	if err != nil || encoded == "" {
		return err
	}
	for _, failure := range failures {
		if err := l.createFailedLoad(ctx, failure); err != nil {
			return err
		}
	}
	return l.config.Cluster.DeleteFollowerMark(ctx, l.getFailureMarkID(), encoded)
}

// createOnlyDigest is the start digest of a commit that must not change an existing load. The catalog
// ignores it for a new load, and takes the commit for a duplicate otherwise, since no load has this digest.
const createOnlyDigest = "absent"

// createFailedLoad lists failure once. Its ID depends only on failure, so a loader with an outdated mark cannot list a file that has been cleared.
func (l *Loader) createFailedLoad(ctx context.Context, failure deferredFailure) error {
	owner := New(Config{Cluster: l.config.Cluster, Table: l.config.Table, Source: failure.Source})
	id := failure.Fingerprint + "d" + computeHash(fmt.Append(nil, failure.Tags))[:failureIDLength]
	listed := client.Load{ID: id, Name: owner.formatLoadName(failure.Path)}
	request := newLoadRequest(l.config.Table, listed, newEmptyChunk(listed))
	request.Load.StartDigest = createOnlyDigest
	request.Load.Attributes = &client.LoadAttributes{Source: formatLabel(failure.Source), State: client.LoadIncomplete, Tags: failure.Tags, Feed: failure.Feed}
	_, err := l.config.Cluster.WriteBatch(ctx, request)
	if isConflict(err) && !isRestoreConflict(err) { // The load has been retracted.
		return nil
	}
	return err
}
