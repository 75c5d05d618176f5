//go:build linux

// Command historycheck records what clients send to a cluster and receive from
// it while nodes fail, and checks the record. See docs/internals/testing.md.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/shardstat/shardstat/test/history"
	"github.com/shardstat/shardstat/test/history/recorder"
)

const usage = `usage: historycheck COMMAND [flags]
  local   start a cluster, inject faults under load, and check the history
  record  load a running cluster while something else injects faults, and check the history
  check   check a saved history again`

func main() {
	log.SetFlags(log.Ltime | log.Lmicroseconds)
	commands := map[string]func(context.Context, []string) error{"local": runLocal, "record": runRecord, "check": runCheck}
	if len(os.Args) < 2 || commands[os.Args[1]] == nil {
		fmt.Fprintln(os.Stderr, usage)
		os.Exit(2)
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := commands[os.Args[1]](ctx, os.Args[2:])
	stop()
	if err != nil {
		log.Fatal(err)
	}
}

// addRecorderFlags defines the flags that local and record share.
func addRecorderFlags(flags *flag.FlagSet) *recorder.Config {
	var config recorder.Config
	flags.Uint64Var(&config.Seed, "seed", 1, "seed of the data, the requests and the faults")
	flags.StringVar(&config.Binary, "binary", "shardstat", "the shardstat executable")
	flags.StringVar(&config.Directory, "directory", "history-run", "new directory for the history, the logs and the data")
	flags.IntVar(&config.BulkBatchCount, "bulk-batches", 24, fmt.Sprint("size of the Zipfian table, in batches of ", history.BulkBatchRecords, " records"))
	flags.DurationVar(&config.ThinkTime, "think-time", 40*time.Millisecond, "mean delay between the requests of one writer")
	flags.IntVar(&config.ReplicaCount, "replicas", 2, "number of copies of every table, 2 or 3")
	flags.IntVar(&config.ExtraReaderCount, "extra-readers", 0, "number of further readers, whose concurrent queries share snapshots and cached results")
	flags.IntVar(&config.LifecycleClientCount, "lifecycle-clients", 0, "number of clients that change schemas, reuse table names, quarantine records and retract loads")
	return &config
}

func addStallLimitFlag(flags *flag.FlagSet) *time.Duration {
	return flags.Duration("stall-limit", 3*time.Second, "longest allowed write stall after a single failure; 0 for no limit")
}

func runRecord(ctx context.Context, arguments []string) error {
	flags := flag.NewFlagSet("record", flag.ExitOnError)
	config := addRecorderFlags(flags)
	coordinators := flags.String("coordinators", "", "comma-separated URLs of all coordinators (required)")
	workers := flags.String("workers", "", "comma-separated URLs of all workers (required)")
	flags.Func("postgres", "comma-separated addresses of the coordinators' PostgreSQL ports", func(addresses string) error {
		for address := range strings.SplitSeq(addresses, ",") {
			config.PostgresURLs = append(config.PostgresURLs, history.PostgresScheme+address)
		}
		return nil
	})
	duration := flags.Duration("duration", time.Minute, "duration of the load; all faults must end by then")
	_ = flags.Parse(arguments) // It exits on an error.
	if *coordinators == "" || *workers == "" {
		return errors.New("-coordinators and -workers are required")
	}
	if err := os.Mkdir(config.Directory, 0o755); err != nil {
		return err
	}
	config.Coordinators, config.Workers = strings.Split(*coordinators, ","), strings.Split(*workers, ",")
	clients, err := recorder.New(*config)
	if err != nil {
		return err
	}
	err = clients.Run(ctx, func() {
		log.Printf("the load runs for %v; faults may start", *duration)
		recorder.Sleep(ctx, *duration)
	})
	return errors.Join(err, saveAndCheck(clients.GetHistory(), config.Directory, 0))
}

func runCheck(_ context.Context, arguments []string) error {
	flags := flag.NewFlagSet("check", flag.ExitOnError)
	stallLimit := addStallLimitFlag(flags)
	_ = flags.Parse(arguments) // It exits on an error.
	if flags.NArg() != 1 {
		return errors.New("usage: historycheck check [flags] FILE")
	}
	recorded, err := history.Load(flags.Arg(0))
	if err != nil {
		return err
	}
	return printReport(recorded, *stallLimit)
}

func saveAndCheck(recorded *history.History, directory string, stallLimit time.Duration) error {
	return errors.Join(recorded.Save(filepath.Join(directory, "history.json.gz")), printReport(recorded, stallLimit))
}

func printReport(recorded *history.History, stallLimit time.Duration) error {
	report := history.Check(recorded, stallLimit)
	fmt.Print(report)
	if len(report.Violations) > 0 {
		return fmt.Errorf("the history of seed %d violates %d rules", recorded.Seed, len(report.Violations))
	}
	return nil
}
