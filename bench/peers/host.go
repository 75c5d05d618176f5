package main

import (
	"context"
	"fmt"
	"io"
	"math/big"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"
)

const startTimeout = 3 * time.Minute

// host is a network namespace with one veth link to this process's namespace, which routes.
// Processes and namespaces need no cleanup: they end with the PID and mount namespaces
// that peers.sh creates.
type host struct {
	// name names the namespace, the near end of its link and its directory.
	name, address, directory string
}

func runScript(ctx context.Context, format string, arguments ...any) error {
	script := fmt.Sprintf(format, arguments...)
	if output, err := exec.CommandContext(ctx, "sh", "-ec", script).CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", script, err, output)
	}
	return nil
}

func (b *testBed) addHosts(ctx context.Context, count int) ([]*host, error) {
	hosts := make([]*host, count)
	for index := range hosts {
		number := int(b.hostCount.Add(1))
		name, subnet := "host"+strconv.Itoa(number), fmt.Sprintf("10.%d.%d", number/256, number%256)
		hosts[index] = &host{name, subnet + ".2", filepath.Join(b.directory, name)}
		if err := os.Mkdir(hosts[index].directory, 0o700); err != nil {
			return nil, err
		}
		err := runScript(ctx, `ip netns add %[1]s
			ip link add %[1]s up type veth peer name eth0 netns %[1]s
			ip address add %[2]s.1/30 dev %[1]s
			printf 'link set lo up\nlink set eth0 up\naddress add %[2]s.2/30 dev eth0\nroute add default via %[2]s.1\n' | ip -n %[1]s -batch -`,
			name, subnet)
		if err != nil {
			return nil, err
		}
	}
	return hosts, nil
}

// limitLinks limits each host to megabits Mbit/s in each direction; 0 is unlimited. The bucket
// holds 2 ms of traffic, like shardstat's own. The queue is deep enough to avoid drops.
func limitLinks(ctx context.Context, hosts []*host, megabits int) error {
	if megabits == 0 {
		return nil
	}
	for _, host := range hosts {
		discipline := fmt.Sprintf("root tbf rate %dmbit burst %d limit 512mb", megabits, max(3200, 250*megabits))
		if err := runScript(ctx, "tc qdisc replace dev %[1]s %[2]s; tc -n %[1]s qdisc replace dev eth0 %[2]s", host.name, discipline); err != nil {
			return err
		}
	}
	return nil
}

// countSentBytes returns the kernel's count of the bytes that hosts have sent, headers included.
func countSentBytes(hosts []*host) (total int64) {
	table, _ := os.ReadFile("/proc/net/dev")
	for _, host := range hosts {
		var byteCount int64
		_, counters, _ := strings.Cut(string(table), host.name+":")
		_, _ = fmt.Sscan(counters, &byteCount)
		total += byteCount
	}
	return total
}

func (h *host) getURL(port int) string { return fmt.Sprintf("http://%s:%d", h.address, port) }

func (h *host) newCommand(ctx context.Context, argv ...string) *exec.Cmd {
	command := exec.CommandContext(ctx, "ip", append([]string{"netns", "exec", h.name}, argv...)...)
	command.Dir = h.directory
	return command
}

// startServer writes files into the host's directory, and starts argv there.
func (b *testBed) startServer(ctx context.Context, host *host, files map[string]string, argv ...string) error {
	for name, content := range files {
		path := filepath.Join(host.directory, name)
		if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
			return err
		}
		if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
			return err
		}
	}
	logFile, err := os.Create(filepath.Join(host.directory, "output.log"))
	if err != nil {
		return err
	}
	defer logFile.Close()
	command := host.newCommand(ctx, argv...)
	command.Stdout, command.Stderr = logFile, logFile
	return b.startProcess(command)
}

func (b *testBed) startProcess(command *exec.Cmd) error {
	if err := command.Start(); err != nil {
		return err
	}
	b.processes = append(b.processes, command)
	return nil
}

// killProcesses ends the processes whose working directory is directory.
func (b *testBed) killProcesses(directory string) {
	b.processes = slices.DeleteFunc(b.processes, func(command *exec.Cmd) bool {
		if command.Dir == directory {
			_ = command.Process.Kill()
			_ = command.Wait() // It reports the signal.
		}
		return command.Dir == directory
	})
}

// chooseCores returns the affinity mask of coreCount of the cores on which this process may run, after the first firstIndex.
func chooseCores(firstIndex, coreCount int) (*big.Int, error) {
	status, err := os.ReadFile("/proc/self/status")
	if err != nil {
		return nil, err
	}
	_, line, _ := strings.Cut(string(status), "Cpus_allowed:\t")
	line, _, _ = strings.Cut(line, "\n")
	mask, isValid := new(big.Int).SetString(strings.ReplaceAll(line, ",", ""), 16)
	if !isValid {
		return nil, fmt.Errorf("/proc/self/status has Cpus_allowed %q, expected a hexadecimal mask", line)
	}
	index := -1
	for core := range mask.BitLen() {
		if index += int(mask.Bit(core)); index < firstIndex || index >= firstIndex+coreCount {
			mask.SetBit(mask, core, 0)
		}
	}
	if mask.Sign() == 0 {
		return nil, fmt.Errorf("this process may run on %d cores, expected more than %d", index+1, firstIndex)
	}
	return mask, nil
}

// confineProcesses restricts the engine's processes to threadCount cores.
func (b *testBed) confineProcesses(ctx context.Context) error {
	mask, err := chooseCores(b.firstCoreIndex, b.threadCount)
	if err != nil {
		return err
	}
	for _, command := range b.processes {
		// taskset fails if a thread exits meanwhile.
		confine := func() error { return runScript(ctx, "taskset -ap %x %d", mask, command.Process.Pid) }
		if err := waitUntil(ctx, confine); err != nil {
			return err
		}
	}
	return nil
}

// waitUntil calls attempt until it succeeds or startTimeout expires.
func waitUntil(ctx context.Context, attempt func() error) error {
	for deadline := time.Now().Add(startTimeout); ; time.Sleep(100 * time.Millisecond) {
		if err := attempt(); err == nil || ctx.Err() != nil || time.Now().After(deadline) {
			return err
		}
	}
}

// sendRequest returns the body of a response with status 200.
func sendRequest(ctx context.Context, method, url string, header http.Header, body io.Reader) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, method, url, body)
	if err != nil {
		return nil, err
	}
	request.Header = header
	response, err := directClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("%s: status %d: %s", url, response.StatusCode, content)
	}
	return content, err
}

// directClient ignores proxy settings. It keeps no idle connection, which ClickHouse would close.
var directClient = &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}
