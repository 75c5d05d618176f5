package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/ingest/kafka"
	"github.com/shardstat/shardstat/internal/ingest/loader"
	"github.com/shardstat/shardstat/internal/ingest/logformat"
)

// kafkaFlags are the flags of ingest that apply only with --kafka.
type kafkaFlags struct {
	set                                *pflag.FlagSet
	connection                         kafka.Connection
	topic, group, header, passwordFile string
}

func addKafkaFlags(command *cobra.Command) *kafkaFlags {
	flags := &kafkaFlags{set: pflag.NewFlagSet("kafka", pflag.ContinueOnError)}
	set, connection := flags.set, &flags.connection
	set.StringSliceVar(&connection.Brokers, "kafka", nil, "consume --topic from these comma-separated `BROKERS` until interrupted, instead of files")
	set.StringVar(&flags.topic, "topic", "", "Kafka topic to consume")
	set.StringVar(&flags.group, "group", "", "Kafka consumer group that shares the partitions (default: one for this cluster, table and topic)")
	set.StringVar(&flags.header, "header", "", "header `LINE` that names the fields of CSV or W3C messages")
	set.BoolVar(&connection.UsesTLS, "kafka-tls", false, "connect to the brokers with TLS")
	set.StringVar(&connection.CAFile, "kafka-ca-file", "", "PEM `FILE` of the brokers' certificate authority; implies --kafka-tls (default: the system's)")
	set.StringVar(&connection.CertificateFile, "kafka-cert-file", "", "PEM `FILE` of the client certificate for the brokers; implies --kafka-tls")
	set.StringVar(&connection.KeyFile, "kafka-key-file", "", "PEM `FILE` of that certificate's key")
	set.StringVar(&connection.Mechanism, "kafka-sasl", "", "SASL `MECHANISM`: plain, scram-sha-256 or scram-sha-512")
	set.StringVar(&connection.User, "kafka-user", "", "SASL user")
	set.StringVar(&flags.passwordFile, "kafka-password-file", "", "`FILE` with the SASL password (default $SHARDSTAT_KAFKA_PASSWORD)")
	command.Flags().AddFlagSet(set)
	command.MarkFlagsRequiredTogether("kafka", "topic")
	for _, fileFlag := range []string{"replace", "replace-load", "as-new", "accept-unterminated", "parallel"} {
		command.MarkFlagsMutuallyExclusive("kafka", fileFlag)
	}
	return flags
}

func (f *kafkaFlags) isEnabled() bool { return f.set.Changed("kafka") }

// checkArguments requires either files or --kafka.
func (f *kafkaFlags) checkArguments(command *cobra.Command, paths []string) (err error) {
	switch {
	case f.isEnabled() && len(paths) > 0:
		return fmt.Errorf("--kafka takes no file, but %q is given", paths[0])
	case f.isEnabled() && len(f.connection.Brokers) == 0:
		return errors.New("--kafka is empty, expected HOST:PORT")
	case f.isEnabled():
		return nil
	}
	f.set.VisitAll(func(flag *pflag.Flag) {
		if flag.Changed {
			err = fmt.Errorf("--%s requires --kafka", flag.Name)
		}
	})
	if err != nil {
		return err
	}
	return cobra.MinimumNArgs(1)(command, paths)
}

// consumeTopic takes the table and the options of the parser from config. source is empty for the default.
func (f *kafkaFlags) consumeTopic(ctx context.Context, cluster *client.Client, config loader.Config, source string) (counts loader.Counts, err error) {
	connection := f.connection
	if connection.Password = os.Getenv("SHARDSTAT_KAFKA_PASSWORD"); f.passwordFile != "" {
		password, err := os.ReadFile(f.passwordFile)
		if err != nil {
			return counts, fmt.Errorf("read --kafka-password-file: %w", err)
		}
		connection.Password = strings.TrimRight(string(password), "\r\n")
	}
	consumer, err := kafka.New(kafka.Config{
		Cluster: cluster, Connection: connection, Topic: f.topic, Group: f.group, Table: config.Table, Shard: config.Shard, Source: source,
		Parsing:          logformat.MessageOptions{Options: config.Options, Format: config.Format, Header: f.header},
		RereadsRetracted: config.RereadsRetracted, Notify: config.Notify,
	})
	if err != nil {
		return counts, err
	}
	err = consumer.Run(ctx)
	counts.Stored, counts.Rejected = consumer.GetCounts()
	return counts, err
}
