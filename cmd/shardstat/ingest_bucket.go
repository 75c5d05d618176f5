package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/shardstat/shardstat/internal/ingest/bucket"
	"github.com/shardstat/shardstat/internal/ingest/loader"
	"github.com/shardstat/shardstat/internal/storage/objectstore"
)

func hasBucketURL(paths []string) bool {
	return slices.ContainsFunc(paths, func(path string) bool { return strings.HasPrefix(path, objectstore.S3Scheme) })
}

// checkBucketFlags refuses the flags that apply only to a bucket, or only to other inputs.
func (f *ingestFlags) checkBucketFlags(command *cobra.Command, paths []string) error {
	isBucket := hasBucketURL(paths)
	switch {
	case command.Flags().Changed("poll-interval") && (!isBucket || !f.follow):
		return errors.New("--poll-interval requires --follow and s3://BUCKET/PREFIX")
	case !isBucket && f.rereadsRetracted && !f.kafka.isEnabled():
		return errors.New("--reread-retracted requires --kafka or s3://BUCKET/PREFIX")
	case !isBucket && f.follow && f.replace:
		return errors.New("--replace with --follow requires s3://BUCKET/PREFIX")
	case !isBucket:
		return nil
	case len(paths) > 1:
		return fmt.Errorf("s3://BUCKET/PREFIX must be the only argument, but %d are given", len(paths))
	case f.pollInterval <= 0:
		return fmt.Errorf("--poll-interval is %s, expected more than 0", f.pollInterval)
	}
	for _, fileFlag := range []string{"replace-load", "accept-unterminated"} {
		if command.Flags().Changed(fileFlag) {
			return fmt.Errorf("--%s does not apply to s3://BUCKET/PREFIX", fileFlag)
		}
	}
	return nil
}

func (f *ingestFlags) ingestBucket(ctx context.Context, config loader.Config, url string, progress *progressPrinter) (loader.Counts, error) {
	prefix, err := objectstore.OpenPrefix(url)
	if err != nil {
		return loader.Counts{}, err
	}
	if config.IsSourceDefault {
		config.Source = url
	}
	objects := loader.New(config)
	poller := bucket.NewPoller(bucket.Config{
		Cluster: config.Cluster, Table: config.Table, Loader: objects, Prefix: prefix, Parallelism: f.parallelFiles, Notify: progress.printMessage,
		OnLoad: func(url string, summary loader.Summary) { progress.printMessage(url + ": " + describeSummary(summary)) },
	})
	defer progress.start(objects)()
	if f.follow {
		err = poller.Follow(ctx, f.pollInterval)
	} else {
		err = poller.LoadOnce(ctx)
	}
	return objects.GetCounts(), err
}
