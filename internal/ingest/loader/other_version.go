package loader

import (
	"context"
	"fmt"
	"slices"
)

// checkNoOtherVersion refuses --replace for a file that continues its own load while another version
// of it is loaded too, as after --as-new. The command would replace nothing, and leave both.
func (f *fileLoad) checkNoOtherVersion(ctx context.Context) error {
	if f.config.OnDifference != Replace || f.stored.Offset == 0 || f.replacedID != "" || f.summary.ReplacedID != "" {
		return nil
	}
	loads, err := f.config.Cluster.ListLoads(ctx, f.config.Table, f.fingerprint)
	if err != nil {
		return err
	}
	found, err := f.findLoadsWithProbes(ctx, slices.Concat(f.anchors.probes, f.anchors.bannerProbes, f.listBoundaryProbes(), f.sample.listProbes()))
	if err != nil {
		return err
	}
	for _, load := range slices.Concat(loads, found) {
		if f.mayOverlapExtension(load) && f.isSimilar(load) && f.isVersionOf(load) {
			return fmt.Errorf("--replace has nothing to swap, because the file already has load %s, beside the similar load %s (%s). "+
				"If the file is a corrected copy of that one, run retract --load %[2]s; if they are different files, keep both. "+
				"Then load the file without --replace", f.stored.ID, load.ID, load.Name)
		}
	}
	return nil
}
