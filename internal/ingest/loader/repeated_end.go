package loader

import (
	"context"
	"errors"
	"fmt"
)

// checkNoRepeatedPipeEnd refuses a new followed pipe that begins with the last records of a load, as a restarted tail -F does.
// It lists a gap, because the command then exits, and nothing reads the later lines of the pipe.
func (f *fileLoad) checkNoRepeatedPipeEnd(ctx context.Context) error {
	if f.config.OnDifference != Refuse || !f.isFollowed || f.followTag != "" || len(f.head.validRecords) == 0 {
		return nil
	}
	load, err := f.findLoadByPartEnd(ctx)
	if err != nil || load.ID == "" {
		return err
	}
	refusal := fmt.Errorf("gap: %w %s (%s), whose last lines it repeats. Start its writer after those lines, as with tail -n 0, "+
		"load any lines in between without --follow, and run loads --accept; or pass --as-new to count both", errDifferent, load.ID, load.Name)
	return errors.Join(refusal, f.storeGap(ctx, f.newGap()))
}
