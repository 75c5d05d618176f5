package loader

import (
	"context"
	"fmt"
	"slices"

	"github.com/shardstat/shardstat/client"
)

// An object takes no claim, so a tag orders its first commit and that of a file with the same first row. Each of
// the two requires that the other's tag is absent, unless it has found that tag before it compared the loads.

const (
	fileRowTagPrefix   = "file-row-"
	objectRowTagPrefix = "object-row-"
)

// formatRowTag returns the tag of the files or of the objects of this source with the first row and the partition of f.head.
func (f *fileLoad) formatRowTag(tagPrefix string) string {
	return tagPrefix + computeHash(fmt.Appendf(nil, "%q %s %s", f.config.Source, f.head.firstRow.Hash, f.head.partition))
}

// maybeRequireAbsentObject adds to the condition of the first commit of a new file.
func (f *fileLoad) maybeRequireAbsentObject(ctx context.Context) error {
	if !f.head.hasRow() || f.isAsNew() {
		return nil
	}
	tag := f.formatRowTag(objectRowTagPrefix)
	loads, err := f.config.Cluster.FindLoads(ctx, f.config.Table, []string{tag})
	if err == nil && !hasStoredLoadWithTag(loads, tag) {
		f.absentTags = append(f.absentTags, tag)
	}
	return err
}

// hasStoredLoadWithTag reports whether one of loads would fail a commit that requires tag to be absent.
func hasStoredLoadWithTag(loads []client.Load, tag string) bool {
	return slices.ContainsFunc(loads, func(load client.Load) bool { return load.Offset > 0 && slices.Contains(load.Tags, tag) })
}
