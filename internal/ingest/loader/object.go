package loader

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"slices"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/ingest/tempfile"
	"github.com/shardstat/shardstat/internal/model/loadtag"
)

// An object of a bucket is immutable, so its key and version identify it, and only object_content.go compares it. It shares
// the decoding, parsing and uploading of files. Its load has no Log, which exempts it from claims and comparisons.

// Object is one key of a bucket.
type Object struct {
	Bucket, Key string
	// ListedVersion names the failed attempt if Open fails.
	ListedVersion ObjectVersion
	// Open returns the version that is current at the time of the call.
	Open func(context.Context) (io.ReadCloser, ObjectVersion, error)
}

// ObjectError means that one object is not loaded. It says nothing about other objects.
type ObjectError struct{ error }

func (e ObjectError) Unwrap() error { return e.error }

// transferError is a failure to open or download an object, which says nothing about its content.
type transferError struct{ error }

func (e transferError) Unwrap() error { return e.error }

// IsTransferError reports whether err is a failure of the store, of $TMPDIR or of the workers that have the records to compare an object with.
func IsTransferError(err error) bool {
	_, isTransferError := errors.AsType[transferError](err)
	return isTransferError || isQueryOutage(err)
}

// ErrRetractedObject means that the load of the object's version was retracted, and that Config.RereadsRetracted is not set.
var ErrRetractedObject = errors.New("its load was retracted; --reread-retracted loads it again")

// objectLoad moves one object into the table. It is not safe for concurrent use.
type objectLoad struct {
	fileLoad
	Object
	// keyID begins the IDs of all loads of the key, which are in loads. It is also one of their tags.
	keyID string
	loads []client.Load
	// visible is the one of loads whose records queries count. Its ID is empty if there is none.
	visible client.Load
	version ObjectVersion
	// contentTag is empty until identifyContent has read the version.
	contentTag string
	// originalID is the load of which identifyContent has found the version to be a copy, if any.
	originalID string
}

// LoadObject stores the records of object that are not stored yet. An ObjectError is listed in the catalog; see DeferObjectFailures for a missing table.
// After any error, loading the object again completes it.
func (l *Loader) LoadObject(ctx context.Context, object Object) (Summary, error) {
	o := &objectLoad{Object: object, keyID: FormatKeyID(object.Bucket, object.Key)}
	o.fileLoad = l.newFileLoad(&input{name: "s3://" + object.Bucket + "/" + object.Key, path: "/" + object.Key})
	o.object, o.isStaged = o, !l.config.Options.Quarantine
	defer func() { o.file.close() }()
	if err := o.storeObject(ctx); err != nil {
		return Summary{}, fmt.Errorf("%s: %w", o.file.name, err)
	}
	return o.summary, nil
}

func (o *objectLoad) storeObject(ctx context.Context) error {
	for conflictCount := 0; ; {
		previous := o.loads
		if err := o.fetchLoads(ctx); err != nil {
			return err
		}
		if conflictCount++; !slices.EqualFunc(previous, o.loads, func(a, b client.Load) bool { return a.ID == b.ID && a.Offset == b.Offset }) {
			conflictCount = 0
		}
		err := o.storeCurrentVersion(ctx)
		switch {
		case err == nil:
			return o.clearFailedAttempts(ctx, o.loads)
		case errors.Is(err, ErrRetractedObject) || ctx.Err() != nil:
			return err
		case isConflict(err) && conflictCount < maxConflictCount: // Another loader has advanced a load of the key, or the table has changed.
		case errors.Is(err, errTableUnavailable) || isRestoreConflict(err): // Every other object would fail too.
			return err
		case !o.prepareRetry(err):
			if listErr := errors.Join(o.maybeReportExpiredTime(ctx, nil, err), o.listFailure(ctx)); listErr != nil {
				return errors.Join(err, listErr)
			}
			if clearErr := o.clearOutdatedCopies(ctx); clearErr != nil {
				return errors.Join(err, clearErr)
			}
			return ObjectError{err}
		}
	}
}

