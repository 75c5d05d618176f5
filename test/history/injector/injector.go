//go:build linux

// Package injector stands in for a failing disk and a wrong clock inside a node's process.
// build.sh links it into shardstat below the standard library, so the engine's own code is unchanged.
//
// Damage at a random offset is rarely read, because nodes cache their pages. The injector
// therefore damages the file itself, in the bytes that the node is about to read.
package injector

import (
	"encoding/json"
	"os"
	"sync/atomic"
	"time"
)

const (
	// BuildTag marks an executable that contains the injector.
	BuildTag = "injector"
	// ControlVariable is the environment variable with the path of a node's Control, as JSON.
	ControlVariable = "HISTORYCHECK_CONTROL"
	// PollInterval is the time between two reads of the Control.
	PollInterval = 50 * time.Millisecond
)

// Control describes the faults of one node. The zero value has none.
type Control struct {
	// ClockOffsetSeconds is added to the wall clock. The monotonic clock is unaffected.
	ClockOffsetSeconds int64
	// DamagePercent of the reads of intact files below DataDirectory find damage, which is appended to DamageLogPath.
	DamagePercent                int
	DataDirectory, DamageLogPath string
}

// ReadHook runs before length bytes are read at offset of file. Its error replaces the read.
type ReadHook = func(file *os.File, offset int64, length int) error

// Install sets the variables that build.sh adds to the packages os and time, if ControlVariable is set.
func Install(readHook *ReadHook, clockOffsetSeconds *atomic.Int64) {
	controlPath := os.Getenv(ControlVariable)
	if controlPath == "" {
		return
	}
	disk := newDisk()
	loadControl := func() {
		var control Control
		if content, err := os.ReadFile(controlPath); err == nil && json.Unmarshal(content, &control) == nil {
			clockOffsetSeconds.Store(control.ClockOffsetSeconds)
			disk.control.Store(&control)
		}
	}
	loadControl()
	*readHook = disk.interceptRead
	go func() {
		for range time.Tick(PollInterval) {
			loadControl()
		}
	}()
}
