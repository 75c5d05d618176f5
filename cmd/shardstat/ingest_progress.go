package main

import (
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/shardstat/shardstat/internal/base/panics"
	"github.com/shardstat/shardstat/internal/ingest/loader"
)

// progressPrinter redraws one line on a terminal, and prints a line now and then elsewhere.
type progressPrinter struct {
	mu     sync.Mutex
	output io.Writer
	// clearLine erases the progress line. It is empty unless output is a terminal.
	clearLine     string
	lastRetryTime time.Time
}

func newProgressPrinter(output io.Writer) *progressPrinter {
	printer := &progressPrinter{output: output}
	if isTerminal(output) {
		printer.clearLine = "\r\x1b[K"
	}
	return printer
}

func (p *progressPrinter) printMessage(message string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	fmt.Fprintln(p.output, p.clearLine+escapeText(message))
}

func (p *progressPrinter) printRetry(err error) {
	const minInterval = 5 * time.Second
	p.mu.Lock()
	isDue := time.Since(p.lastRetryTime) >= minInterval
	if isDue {
		p.lastRetryTime = time.Now()
	}
	p.mu.Unlock()
	if isDue {
		p.printMessage("retrying: " + err.Error())
	}
}

// start reports the counts of files whenever they have changed, until stop is called.
func (p *progressPrinter) start(files *loader.Loader) (stop func()) {
	interval, terminator := 10*time.Second, "\n"
	if p.clearLine != "" {
		interval, terminator = 250*time.Millisecond, ""
	}
	ticker, stopped := time.NewTicker(interval), make(chan struct{})
	var group panics.WaitGroup
	group.Go(func() {
		for previous := (loader.Counts{}); ; {
			select {
			case <-stopped:
				return
			case <-ticker.C:
			}
			if counts := files.GetCounts(); counts != previous {
				p.mu.Lock()
				fmt.Fprintf(p.output, "%s%d records parsed, %d stored, %d quarantined%s",
					p.clearLine, counts.Parsed, counts.Stored, counts.Rejected, terminator)
				p.mu.Unlock()
				previous = counts
			}
		}
	})
	return func() {
		ticker.Stop()
		close(stopped)
		group.Wait()
		fmt.Fprint(p.output, p.clearLine)
	}
}
