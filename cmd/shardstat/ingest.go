package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"net/url"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/base/panics"
	"github.com/shardstat/shardstat/internal/ingest/loader"
	"github.com/shardstat/shardstat/internal/ingest/logformat"
	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/query/generation"
)

type ingestFlags struct {
	*clientFlags
	kafka                                                *kafkaFlags
	table                                                *string
	shard, source, format, logFormat                     string
	onError, timeZone, dateOrder, decimalMark, emptyRows string
	constants, mappings, ignoredFields                   []string
	replacedLoadID                                       string
	follow, replace, asNew, acceptsUnterminated          bool
	rereadsRetracted                                     bool
	pollInterval                                         time.Duration
	parallelFiles                                        int
}

func newIngestCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "ingest --table TABLE (FILE... | s3://BUCKET/PREFIX | --kafka BROKERS --topic NAME)",
		Short: "Load log files, a bucket prefix or a Kafka topic, each record exactly once",
		Long: `Load log files, each record exactly once. "-" is standard input; gzip, zstd, xz, bzip2 and lz4 are decompressed.

A file is recognized by its content. Loading it again, after it grew, or after it
was rotated and compressed adds only the new records. A file that shares a record
with another load of its source needs --replace or --as-new. A bad record stores nothing from its file, unless
--on-error is quarantine.

With s3://BUCKET/PREFIX, load each object whose key begins with PREFIX once. An
overwritten one needs --replace, and a copy of another --as-new. The AWS_* environment variables give the credentials and the endpoint.

With --kafka, consume a topic until interrupted. Several such commands share its
partitions, and each resumes where the table's stored messages end.`,
		Example: `  shardstat ingest --table requests /var/log/nginx/access.log*
  shardstat ingest --table requests --set pop=fra1 --follow /var/log/nginx/access.log
  shardstat ingest --table requests --map object_id=request.uri --map response_bytes=size --ignore '*' caddy.json
  shardstat ingest --table requests --follow s3://edge-logs/cloudfront/
  shardstat ingest --table requests --kafka broker1:9092,broker2:9092 --topic edge-logs`,
	}
	flags, set := &ingestFlags{clientFlags: addClientFlags(command, client.DefaultRetryTimeout)}, command.Flags()
	flags.table = addTableFlag(command, "destination table; an access log creates it if it is missing")
	set.StringVar(&flags.shard, "shard", "", "destination shard (default: the receiving worker's own)")
	set.StringVar(&flags.source, "source", "",
		"origin of the files; equal files are all loaded if each is given its own (default: the host name, the s3:// URL, or kafka:TOPIC)")
	set.StringVar(&flags.format, "format", "", "csv, ndjson, json, parquet, common, combined, cloudfront or cloudflare (default: inferred)")
	set.StringVar(&flags.logFormat, "log-format", "", "layout of an access log: an nginx log_format or Apache LogFormat `STRING` (default: detected)")
	set.StringArrayVar(&flags.constants, "set", nil, "give a column one value in every record, as `COLUMN=VALUE`")
	set.StringArrayVar(&flags.mappings, "map", nil, "fill a column from a field, as `COLUMN=FIELD`; dots select nested fields")
	set.StringArrayVar(&flags.ignoredFields, "ignore", nil,
		"comma-separated `FIELDS` to discard; * discards every field that matches no column")
	set.StringVar(&flags.onError, "on-error", "reject", "reject the file at a bad record, or quarantine the record in TABLE_rejects")
	set.StringVar(&flags.timeZone, "time-zone", "UTC", "`ZONE` of timestamps that name none")
	set.StringVar(&flags.dateOrder, "date-order", "", "dmy or mdy, for dates such as 01/02/2024")
	set.StringVar(&flags.decimalMark, "decimal-mark", "point", "point or comma, in numeric, double precision and real values")
	set.StringVar(&flags.emptyRows, "empty-rows", "", "skip CSV rows without a value, or store them as null")
	set.BoolVarP(&flags.follow, "follow", "f", false, "keep loading what is appended, through rotation, or new objects, until interrupted")
	set.BoolVar(&flags.replace, "replace", false, "swap the file atomically for the loaded one that it is a version of; fail if there is none")
	set.BoolVar(&flags.asNew, "as-new", false, "load the file beside the loaded one that it shares records with")
	set.StringVar(&flags.replacedLoadID, "replace-load", "", "swap the file atomically for the load with this `ID`")
	set.BoolVar(&flags.acceptsUnterminated, "accept-unterminated", false, "store the last line of a pipe even if it has no line terminator")
	command.MarkFlagsMutuallyExclusive("replace", "replace-load", "as-new")
	command.MarkFlagsMutuallyExclusive("replace-load", "follow")
	set.BoolVar(&flags.rereadsRetracted, "reread-retracted", false, "load a retracted object again, or consume a retracted Kafka partition from its start")
	set.DurationVar(&flags.pollInterval, "poll-interval", 5*time.Second, "time between two listings of a followed bucket prefix")
	set.IntVar(&flags.parallelFiles, "parallel", 4, "number of files or objects to load at a time")
	flags.kafka = addKafkaFlags(command)
	command.Args, command.RunE = flags.kafka.checkArguments, flags.runIngest
	return command
}

