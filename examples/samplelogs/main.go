// Command samplelogs writes the access logs of docs/tutorial.md: January 2026 on four edge servers.
// The seed is fixed, so every run writes the same files, and the tutorial can show its answers.
package main

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"
)

const (
	serverCount    = 4
	linesPerServer = 100_000
	objectCount    = 50_000
)

var (
	monthStart = time.Date(2026, time.January, 1, 0, 0, 0, 0, time.UTC)
	customers  = []string{"video.example", "shop.example", "news.example", "blog.example"}
)

func main() {
	if len(os.Args) != 2 {
		fmt.Fprintln(os.Stderr, "usage: samplelogs OUTPUT_DIRECTORY")
		os.Exit(2)
	}
	if err := writeLogs(os.Args[1]); err != nil {
		fmt.Fprintln(os.Stderr, "samplelogs:", err)
		os.Exit(1)
	}
}

func writeLogs(outputDirectory string) error {
	if err := os.MkdirAll(outputDirectory, 0o755); err != nil {
		return err
	}
	for serverIndex := range serverCount {
		path := filepath.Join(outputDirectory, fmt.Sprintf("edge%d.log", serverIndex))
		if err := os.WriteFile(path, generateLog(uint64(serverIndex)), 0o644); err != nil {
			return err
		}
	}
	return nil
}

// generateLog returns a log in Apache's vhost_combined layout. The popularity of customers and of objects is Zipfian, as in real traffic.
func generateLog(seed uint64) []byte {
	random := rand.New(rand.NewPCG(seed, 0))
	customerRanks := rand.NewZipf(random, 2, 1, uint64(len(customers)-1))
	objectRanks := rand.NewZipf(random, 1.2, 1, objectCount-1)
	lineInterval := monthStart.AddDate(0, 1, 0).Sub(monthStart) / linesPerServer

	var log bytes.Buffer
	for lineIndex := range linesPerServer {
		requestTime := monthStart.Add(time.Duration(lineIndex)*lineInterval + time.Duration(random.Int64N(int64(lineInterval))))
		status, responseBytes := 200, 1+random.IntN(1000<<random.IntN(18))
		if random.IntN(50) == 0 {
			status, responseBytes = 404, 153
		}
		fmt.Fprintf(&log, "%s:443 192.0.2.%d - - [%s] \"GET /files/%d HTTP/1.1\" %d %d \"-\" \"curl/8.5.0\"\n",
			customers[customerRanks.Uint64()], 1+random.IntN(254), requestTime.Format("02/Jan/2006:15:04:05 -0700"),
			1+objectRanks.Uint64(), status, responseBytes)
	}
	return log.Bytes()
}