func (o *objectLoad) fetchLoads(ctx context.Context) (err error) {
	if o.loads, err = o.config.Cluster.ListLoads(ctx, o.config.Table, o.keyID); isNotFound(err) {
		err = nil // An access log creates its table.
	}
	o.visible = client.Load{}
	if index := slices.IndexFunc(o.loads, isVisibleLoad); index >= 0 {
		o.visible = o.loads[index]
	}
	return err
}

// storeCurrentVersion opens the object after fetchLoads, so its version is no older than that of any load. Each commit
// fails if another version has been stored since. A paused loader therefore cannot replace a newer version with an older one.
func (o *objectLoad) storeCurrentVersion(ctx context.Context) error {
	o.resetIdentity()
	o.version, o.contentTag, o.originalID = o.ListedVersion, "", ""
	content, version, err := o.Open(ctx)
	if errors.Is(err, fs.ErrNotExist) {
		return errors.New("the object was deleted after it was listed")
	} else if err != nil {
		return transferError{err}
	}
	defer content.Close()
	o.version = version
	if err := o.chooseObjectLoad(ctx); err != nil {
		return err
	}
	o.summary.LoadID, o.summary.PriorCount = o.stored.ID, o.stored.Records-min(o.stored.Records, o.summary.StoredCount)
	if o.stored.State == client.LoadGap { // The bucket has the stored version again.
		attributes := o.stored.LoadAttributes
		attributes.State, attributes.Tags = client.LoadComplete, slices.DeleteFunc(slices.Clone(attributes.Tags), isRefusedTag)
		return SetAttributes(ctx, o.config.Cluster, o.config.Table, o.stored, attributes)
	} else if o.stored.Digest != "" && o.stored.State == client.LoadComplete {
		return nil
	}
	if o.stored.Offset > 0 && !slices.Contains(o.stored.Tags, o.formatOptionsTag()) {
		return newRefusal("load %s was begun with other --set values or field options. Pass the same ones, "+
			"or retract it and pass --reread-retracted", o.stored.ID)
	}
	view, err := o.downloadContent(content)
	if err != nil {
		return transferError{err}
	}
	return o.storeContent(ctx, view)
}

// chooseObjectLoad sets o.stored, and the condition of its commits.
func (o *objectLoad) chooseObjectLoad(ctx context.Context) (err error) {
	switch {
	case o.visible.ID == "":
		if index := slices.IndexFunc(o.loads, func(load client.Load) bool { return load.Offset > 0 }); index >= 0 {
			return fmt.Errorf("load %s is an unfinished replacement of a retracted load; discard it with retract --load", o.loads[index].ID)
		}
		o.absentTags = []string{o.keyID}
	case o.version.isVersionOf(o.visible) || (o.config.OnConflict != Replace && o.version.isAcceptedBy(o.visible)):
		o.stored = o.visible
		return nil
	case o.config.OnConflict != Replace:
		return newRefusal("the object was overwritten after load %s stored another version of it. Pass --replace to swap the two, "+
			"or run loads --accept to keep the stored one", o.visible.ID)
	default:
		o.replacedID, o.replaced = o.visible.ID, replacedLoad{id: o.visible.ID, offset: math.MaxUint64}
	}
	o.stored, err = o.findOrAllocateLoad(ctx)
	return err
}