func (f *ingestFlags) getLoaderConfig() (config loader.Config, err error) {
	config = loader.Config{Table: *f.table, Shard: f.shard, Source: f.source, IsSourceDefault: f.source == ""}
	config.ReplacedLoadID, config.AcceptsUnterminatedPipe = f.replacedLoadID, f.acceptsUnterminated
	config.RereadsRetracted = f.rereadsRetracted
	if f.parallelFiles < 1 {
		return config, fmt.Errorf("--parallel is %d, expected at least 1", f.parallelFiles)
	}
	if f.replace || f.replacedLoadID != "" {
		config.OnConflict = loader.Replace
	} else if f.asNew {
		config.OnConflict = loader.LoadAsNew
	}
	if f.source == "" {
		if config.Source, err = os.Hostname(); err != nil {
			return config, fmt.Errorf("get the default of --source: %w", err)
		}
	}
	if f.format != "" {
		if config.Format, err = logformat.ParseFormat(f.format); err != nil {
			return config, err
		}
	}
	if f.logFormat != "" && f.format != "" && config.Format != logformat.Common && config.Format != logformat.Combined {
		return config, fmt.Errorf("--log-format describes the lines of an access log, but --format is %s", f.format)
	}
	config.Options, err = logformat.ParseOptions(url.Values{
		"set": f.constants, "map": f.mappings, "ignore": f.ignoredFields, "on_error": {f.onError}, "log_format": {f.logFormat},
		"time_zone": {f.timeZone}, "date_order": {f.dateOrder}, "decimal_mark": {f.decimalMark}, "empty_rows": {f.emptyRows},
	})
	config.Options.NewRowCheck = func(table *schema.Table, vectors []*batch.Vector) logformat.RowCheck {
		return generation.NewRowCheck(context.Background(), table, vectors)
	}
	return config, err
}

func (f *ingestFlags) runIngest(command *cobra.Command, paths []string) error {
	config, err := f.getLoaderConfig()
	if err != nil {
		return err
	}
	if err := f.checkBucketFlags(command, paths); err != nil {
		return err
	}
	if f.replacedLoadID != "" && len(paths) > 1 {
		return fmt.Errorf("--replace-load takes one file, but %d are given", len(paths))
	}
	progress := newProgressPrinter(command.ErrOrStderr())
	clientConfig := f.getConfig()
	clientConfig.OnRetry = progress.printRetry
	if (f.follow || f.kafka.isEnabled()) && !command.Flags().Changed("retry-timeout") {
		clientConfig.RetryTimeout = math.MaxInt64
	}
	cluster, err := client.New(clientConfig)
	if err != nil {
		return err
	}
	defer cluster.Close()
	config.Cluster, config.Notify, config.OnOmission = cluster, progress.printMessage, progress.printMessage
	var counts loader.Counts
	startTime := time.Now()
	switch {
	case f.kafka.isEnabled():
		counts, err = f.kafka.consumeTopic(command.Context(), cluster, config, f.source)
	case hasBucketURL(paths):
		counts, err = f.ingestBucket(command.Context(), config, paths[0], progress)
	default:
		counts, err = f.ingestFiles(command.Context(), config, paths, progress)
	}
	if err == nil || counts.Stored > 0 {
		fmt.Fprintf(command.OutOrStdout(), "stored %d records in table %s in %.2f s\n",
			counts.Stored, escapeText(*f.table), time.Since(startTime).Seconds())
	}
	if counts.Rejected > 0 {
		fmt.Fprintf(command.OutOrStdout(), "quarantined %d records in table %s\n",
			counts.Rejected, escapeText(logformat.GetRejectsTableName(*f.table)))
	}
	return err
}

