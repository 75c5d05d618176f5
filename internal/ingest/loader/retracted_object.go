package loader

import (
	"context"
	"slices"

	"github.com/shardstat/shardstat/client"
)

// checkNoRetractedOriginal refuses an object if an operator has retracted a load of another key that has one of contentTags
// or digestTags. It must follow the search among the other loads, so that a concurrent retraction cannot hide a load from both.
func (o *objectLoad) checkNoRetractedOriginal(ctx context.Context, contentTags, digestTags []string) error {
	if !o.skipsRetracted() {
		return nil
	}
	candidates, err := o.config.Cluster.FindRetractedObjects(ctx, o.config.Table, slices.Concat(contentTags, digestTags))
	if err != nil {
		return err
	}
	for _, load := range candidates {
		if !isVisibleLoad(load) || !o.mayBeCopyOf(load, contentTags) {
			continue
		}
		isReplaced, err := o.checkReplacement(ctx, load)
		if err != nil {
			return err
		}
		if !isReplaced {
			return newRefusal("%w of the retracted load %s (%s). To load it, pass --reread-retracted. To keep it out, run loads --accept for it; "+
				"--reread-retracted then loads it only after retract --load of the accepted load",
				ErrCopiedObject, load.ID, load.Name)
		}
	}
	return nil
}

func (o *objectLoad) skipsRetracted() bool { return o.replacedID == "" && !o.config.RereadsRetracted }

// checkReplacement reports whether a later version of its key has replaced retracted. That version may have been retracted in turn.
func (o *objectLoad) checkReplacement(ctx context.Context, retracted client.Load) (isReplaced bool, _ error) {
	keyID := GetKeyID(retracted.ID)
	currentLoads, err := o.config.Cluster.ListLoads(ctx, o.config.Table, keyID)
	if err != nil {
		return false, err
	}
	retractedLoads, err := o.config.Cluster.ListRetractedLoads(ctx, o.config.Table, keyID)
	return hasReplacementOf(slices.Concat(currentLoads, retractedLoads), retracted), err
}