// findOrAllocateLoad returns the load of an earlier attempt to store o.version, or a new one.
func (o *objectLoad) findOrAllocateLoad(ctx context.Context) (client.Load, error) {
	attempts := slices.DeleteFunc(slices.Clone(o.loads), func(load client.Load) bool {
		return !o.version.isVersionOf(load) || load.Replaces != o.replacedID
	})
	// The attempt of other options decides only if it has records or was accepted. Otherwise its loader may be about to continue it.
	isDecisive := func(load client.Load) bool { return load.Offset > 0 || load.State == client.LoadComplete }
	hasOwnOptions := func(load client.Load) bool { return slices.Contains(load.Tags, o.formatOptionsTag()) }
	for _, isSelected := range []func(client.Load) bool{isDecisive, hasOwnOptions} {
		if index := slices.IndexFunc(attempts, isSelected); index >= 0 {
			return attempts[index], nil
		}
	}
	// Neither two versions nor two sets of field options share an ID, so the catalog cannot take a commit of one for a retry of the other.
	idPrefix := o.keyID + computeHash([]byte(o.version.ETag + o.formatOptionsTag()))[:versionIDLength] + "-"
	listedPrefix, skipsRetracted := idPrefix, o.skipsRetracted()
	if skipsRetracted {
		listedPrefix = o.keyID
	}
	retracted, err := o.config.Cluster.ListRetractedLoads(ctx, o.config.Table, listedPrefix)
	if err != nil && !isNotFound(err) {
		return client.Load{}, err
	}
	if skipsRetracted && o.version.isRetractedIn(retracted) {
		return client.Load{}, ErrRetractedObject
	}
	return client.Load{ID: findUnusedLoadID(idPrefix, slices.Concat(o.loads, retracted))}, nil
}

// downloadContent copies content to a temporary file, because Parquet needs random access, and a checksum precedes the first commit.
func (o *objectLoad) downloadContent(content io.Reader) (view inputView, err error) {
	o.file.close()
	if o.file.file, err = tempfile.Create(); err != nil {
		return view, err
	}
	view.isFinal = true
	view.size, err = io.Copy(o.file.file, content)
	return view, err
}

// storeContent completes o.stored.
func (o *objectLoad) storeContent(ctx context.Context, view inputView) (err error) {
	if err := o.file.checkNoEmptyArchive(view); err != nil {
		return err
	}
	o.head, err = o.readAnyHead(ctx, o.file, view)
	if errors.Is(err, errNoRecords) {
		return o.storeEmptyObject(ctx)
	} else if err != nil {
		return err
	}
	o.table, view.start = o.head.table, o.head.start
	if err := o.identifyContent(ctx, view); err != nil {
		return err
	}
	found := match{stored: newPrefix()}
	if o.stored.Offset > 0 {
		if found, err = o.matchView(view, []client.Load{o.stored}); err != nil {
			return err
		} else if found.stored == nil || found.load.ID != o.stored.ID {
			return fmt.Errorf("the object has the version of load %s, but other content", o.stored.ID)
		}
	}
	if o.source, err = o.newSource(view, found.stored); err != nil {
		return err
	}
	produceChunks := func(consume func(*chunk) error) error {
		return o.encodeChunks(ctx, view, func(next *chunk) error {
			next.endDigest = next.endDigest[:digestHeaderLength] // Checkpoints identify shorter copies, which an object does not have.
			return consume(next)
		})
	}
	if o.isStaged {
		var staged stage
		defer staged.close()
		err, produceChunks = produceChunks(staged.addChunk), staged.replayChunks
	}
	if err == nil {
		err = o.transfer(ctx, produceChunks)
	}
	if err == nil && o.stored.Offset == 0 { // A Parquet file without rows has a head, but no chunk.
		return o.storeEmptyObject(ctx)
	} else if err == nil && o.stored.State != client.LoadComplete { // An earlier attempt has stored the last chunk.
		_, err = o.commitChunk(ctx, newEmptyChunk(o.stored), o.getAttributes(client.LoadComplete))
	}
	if err != nil {
		return err
	}
	return o.clearLoadsOfText(ctx, view, o.listedLoads)
}

// storeEmptyObject gives the object a load, so that no later run downloads it again.
func (o *objectLoad) storeEmptyObject(ctx context.Context) error {
	if o.replacedID != "" || o.stored.Offset > 0 {
		return errEmptyReplacement
	}
	o.summary.LoadID = ""
	_, err := o.commitChunk(ctx, newEmptyChunk(o.stored), o.getAttributes(client.LoadComplete))
	if isNotFound(err) {
		return nil
	}
	return err
}

