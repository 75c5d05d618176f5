//go:build race

package clocktest

const isRaceEnabled = true
