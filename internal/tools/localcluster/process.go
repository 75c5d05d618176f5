package localcluster

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/shardstat/shardstat/internal/server/pki"
)

const (
	minProbeInterval = 5 * time.Millisecond
	maxProbeInterval = 100 * time.Millisecond
	probeTimeout     = 5 * time.Second
	// stopTimeout is how long a node may take to shut down before it is killed.
	stopTimeout = 20 * time.Second
	// logTailBytes is how much of a failed node's log an error quotes.
	logTailBytes = 2048
)

func newProbeClient(tlsDirectory string) (*http.Client, error) {
	identity, err := pki.Load(tlsDirectory)
	if err != nil {
		return nil, err
	}
	return &http.Client{
		Timeout:   probeTimeout,
		Transport: &http.Transport{DisableKeepAlives: true, TLSClientConfig: identity.NewPeerConfig()},
	}, nil
}

// process is one run of a node.
type process struct {
	command *exec.Cmd
	logPath string
	// exited is closed once the process has been reaped.
	exited chan struct{}
}

// getSpawner returns the queue of a goroutine whose thread never exits. Linux
// sends the parent-death signal when the thread that forked a child exits.
var getSpawner = sync.OnceValue(func() chan<- func() {
	requests := make(chan func())
	go func() {
		runtime.LockOSThread()
		for spawn := range requests {
			spawn()
		}
	}()
	return requests
})

// startProcess runs argv with the additional variables of environment, and appends its output to the file at logPath.
func startProcess(argv []string, environment []string, logPath string) (*process, error) {
	logFile, err := os.OpenFile(logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer logFile.Close()
	command := exec.Command(argv[0], argv[1:]...)
	command.Env = append(os.Environ(), environment...)
	command.Stdout, command.Stderr = logFile, logFile
	command.SysProcAttr = newProcessAttributes()
	started := make(chan error)
	getSpawner() <- func() {
		setCoarseTimers(slices.Contains(environment, "GOMAXPROCS=1"))
		started <- command.Start()
	}
	if err := <-started; err != nil {
		return nil, err
	}
	running := &process{command: command, logPath: logPath, exited: make(chan struct{})}
	go func() {
		_ = command.Wait() // The outcome is in command.ProcessState.
		close(running.exited)
	}()
	return running, nil
}

// waitUntilReady polls the node at url until it is ready, it exits or ctx ends.
func (p *process) waitUntilReady(ctx context.Context, probeClient *http.Client, url string) error {
	for interval := minProbeInterval; ; interval = min(2*interval, maxProbeInterval) {
		if response, err := probeClient.Get(url + "/readyz"); err == nil {
			response.Body.Close()
			if response.StatusCode == http.StatusOK {
				return nil
			}
		}
		select {
		case <-p.exited:
			return p.describeExit()
		case <-ctx.Done():
			return p.describeFailure("not ready: " + context.Cause(ctx).Error())
		case <-time.After(interval):
		}
	}
}

// waitForSuccess waits until the process exits. It kills the process if ctx ends first.
func (p *process) waitForSuccess(ctx context.Context) error {
	defer context.AfterFunc(ctx, p.kill)()
	<-p.exited
	if !p.command.ProcessState.Success() {
		return p.describeExit()
	}
	return nil
}

func (p *process) describeExit() error { return p.describeFailure(p.command.ProcessState.String()) }

func (p *process) describeFailure(cause string) error {
	log, _ := os.ReadFile(p.logPath)
	return fmt.Errorf("%s; %s ends with:\n%s", cause, p.logPath, log[max(0, len(log)-logTailBytes):])
}

// sendSignal does nothing if the process has exited.
func (p *process) sendSignal(signal syscall.Signal) { _ = p.command.Process.Signal(signal) }

func (p *process) kill() {
	p.sendSignal(syscall.SIGKILL)
	<-p.exited
}

// stop asks the process to shut down, even if it is paused, and kills it after stopTimeout.
func (p *process) stop() {
	p.sendSignal(syscall.SIGTERM)
	p.sendSignal(syscall.SIGCONT)
	defer time.AfterFunc(stopTimeout, p.kill).Stop()
	<-p.exited
}
