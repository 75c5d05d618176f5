package dayscan

import (
	"context"

	"github.com/shardstat/shardstat/internal/query/scan"
)

// OpenScans starts an operator of package scan on each of rows. After an error, it has closed those that it has started.
func OpenScans[S interface{ Close() }](ctx context.Context, task *Task, rows []Rows, start func(scan.Input) (S, error)) (scans []S, _ error) {
	for _, each := range rows {
		var started S
		input, err := task.Segments.OpenRows(ctx, each)
		if err == nil {
			started, err = start(input)
		}
		if err != nil {
			CloseScans(scans)
			return nil, err
		}
		scans = append(scans, started)
	}
	return scans, nil
}

// CloseScans closes the results of OpenScans.
func CloseScans[S interface{ Close() }](scans []S) {
	for _, each := range scans {
		each.Close()
	}
}
