package recorder

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
)

// backgroundProcess is a shardstat command that must keep running until it is killed.
type backgroundProcess struct {
	*os.Process
	isKilled atomic.Bool
	exited   chan struct{}
}

// startProcess appends the output of the command to NAME.log.
func (r *Recorder) startProcess(name string, arguments ...string) (*backgroundProcess, error) {
	log, err := openForAppend(filepath.Join(r.config.Directory, name+".log"))
	if err != nil {
		return nil, err
	}
	defer log.Close()
	command := r.newCommand(context.Background(), arguments...)
	command.Stdout, command.Stderr = log, log
	start := r.GetTime()
	if err := command.Start(); err != nil {
		return nil, err
	}
	process := &backgroundProcess{Process: command.Process, exited: make(chan struct{})}
	go func() {
		defer close(process.exited)
		if err := command.Wait(); !process.isKilled.Load() {
			r.RecordCondition("the "+name+" keeps running", start, errors.Join(fmt.Errorf("it exited; see %s", log.Name()), err))
		}
	}()
	return process, nil
}

// killAndWait does nothing for a nil process.
func (p *backgroundProcess) killAndWait() {
	if p != nil {
		p.isKilled.Store(true)
		_ = p.Kill() // It fails only if the process has exited.
		<-p.exited
	}
}