func (f *ingestFlags) ingestFiles(ctx context.Context, config loader.Config, paths []string, progress *progressPrinter) (_ loader.Counts, err error) {
	if f.follow {
		paths, config.RotatedPaths = loader.SplitRotatedPaths(paths)
	}
	files := loader.New(config)
	stopProgress := progress.start(files)
	if f.follow {
		err = followFiles(ctx, files, paths)
	} else {
		err = loadFiles(ctx, files, paths, f.parallelFiles, progress)
	}
	stopProgress()
	return files.GetCounts(), err
}

// loadFiles starts no further file after a failure, and finishes those that are in progress. A refused file fails the command but skips
// no other, since the refusal concerns only its own records. A file that lacks a mapped field is loaded last, since another may have it.
func loadFiles(ctx context.Context, files *loader.Loader, paths []string, parallelism int, progress *progressPrinter) error {
	loadFile := func(path string) error {
		return panics.CallTask(func() error {
			summary, err := files.LoadFile(ctx, path)
			if err == nil {
				progress.printMessage(path + ": " + describeSummary(summary))
			}
			return err
		})
	}
	group, groupContext := panics.NewErrorGroupWithContext(ctx)
	group.SetLimit(parallelism)
	failures := make([]error, len(paths))
	for index, path := range paths {
		group.Go(func() error {
			if groupContext.Err() != nil {
				progress.printMessage(path + ": not loaded, because another file has failed or the command was interrupted")
				return groupContext.Err()
			}
			failures[index] = loadFile(path)
			if loader.IsRefusal(failures[index]) || dependsOnOtherFiles(failures[index]) {
				return nil
			}
			return failures[index]
		})
	}
	firstErr := group.Wait()
	if len(paths) > 1 && firstErr == nil {
		for index, path := range paths {
			if dependsOnOtherFiles(failures[index]) && loader.IsRereadable(path) {
				failures[index] = loadFile(path)
			}
		}
		failures = append(failures, files.CheckLoadedFiles(ctx))
	}
	return cmp.Or(errors.Join(failures...), firstErr)
}

// dependsOnOtherFiles reports whether a file that has failed with err is tried again after the others.
// Those may verify a mapped field, or create the table that lists an archive of 0 bytes.
func dependsOnOtherFiles(err error) bool {
	return logformat.IsAbsentFieldError(err) || errors.Is(err, loader.ErrEmptyArchive)
}

func describeSummary(summary loader.Summary) string {
	if summary.LoadID == "" {
		return "no records"
	}
	text := fmt.Sprintf("%d new records", summary.StoredCount)
	if summary.PriorCount > 0 {
		text += fmt.Sprintf(", %d already stored", summary.PriorCount)
	}
	if summary.RejectedCount > 0 {
		text += fmt.Sprintf(", %d quarantined", summary.RejectedCount)
	}
	if summary.ReplacedID != "" {
		text += ", replacing load " + summary.ReplacedID
	}
	return text + " (load " + summary.LoadID + ")"
}

// followFiles treats the end of ctx, which is how a follower is stopped, as success.
func followFiles(ctx context.Context, files *loader.Loader, paths []string) error {
	group, groupContext := panics.NewErrorGroupWithContext(ctx)
	failures := make([]error, len(paths))
	for index, path := range paths {
		group.Go(func() error {
			err := panics.CallTask(func() error { return files.Follow(groupContext, path) })
			if groupContext.Err() == nil || (!errors.Is(err, context.Canceled) && !errors.Is(err, context.Cause(groupContext))) {
				failures[index] = err
			}
			return err
		})
	}
	_ = group.Wait() // Its error is only the first, and a later one may say that lines of a pipe are lost.
	return errors.Join(failures...)
}
