package main

import (
	"cmp"
	"fmt"

	"github.com/spf13/pflag"

	"github.com/shardstat/shardstat/internal/tools/bench"
	"github.com/shardstat/shardstat/internal/tools/workload"
)

const (
	defaultShardCount      = 16
	defaultRecordsPerShard = 1_000_000
)

// datasetFlags select a workload.Spec: a named workload, and changes to it.
type datasetFlags struct {
	workload string
	// changes holds the value of each flag; only those that were given are applied.
	changes workload.Spec
}

func (f *datasetFlags) addFlags(flags *pflag.FlagSet) {
	flags.StringVar(&f.workload, "workload", "zipf", fmt.Sprintf("dataset: one of %v", workload.ListPresets()))
	flags.IntVar(&f.changes.ShardCount, "shards", 0, fmt.Sprintf("shard count (default: --workers, or %d)", defaultShardCount))
	flags.IntVar(&f.changes.RecordsPerShard, "records", defaultRecordsPerShard, "mean records per shard")
	flags.Uint64Var(&f.changes.Seed, "seed", 1, "seed of the records")
	flags.IntVar(&f.changes.Days, "days", 0, "override the workload's time span in days")
	flags.IntVar(&f.changes.KeyCount, "keys", 0, "override its key count")
	flags.Float64Var(&f.changes.Exponent, "exponent", 0, "override its Zipf exponent")
	flags.StringVar((*string)(&f.changes.KeyType), "key-type", "", "override its key type: integer or url")
	flags.StringVar((*string)(&f.changes.Routing), "routing", "", "override its routing: shared, regional or hash")
	flags.StringVar((*string)(&f.changes.Values), "values", "", fmt.Sprintf("override its value distribution: one of %v", workload.ValueDistributions))
}

// getSpec applies the given flags to --workload or, without that flag, to the dataset in dataDirectory.
func (f *datasetFlags) getSpec(flags *pflag.FlagSet, dataDirectory string, workerCount int) (workload.Spec, error) {
	spec, err := workload.NewSpec(f.workload, cmp.Or(workerCount, defaultShardCount), defaultRecordsPerShard)
	if err != nil {
		return spec, err
	}
	if dataDirectory != "" && !flags.Changed("workload") {
		stored, err := bench.ReadStoredDataset(dataDirectory)
		if err != nil {
			return spec, err
		} else if stored != nil {
			spec = stored.Spec
		}
	}
	copyIfChanged(flags, "shards", &spec.ShardCount, f.changes.ShardCount)
	copyIfChanged(flags, "records", &spec.RecordsPerShard, f.changes.RecordsPerShard)
	copyIfChanged(flags, "seed", &spec.Seed, f.changes.Seed)
	copyIfChanged(flags, "days", &spec.Days, f.changes.Days)
	copyIfChanged(flags, "keys", &spec.KeyCount, f.changes.KeyCount)
	copyIfChanged(flags, "exponent", &spec.Exponent, f.changes.Exponent)
	copyIfChanged(flags, "key-type", &spec.KeyType, f.changes.KeyType)
	copyIfChanged(flags, "routing", &spec.Routing, f.changes.Routing)
	copyIfChanged(flags, "values", &spec.Values, f.changes.Values)
	return spec, nil
}

func copyIfChanged[T any](flags *pflag.FlagSet, name string, destination *T, source T) {
	if flags.Changed(name) {
		*destination = source
	}
}
