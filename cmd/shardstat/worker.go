package main

import (
	"cmp"
	"fmt"
	"os"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/shardstat/shardstat/internal/query/collective"
	"github.com/shardstat/shardstat/internal/server/daemon"
	"github.com/shardstat/shardstat/internal/storage/store"
)

func newWorkerCommand() *cobra.Command {
	options := &daemon.WorkerOptions{Options: daemon.Options{ListenAddress: "127.0.0.1:12500", HTTPAddress: "127.0.0.1:7500"}}
	options.Version = getVersion()
	command := &cobra.Command{
		Use:   "worker --data-dir DIR --join ADDRESSES",
		Short: "Run a worker: it stores batches and runs queries on them",
		Long: `Run a worker. --join lists the --listen addresses of the coordinators, with or
without their names. A new --name adds a worker to the cluster.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			delay := cmp.Or(os.Getenv("SHARDSTAT_DAY_FILE_DELAY"), store.DefaultPolicy.DayFileDelay.String())
			if options.DayFileDelay, err = time.ParseDuration(delay); err != nil || options.DayFileDelay < 0 {
				return fmt.Errorf("SHARDSTAT_DAY_FILE_DELAY is %q, expected a duration such as 30s", delay)
			}
			rowCount := cmp.Or(os.Getenv("SHARDSTAT_DAY_FILE_RECORDS"), strconv.Itoa(store.DefaultPolicy.DayFileRows))
			if options.DayFileRows, err = strconv.Atoi(rowCount); err != nil || options.DayFileRows < 0 {
				return fmt.Errorf("SHARDSTAT_DAY_FILE_RECORDS is %q, expected a number of records, or 0 for no day files", rowCount)
			}
			rowCount = cmp.Or(os.Getenv("SHARDSTAT_CACHED_RECORDS"), "0")
			if options.MinCachedRecords, err = strconv.Atoi(rowCount); err != nil || options.MinCachedRecords < 0 {
				return fmt.Errorf("SHARDSTAT_CACHED_RECORDS is %q, expected a number of records", rowCount)
			}
			if options.DuplicateMode, err = readDuplicateMode(options.SharesCore); err != nil {
				return err
			}
			return daemon.RunWorker(command.Context(), options)
		},
	}
	addNodeFlags(command, &options.Options)
	command.Flags().StringVar(&options.Zone, "zone", getHostName(), "failure domain; the copies of a batch go to different ones, if there are several")
	command.Flags().StringVar(&options.AdvertisedHost, "advertise-host", "",
		"`HOST` at which nodes and clients reach this worker (default the listening host; for 0.0.0.0, the host name)")
	command.Flags().BoolVar(&options.SharesCore, "shared-core", false, "run on one thread, tuned for more workers than cores on one machine")
	command.Flags().DurationVar(&options.ScrubInterval, "scrub-interval", store.DefaultPolicy.ScrubInterval,
		"time between two verifications of each file, which find damage that no query reads")
	command.Flags().BoolVar(&options.HasSlimSegments, "slim-segments", store.DefaultPolicy.HasSlimSegments,
		"store the keys of a sealed extent only in its day file; saves disk space, but slows queries that read many keys from rows")
	return command
}

func readDuplicateMode(sharesCore bool) (collective.DuplicateMode, error) {
	switch name := os.Getenv("SHARDSTAT_DUPLICATE_TASKS"); {
	case name == "off", name == "" && sharesCore:
		return collective.NoDuplicates, nil
	case name == "late", name == "":
		return collective.LateDuplicates, nil
	case name == "tied":
		return collective.TiedDuplicates, nil
	default:
		return 0, fmt.Errorf("SHARDSTAT_DUPLICATE_TASKS is %q, expected off, late or tied", name)
	}
}