// listFailure makes the check before billing fail, unless an unfinished load of the key does so already.
func (o *objectLoad) listFailure(ctx context.Context) (err error) {
	listed := o.visible
	switch {
	case listed.ID != "":
		if listed.State == client.LoadIncomplete || o.version.isVersionOf(listed) || slices.Contains(listed.Tags, o.version.formatRefusedTag()) {
			return nil
		}
		// The gap is the state of the outdated load, so the commit that replaces or retracts that load also removes the gap.
		listed.State, listed.Tags = client.LoadGap, append(slices.DeleteFunc(slices.Clone(listed.Tags), isRefusedTag), o.version.formatRefusedTag())
	case o.stored.Offset > 0:
		return nil
	default:
		if listed, err = o.findOrAllocateLoad(ctx); errors.Is(err, ErrRetractedObject) {
			return nil
		} else if err != nil {
			return err
		}
		isOriginalRecorded := loadtag.FindOriginalID(listed.Tags) == o.originalID && !slices.Contains(listed.Tags, loadtag.ReplacedOriginalTag)
		hasNewOriginal := o.originalID != "" && listed.Offset == 0 && !isOriginalRecorded
		if listed.Digest != "" && !hasNewOriginal {
			return nil
		}
		listed.Name, listed.LoadAttributes = o.getLoadName(), o.getAttributes(client.LoadIncomplete)
	}
	if err := SetAttributes(ctx, o.config.Cluster, o.config.Table, listed, listed.LoadAttributes); isNotFound(err) {
		return o.addUnlistedObject(ctx, o.Object)
	} else if !isConflict(err) {
		return err
	}
	return nil
}

// clearOutdatedCopies follows the listing of a copy. It clears the earlier versions of the key whose original has been replaced, which AcceptLoad refuses.
func (o *objectLoad) clearOutdatedCopies(ctx context.Context) error {
	if o.originalID == "" {
		return nil
	}
	hasUnreplacedOriginal := func(load client.Load) bool { return !slices.Contains(load.Tags, loadtag.ReplacedOriginalTag) }
	return o.clearFailedAttempts(ctx, slices.DeleteFunc(slices.Clone(o.loads), hasUnreplacedOriginal))
}

// clearFailedAttempts removes the failed attempts of the key's earlier versions among loads from the check before billing.
func (o *objectLoad) clearFailedAttempts(ctx context.Context, loads []client.Load) (err error) {
	for _, load := range loads {
		if load.ID != o.stored.ID && load.Offset == 0 && load.State != client.LoadComplete {
			if clearErr := SetAttributes(ctx, o.config.Cluster, o.config.Table, load, client.LoadAttributes{}); !isConflict(clearErr) {
				err = cmp.Or(err, clearErr)
			}
		}
	}
	return err
}

// formatOptionsTag returns the tag of an unfinished load, which a loader that gives its records other values must not continue.
func (o *objectLoad) formatOptionsTag() string {
	return "options:" + computeHash(fmt.Appendf(nil, "%q %s", o.config.Options.ConstantByColumn, o.config.Options.DescribeConversion()))
}

func (o *objectLoad) getObjectAttributes(state string) client.LoadAttributes {
	tags := []string{o.keyID}
	if state == client.LoadIncomplete {
		tags = append(tags, o.formatOptionsTag())
	}
	if o.contentTag != "" {
		tags = append(tags, o.contentTag)
	}
	if o.originalID != "" {
		tags = append(tags, loadtag.FormatCopyTag(o.originalID))
	}
	if o.head.hasRow() {
		tags = append(tags, o.formatRowTag(objectRowTagPrefix))
	}
	if o.replacedID != "" {
		tags = append(tags, formatReplacedTag(o.replacedID))
	}
	slices.Sort(tags)
	return client.LoadAttributes{
		Source: formatLabel(o.config.Source), State: state, Tags: tags, Options: o.version.encode(), Replaces: o.replacedID, Feed: FormatBucketID(o.Bucket),
	}
}
