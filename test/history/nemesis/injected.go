//go:build linux

package nemesis

import (
	"context"
	"debug/buildinfo"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"time"

	"github.com/shardstat/shardstat/test/history/injector"
	"github.com/shardstat/shardstat/test/history/recorder"
)

const (
	// The damage of one fault lasts for damageRoundCount rounds, each of which starts with an empty page cache.
	damageRoundCount, damageRoundTime = 3, 3 * time.Second
	maxClockOffsetSeconds             = 40 * 24 * 3600
)

// hasInjector reports whether build.sh has built binary.
func hasInjector(binary string) bool {
	info, err := buildinfo.ReadFile(binary)
	return err == nil && slices.Contains(info.Settings, debug.BuildSetting{Key: "-tags", Value: injector.BuildTag})
}

func (n *node) getControlPath() string   { return n.DataDirectory + ".control" }
func (n *node) getDamageLogPath() string { return n.DataDirectory + ".damage" }

// setControl replaces the node's injected faults. They outlast a restart.
func (n *node) setControl(control injector.Control) error {
	control.DataDirectory, control.DamageLogPath = n.DataDirectory, n.getDamageLogPath()
	content, err := json.Marshal(control)
	return errors.Join(err, os.WriteFile(n.getControlPath(), content, 0o600))
}

// damageReads damages the files of target as it reads them: at its start, in queries, in merges and in repairs.
// The target must then get rid of all that damage by itself, without the scrubber or another restart.
func (n *Nemesis) damageReads(ctx context.Context, target *node) error {
	if slices.Contains(n.cluster.workers, target) {
		defer func(argv []string) { target.Argv = argv }(target.Argv)
		target.Argv = append(slices.Clone(target.Argv), "--scrub-interval", "8760h", "--memory", "256MiB")
	}
	for range damageRoundCount {
		if isRepaired, err := n.runDamageRound(ctx, target); !isRepaired || err != nil {
			return err
		}
	}
	return nil
}

func (n *Nemesis) runDamageRound(ctx context.Context, target *node) (isRepaired bool, err error) {
	control := injector.Control{DamagePercent: recorder.ChooseElement(n.random, 5, 20, 50)}
	killNodes(target)
	if n.random.IntN(2) == 0 {
		err = target.setControl(control)
	}
	if err := errors.Join(err, os.RemoveAll(target.getDamageLogPath()), n.cluster.startNode(target)); err != nil {
		return false, err
	}
	n.sleepUpTo(ctx, time.Second)
	err = target.setControl(control)
	n.recorder.ReadAllTables(ctx, "while the reads of "+target.ID+" find damage")
	recorder.Sleep(ctx, damageRoundTime)
	err = errors.Join(err, target.setControl(injector.Control{}))
	recorder.Sleep(ctx, 2*injector.PollInterval)

	var entries []injector.Damage
	isRepaired = n.recorder.WaitUntil(ctx, "every damaged file that "+target.ID+" has read is replaced", func() (err error) {
		entries, err = injector.LoadDamage(target.getDamageLogPath())
		if index := slices.IndexFunc(entries, injector.Damage.IsPresent); index >= 0 {
			return fmt.Errorf("still present: %+v", entries[index])
		}
		return err
	})
	for _, damage := range entries {
		n.recorder.RecordDamage(fmt.Sprintf("%s in %s", damage.Kind, n.describeFile(target, damage.Path)))
	}
	return isRepaired && n.recorder.WaitUntilHealthy(ctx), err
}

func (n *Nemesis) describeFile(target *node, path string) string {
	if slices.Contains(n.cluster.coordinators, target) {
		return "the catalog"
	}
	return "a worker's " + strings.TrimPrefix(filepath.Ext(path), ".")
}

// stepClock moves the wall clock of target ahead or back, and may restart it.
func (n *Nemesis) stepClock(ctx context.Context, target *node) error {
	offsetSeconds := recorder.ChooseElement[int64](n.random, 10, 3600, maxClockOffsetSeconds) * recorder.ChooseElement[int64](n.random, 1, 1, -1)
	err := target.setControl(injector.Control{ClockOffsetSeconds: offsetSeconds})
	if n.sleepUpTo(ctx, 2*time.Second) && n.random.IntN(2) == 0 {
		killNodes(target)
		err = errors.Join(err, n.cluster.startNode(target))
	}
	return err
}

// stepAllClocks gives every node another wrong time, so that no majority agrees, and then kills the leader.
func (n *Nemesis) stepAllClocks(ctx context.Context, _ *node) (err error) {
	nodes := n.shuffleNodes(n.cluster.listNodes())
	for index, target := range nodes {
		offsetSeconds := int64(maxClockOffsetSeconds*(index+1)/len(nodes)) * recorder.ChooseElement[int64](n.random, 1, -1)
		err = errors.Join(err, target.setControl(injector.Control{ClockOffsetSeconds: offsetSeconds}))
	}
	n.sleepUpTo(ctx, 4*time.Second)
	killNodes(n.findLeader(ctx))
	return errors.Join(err, n.cluster.startStoppedNodes())
}
