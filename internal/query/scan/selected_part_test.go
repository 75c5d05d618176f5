package scan

import "context"

// selectRows returns the selections of input, whose memory must be unlimited.
func selectRows(ctx context.Context, input Input) (selections []*selection, _ error) {
	parts, err := selectParts(ctx, input)
	for _, part := range parts {
		selections = append(selections, part.kept)
	}
	return selections, err
}
