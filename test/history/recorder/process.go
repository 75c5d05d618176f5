package recorder

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"time"
)

// pauseDuration outlasts a consumer's session, so that its partitions move while it holds fetched messages.
const pauseDuration = 8 * time.Second

// backgroundProcess is a shardstat command that must keep running until it is killed.
type backgroundProcess struct {
	*os.Process
	name     string
	isKilled atomic.Bool
	exited   chan struct{}
}

// restartProcess kills previous unless it is nil, and appends the output of the new command to NAME.log.
func (r *Recorder) restartProcess(previous *backgroundProcess, name string, environment []string, arguments ...string) (*backgroundProcess, error) {
	if previous.killAndWait(); previous != nil {
		appendEvent(r, &r.history.LoaderFaults, "kills of a "+name)
	}
	log, err := openForAppend(filepath.Join(r.config.Directory, name+".log"))
	if err != nil {
		return nil, err
	}
	defer log.Close()
	command := r.newCommand(context.Background(), arguments...)
	command.Stdout, command.Stderr, command.Env = log, log, append(os.Environ(), environment...)
	start := r.GetTime()
	if err := command.Start(); err != nil {
		return nil, err
	}
	process := &backgroundProcess{Process: command.Process, name: name, exited: make(chan struct{})}
	go func() {
		defer close(process.exited)
		if err := command.Wait(); !process.isKilled.Load() {
			r.RecordCondition("the "+name+" keeps running", start, errors.Join(fmt.Errorf("it exited; see %s", log.Name()), err))
		}
	}()
	return process, nil
}

// pauseProcess stops process for pauseDuration, and returns at once.
func (r *Recorder) pauseProcess(process *backgroundProcess) {
	_ = process.Signal(syscall.SIGSTOP) // Both signals fail only if the process has exited.
	time.AfterFunc(pauseDuration, func() { _ = process.Signal(syscall.SIGCONT) })
	appendEvent(r, &r.history.LoaderFaults, "pauses of a "+process.name)
}

// killAndWait does nothing for a nil process.
func (p *backgroundProcess) killAndWait() {
	if p != nil {
		p.isKilled.Store(true)
		_ = p.Kill() // It fails only if the process has exited.
		<-p.exited
	}
}
