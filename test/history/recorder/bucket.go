package recorder

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http/httptest"

	"github.com/shardstat/shardstat/test/history"
)

// followedBucket is a simulated S3 bucket with two `ingest --follow --replace` processes, which compete for every object.
// One goroutine at a time uses it.
type followedBucket struct {
	sentBatches
	objects   bucketServer
	server    *httptest.Server
	followers [2]*backgroundProcess
	keys      []string
	// err is the first failure of the recorder's own operations.
	err error
}

func (r *Recorder) startBucket() (err error) {
	bucket := r.bucket
	bucket.objects.objectByKey = map[string]bucketObject{}
	bucket.server = httptest.NewServer(&bucket.objects)
	for index := range bucket.followers {
		err = errors.Join(err, r.restartBucketFollower(index))
	}
	return err
}

func (b *followedBucket) stopProcesses() {
	for _, follower := range b.followers {
		follower.killAndWait()
	}
	if b.server != nil {
		b.server.Close()
	}
}

func (r *Recorder) restartBucketFollower(index int) (err error) {
	bucket := r.bucket
	environment := []string{"AWS_ENDPOINT_URL_S3=" + bucket.server.URL, "AWS_ACCESS_KEY_ID=history", "AWS_SECRET_ACCESS_KEY=history", "AWS_SESSION_TOKEN=", "AWS_REGION=us-east-1"}
	bucket.followers[index], err = r.restartProcess(bucket.followers[index], "bucket-follower", environment, "ingest", "--table", string(history.Uploaded),
		"--on-error", "quarantine", "--follow", "--replace", "--poll-interval", pollInterval.String(), "s3://"+bucketName+"/")
	return err
}

// runUploader creates and overwrites objects, and kills and pauses the followers.
func (r *Recorder) runUploader(ctx context.Context, random *rand.Rand) {
	bucket := r.bucket
	for bucket.err == nil && r.sleepThinkTime(ctx, random, 3) {
		switch index := random.IntN(len(bucket.followers)); random.IntN(50) {
		case 0, 1:
			bucket.err = r.restartBucketFollower(index)
		case 2:
			r.pauseProcess(bucket.followers[index])
		default:
			r.uploadBatch(random)
		}
	}
}

// uploadBatch adds a batch to a new key, which is mostly below the greatest one, or to one of the latest objects. A new version
// keeps the batches of the old one, so a swap that is not atomic or that brings back an old version loses or repeats a batch.
func (r *Recorder) uploadBatch(random *rand.Rand) {
	bucket := r.bucket
	if len(bucket.keys) == 0 || random.IntN(3) > 0 {
		bucket.keys = append(bucket.keys, fmt.Sprintf("%06d-%d.csv", len(bucket.keys)+random.IntN(20), len(bucket.keys)))
	}
	key := bucket.keys[len(bucket.keys)-1-random.IntN(min(2, len(bucket.keys)))]
	bucket.objects.appendToObject(key, r.recordNextBatch(&bucket.sentBatches, random.IntN(10) == 0))
}
