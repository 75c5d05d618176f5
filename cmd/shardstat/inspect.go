package main

import (
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/shardstat/shardstat/internal/base/vfs"
	"github.com/shardstat/shardstat/internal/storage/store"
)

func newInspectCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "inspect FILE",
		Short: "Show the projections of a day file and their sizes, given any of its parts in a worker's directory",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return store.InspectDayFile(command.Context(), vfs.OS, filepath.ToSlash(arguments[0]), command.OutOrStdout())
		},
	}
}
