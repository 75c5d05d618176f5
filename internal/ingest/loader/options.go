package loader

import (
	"fmt"
	"slices"
	"strings"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/ingest/logformat"
)

// mixedOptions is the part of an optionsDigest in which the records of one load differ. It equals no hash.
const mixedOptions = "mixed"

// optionsDigest identifies the options with which a load's records were parsed.
type optionsDigest struct {
	// constants covers the --set values of the last records, and conversion the other field options.
	constants, conversion string
	// parser covers --format, --on-error, the version of the parsers and the table's columns. It is empty if an earlier release began the load.
	parser string
}

// computeOptionsDigest returns the parts that do not depend on the table.
func (l *Loader) computeOptionsDigest() optionsDigest {
	return optionsDigest{
		constants:  l.hashWithSource(fmt.Appendf(nil, "%q", l.config.Options.ConstantByColumn)),
		conversion: l.hashWithSource([]byte(l.config.Options.DescribeConversion())),
	}
}

// getOptionsDigest describes the records that this run parses.
func (f *fileLoad) getOptionsDigest() optionsDigest {
	digest, description := f.options, fmt.Appendf(nil, "%q %t %d", f.config.Format, f.config.Options.Quarantine, logformat.ValueVersion)
	for _, column := range f.table.Columns {
		description = fmt.Appendf(description, " %d %q", column.ID, column.Name)
	}
	digest.parser = computeHash(description)
	return digest
}

// getOptionsAfterCommit describes the stored records together with those of this run.
// If they differ, the result equals the digest of no run, so --replace always replaces the load.
func (f *fileLoad) getOptionsAfterCommit() optionsDigest {
	digest, stored := f.getOptionsDigest(), decodeOptionsDigest(f.stored.Options)
	if f.stored.Offset == 0 {
		return digest
	}
	if f.stored.Options != "" && !digest.convertsLike(stored) {
		digest.conversion = mixedOptions
	}
	if stored.parser == "" {
		digest.parser = ""
	} else if stored.parser != digest.parser {
		digest.parser = mixedOptions
	}
	return digest
}

// mayLackValues is overlap.Input.MayLackValues. It reports whether the options or the columns of the records differ, or are unknown.
func mayLackValues(loads ...client.Load) bool {
	return slices.ContainsFunc(loads, func(load client.Load) bool {
		digest := decodeOptionsDigest(load.Options)
		return digest.parser == "" || digest.parser == mixedOptions || digest.conversion == mixedOptions || load.Options != loads[0].Options
	})
}

func (d optionsDigest) convertsLike(other optionsDigest) bool {
	return d.constants == other.constants && d.conversion == other.conversion
}

func (d optionsDigest) encode() string { return d.constants + "." + d.conversion + "." + d.parser }

func decodeOptionsDigest(encoded string) optionsDigest {
	constants, rest, _ := strings.Cut(encoded, ".")
	conversion, parser, _ := strings.Cut(rest, ".")
	return optionsDigest{constants: constants, conversion: conversion, parser: parser}
}
