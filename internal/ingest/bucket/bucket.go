// Package bucket finds the objects under a prefix of an S3 bucket that are not loaded yet.
//
// loader.LoadObject decides about each object from the catalog, which is the only state. This
// package lists the keys, and keeps an index so that a loaded object costs no further request.
package bucket

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/base/clock"
	"github.com/shardstat/shardstat/internal/base/panics"
	"github.com/shardstat/shardstat/internal/ingest/loader"
	"github.com/shardstat/shardstat/internal/ingest/logformat"
	"github.com/shardstat/shardstat/internal/storage/objectstore"
)

const (
	// fullListingDelayPerObject limits full listings to an average of one request per second, as a request lists 1,000 objects.
	fullListingDelayPerObject = time.Millisecond
	// maxRetryDelay bounds the delay before a failed object is tried again, which doubles from the poll interval.
	maxRetryDelay = 10 * time.Minute
	// maxFailedObjects keeps a wrong option from listing a million failed loads in the status.
	maxFailedObjects = 1000
)

var errTooManyFailures = fmt.Errorf("stopped, because more than %d objects have failed; check the prefix and the options", maxFailedObjects)

// errTooManyTransientFailures ends a poll, but not a follower.
var errTooManyTransientFailures = fmt.Errorf("more than %d objects have failed, some of them for an outage of the store, of $TMPDIR or of workers", maxFailedObjects)

// Config describes one prefix and its table.
type Config struct {
	Cluster *client.Client
	Table   string
	Loader  *loader.Loader
	Prefix  *objectstore.Prefix
	// Parallelism is the number of objects to load at a time.
	Parallelism int
	// OnLoad and Notify are called from any goroutine.
	OnLoad func(url string, summary loader.Summary)
	Notify func(message string)
}

// Poller loads the objects of one prefix. It is not safe for concurrent use.
type Poller struct {
	Config
	index *index
	// lastKey is the greatest key since the last full listing began, and objectCount the number of objects that it had.
	lastKey     string
	objectCount int
	// hidden is that of the current full listing, and reportedHidden that of the last one.
	hidden, reportedHidden hiddenObjects
	// pollInterval is 0 unless the prefix is followed.
	pollInterval time.Duration

	mu           sync.Mutex
	failureByKey map[keyHash]*failure
}

// failure is the last attempt to load an object.
type failure struct {
	version    loader.ObjectVersion
	message    string
	retryTime  time.Time
	retryDelay time.Duration
	// lacksMappedField is set if a later object may resolve the failure by having that field.
	lacksMappedField bool
	// isCopy is set if another load has the records of the object, which no option of the command can have caused.
	isCopy bool
	// isTransient is set if neither the object nor an option has caused the failure.
	isTransient bool
	// isListed is set if the current full listing has the object.
	isListed bool
}

// NewPoller returns a Poller. It performs no I/O.
func NewPoller(config Config) *Poller {
	return &Poller{Config: config, failureByKey: map[keyHash]*failure{}}
}

// LoadOnce loads the objects of one full listing. An object that fails skips no other.
func (p *Poller) LoadOnce(ctx context.Context) error {
	if err := p.loadFullListing(ctx); err != nil {
		return err
	}
	if slices.ContainsFunc(slices.Collect(maps.Values(p.failureByKey)), func(failed *failure) bool { return failed.lacksMappedField }) {
		if err := p.loadFullListing(ctx); err != nil {
			return err
		}
	}
	if len(p.failureByKey) > 0 {
		return fmt.Errorf("%d of %d objects are not loaded", len(p.failureByKey), p.objectCount)
	} else if p.objectCount == 0 {
		return errors.New("the prefix has no object")
	}
	return nil
}

func (p *Poller) loadFullListing(ctx context.Context) error {
	for {
		if err := p.pollObjects(ctx, true); err != nil {
			return err
		}
		// A rollback during the listing may have lost objects that the index has.
		if table, err := p.fetchTable(ctx); err != nil || p.index.isValidFor(table) {
			return err
		}
	}
}

