package reference

import (
	"bytes"
	"cmp"
	"context"
	"encoding/gob"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/shardstat/shardstat/internal/tools/workload"
)

const (
	// pathPrefix names the version of the messages.
	pathPrefix      = "/v5"
	healthPath      = pathPrefix + "/health"
	maxMessageBytes = 1 << 30
)

// The client sends the first three steps of a pass, and the checkers send each other the others.
const (
	openStep    = "open"
	runStep     = "run"
	collectStep = "collect"
	claimStep   = "claim"
	talliesStep = "tallies"
	blockStep   = "block"
	keysStep    = "keys"
)

func formatStepPath(passID, step string) string { return pathPrefix + "/passes/" + passID + "/" + step }

type openMessage struct {
	Spec workload.Spec
	Pass Pass
}

// runMessage lists the checkers of a pass. Its receiver is URLs[CheckerIndex], and URLs[0] assigns the units.
type runMessage struct {
	URLs         []string
	CheckerIndex int
}

type blockMessage struct {
	BlockIndex int
	Block      denseBlock
}

type tallyMessage struct {
	RequestIndex int
	Tally        Tally
}

func encodeCompressed(output io.Writer, message any) error {
	compressor, err := zstd.NewWriter(output, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1))
	if err != nil {
		return err
	}
	return cmp.Or(gob.NewEncoder(compressor).Encode(message), compressor.Close())
}

func decodeCompressed(input io.Reader, message any) error {
	decompressor, err := zstd.NewReader(input, zstd.WithDecoderConcurrency(1))
	if err != nil {
		return err
	}
	defer decompressor.Close()
	if err := gob.NewDecoder(decompressor).Decode(message); err != nil {
		return err
	}
	// Reading to the end verifies the checksum, and lets a server notice that its client has disconnected.
	_, err = io.Copy(io.Discard, decompressor)
	return err
}

func marshalCompressed(message any) ([]byte, error) {
	var encoded bytes.Buffer
	err := encodeCompressed(&encoded, message)
	return encoded.Bytes(), err
}

func newHTTPClient() *http.Client {
	return &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: maxSendCount, IdleConnTimeout: time.Minute}}
}

// postMessage passes the response body to readReply, unless that is nil. The transport never repeats a POST that it has sent.
func postMessage(ctx context.Context, client *http.Client, url string, body []byte, readReply func(io.Reader) error) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(body))
	if err != nil {
		return err
	}
	response, err := client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		message, _ := io.ReadAll(io.LimitReader(response.Body, 1024))
		return fmt.Errorf("POST %s: %s: %s", url, response.Status, bytes.TrimSpace(message))
	}
	if readReply == nil {
		return nil
	}
	return readReply(response.Body)
}