// Follow polls until ctx ends, which is a success. Each poll lists the keys after the greatest one. Only a full listing
// finds a late key or an overwritten object, so it has its own, longer period. Any error of the first listing is final.
func (p *Poller) Follow(ctx context.Context, pollInterval time.Duration) error {
	p.pollInterval = pollInterval
	heartbeat := p.Loader.NewHeartbeat(objectstore.S3Scheme + p.Prefix.GetBucket() + "/" + p.Prefix.GetKeyPrefix())
	var fullListingTime time.Time
	for lastMessage := ""; ; {
		isFull := !time.Now().Before(fullListingTime)
		err := p.pollWithHeartbeat(ctx, isFull, heartbeat)
		switch {
		case ctx.Err() != nil:
			return nil
		case errors.Is(err, errTooManyFailures) || (err != nil && fullListingTime.IsZero() && p.lastKey == ""):
			return err
		case err == nil:
			if lastMessage = ""; isFull {
				fullListingTime = time.Now().Add(time.Duration(p.objectCount) * fullListingDelayPerObject)
			}
		default:
			// The error may have ended the load of a key below lastKey.
			if fullListingTime = time.Now(); err.Error() != lastMessage {
				lastMessage = err.Error()
				p.Notify(lastMessage + "; retrying")
			}
		}
		if clock.Sleep(ctx, pollInterval) != nil {
			return nil
		}
	}
}

func (p *Poller) pollWithHeartbeat(ctx context.Context, isFull bool, heartbeat *loader.Heartbeat) error {
	if err := heartbeat.ReportStart(ctx); err != nil {
		return err
	}
	if err := p.pollObjects(ctx, isFull); err != nil {
		return err
	}
	heartbeat.ConfirmEpoch(p.index.epoch)
	return heartbeat.ReportPoll(ctx)
}

// fetchTable returns the zero value for a missing table, which an access log creates. One that has disappeared is an error, since it may return.
func (p *Poller) fetchTable(ctx context.Context) (*client.Table, error) {
	table, err := p.Cluster.GetTable(ctx, p.Table)
	if client.GetErrorCode(err) == "not_found" && (p.index == nil || p.index.tableID == 0) {
		return new(client.Table), nil
	}
	if err == nil {
		p.Loader.MarkTableSeen()
	}
	return table, err
}

// pollObjects lists all keys if isFull is set or the index is outdated, and otherwise those after p.lastKey.
func (p *Poller) pollObjects(ctx context.Context, isFull bool) error {
	table, err := p.fetchTable(ctx)
	if err != nil {
		return err
	}
	if !p.index.isValidFor(table) {
		p.index, isFull = newIndex(table), true
		clear(p.failureByKey)
	}
	if isFull {
		if err := p.index.readChanges(ctx, p.Cluster, p.Table, p.Prefix.GetBucket(), p.cancelRetryDelay); err != nil {
			return err
		}
		p.lastKey, p.objectCount, p.hidden = "", 0, hiddenObjects{}
		for _, failed := range p.failureByKey {
			failed.isListed = false
		}
	}
	if err := cmp.Or(p.loadListedObjects(ctx), p.Loader.DeferObjectFailures(ctx)); err != nil {
		return err
	}
	if isFull {
		if err := p.index.failedKeys.ClearCoveredRanges(ctx); err != nil {
			return err
		}
		p.reportHiddenObjects()
	}
	maps.DeleteFunc(p.failureByKey, func(_ keyHash, failed *failure) bool { return !failed.isListed })
	return nil
}

func (p *Poller) reportHiddenObjects() {
	if p.hidden.count > 0 && p.hidden != p.reportedHidden {
		p.Notify(p.hidden.formatNotice())
	}
	p.reportedHidden = p.hidden
}

// loadListedObjects starts no further object after an error, and finishes those that are in progress.
func (p *Poller) loadListedObjects(ctx context.Context) error {
	group, groupContext := panics.NewErrorGroupWithContext(ctx)
	group.SetLimit(p.Parallelism)
	for object, err := range p.Prefix.ListObjects(groupContext, p.lastKey) {
		if err = cmp.Or(err, groupContext.Err()); err != nil {
			return cmp.Or(group.Wait(), fmt.Errorf("list bucket %s: %w", p.Prefix.GetBucket(), err))
		}
		if object.Size == 0 && strings.HasSuffix(object.Key, "/") { // Consoles create such an object for a directory.
			continue
		}
		if isHiddenKey(object.Key, p.Prefix.GetKeyPrefix()) {
			p.hidden.addObject(object)
			continue
		}
		p.lastKey, p.objectCount = max(p.lastKey, object.Key), p.objectCount+1
		keyID := loader.FormatKeyID(p.Prefix.GetBucket(), object.Key)
		key, version := hashKeyID(keyID), convertVersion(object)
		isLoaded := p.index.checkVersion(key, version)
		if err := p.maybeFindFailedKeys(ctx, isLoaded); err != nil {
			return cmp.Or(group.Wait(), err)
		}
		p.index.failedKeys.AddListedKey(keyID)
		if !isLoaded && p.isAttemptDue(key, version) {
			group.Go(func() error { return p.loadObject(ctx, object.Key, key, version) })
		}
	}
	return group.Wait()
}

// maybeFindFailedKeys sets p.index.failedKeys once, if the current key of the listing may begin a range.
// A range enters the feed before any of its objects is loaded, so a loaded key needs no request unless the feed has one.
func (p *Poller) maybeFindFailedKeys(ctx context.Context, isLoaded bool) (err error) {
	if p.index.failedKeys == nil && p.index.tableID != 0 && (!isLoaded || p.index.hasKeyRange) {
		p.index.failedKeys, err = p.Loader.FindFailedKeyRanges(ctx, p.Prefix.GetBucket())
	}
	return err
}

func convertVersion(object objectstore.ObjectInfo) loader.ObjectVersion {
	return loader.ObjectVersion{ETag: object.ETag, ID: object.VersionID, ModifiedTime: object.ModifiedTime.Unix()}
}

// loadObject returns only an error that concerns all objects.
func (p *Poller) loadObject(ctx context.Context, key string, hashedKey keyHash, listedVersion loader.ObjectVersion) error {
	url, openedVersion := objectstore.S3Scheme+p.Prefix.GetBucket()+"/"+key, listedVersion
	summary, err := p.Loader.LoadObject(ctx, loader.Object{
		Bucket: p.Prefix.GetBucket(), Key: key, ListedVersion: listedVersion,
		Open: func(ctx context.Context) (io.ReadCloser, loader.ObjectVersion, error) {
			content, object, err := p.Prefix.OpenObject(ctx, key)
			openedVersion = convertVersion(object)
			return content, openedVersion, err
		},
	})
	switch _, isObjectError := errors.AsType[loader.ObjectError](err); {
	case isObjectError:
		return p.recordFailure(hashedKey, listedVersion, err)
	case errors.Is(err, loader.ErrRetractedObject):
		p.Notify(err.Error())
	case err != nil:
		return err
	default:
		p.OnLoad(url, summary)
	}
	if openedVersion.ETag == listedVersion.ETag { // Otherwise the object has changed since the listing, and the next one checks it again.
		p.index.setVersion(hashedKey, listedVersion)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	delete(p.failureByKey, hashedKey)
	return nil
}

// cancelRetryDelay follows the removal of a load of key. That load may have been the cause of the failure, and its only entry in the catalog.
func (p *Poller) cancelRetryDelay(key keyHash) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if failed := p.failureByKey[key]; failed != nil {
		failed.retryTime = time.Time{}
	}
}

// isAttemptDue is false during the delay after a failure of the same version.
func (p *Poller) isAttemptDue(key keyHash, version loader.ObjectVersion) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	failed := p.failureByKey[key]
	if failed == nil || failed.version != version {
		return true
	}
	failed.isListed = true
	return !time.Now().Before(failed.retryTime)
}

func (p *Poller) recordFailure(key keyHash, version loader.ObjectVersion, err error) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	previous := p.failureByKey[key]
	if previous == nil || previous.version != version {
		previous = new(failure)
	}
	if err.Error() != previous.message {
		p.Notify(err.Error())
	}
	delay := min(max(2*previous.retryDelay, p.pollInterval), maxRetryDelay)
	p.failureByKey[key] = &failure{
		version: version, message: err.Error(), retryTime: time.Now().Add(delay), retryDelay: delay, isListed: true,
		lacksMappedField: logformat.IsAbsentFieldError(err), isCopy: errors.Is(err, loader.ErrCopiedObject),
		isTransient: loader.IsTransferError(err) && !objectstore.IsRefusedRequest(err),
	}
	if p.failureByKey[key].isCopy {
		return nil
	}
	switch failureCount, transientCount := p.countFailuresExceptCopies(); {
	case failureCount-transientCount > maxFailedObjects:
		return errTooManyFailures
	case failureCount > maxFailedObjects:
		return errTooManyTransientFailures
	}
	return nil
}

// countFailuresExceptCopies requires p.mu.
func (p *Poller) countFailuresExceptCopies() (failureCount, transientCount int) {
	for _, failed := range p.failureByKey {
		if !failed.isCopy {
			failureCount++
		}
		if failed.isTransient {
			transientCount++
		}
	}
	return failureCount, transientCount
}
