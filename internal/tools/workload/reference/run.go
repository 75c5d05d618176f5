package reference

import (
	"bytes"
	"context"
	"encoding/gob"
	"encoding/json"
	"errors"
	"io"
	"net/http"

	"golang.org/x/sync/errgroup"
)

// maxSendCount bounds the messages that a checker has in flight to the others.
const maxSendCount = 32

// passRun is one checker's run step.
type passRun struct {
	runMessage
	*openPass
	client *http.Client
	sends  *errgroup.Group
}

// handleRun replies with its coverage, once all owners have acknowledged this checker's tallies or keys.
func (c *checker) handleRun(writer http.ResponseWriter, request *http.Request) error {
	open, err := c.getPass(request)
	if err != nil {
		return err
	}
	sends, ctx := errgroup.WithContext(request.Context())
	sends.SetLimit(maxSendCount)
	run := &passRun{openPass: open, client: c.client, sends: sends}
	if err := decodeCompressed(request.Body, &run.runMessage); err != nil {
		return err
	}
	p := newPlan(open.dataset, open.pass, c.getLimits(open.dataset.Spec), len(run.URLs))
	processed, err := p.processUnits(ctx, len(run.URLs), run.claimUnit, open.table.dense, func(owner int, entries []keyEntry) {
		body := encodeEntries(entries)
		run.startSend(ctx, owner, keysStep, func() ([]byte, error) { return body, nil })
	})
	if err == nil {
		run.sendTotals(ctx, p)
	}
	if err := errors.Join(sends.Wait(), err); err != nil {
		return err
	}
	return encodeCompressed(writer, processed)
}

func (r *passRun) claimUnit(ctx context.Context) (unitIndex int, err error) {
	err = postMessage(ctx, r.client, r.URLs[0]+formatStepPath(r.id, claimStep), nil, func(body io.Reader) error {
		return json.NewDecoder(body).Decode(&unitIndex)
	})
	return unitIndex, err
}

// startSend blocks while maxSendCount messages are in flight.
func (r *passRun) startSend(ctx context.Context, owner int, step string, encode func() ([]byte, error)) {
	r.sends.Go(func() error {
		body, err := encode()
		if err != nil {
			return err
		}
		return postMessage(ctx, r.client, r.URLs[owner]+formatStepPath(r.id, step), body, nil)
	})
}

// sendTotals sends the tallies or the dense blocks to their owners. Each checker starts at another owner.
func (r *passRun) sendTotals(ctx context.Context, p *plan) {
	ownerCount, dense := len(r.URLs), r.table.dense
	for offset := range ownerCount {
		owner := (r.CheckerIndex + offset) % ownerCount
		if !r.pass.ListsKeys {
			r.startSend(ctx, owner, talliesStep, func() ([]byte, error) { return p.encodeTallies(owner, ownerCount) })
		}
		for index := owner; index < len(dense.blocks) && owner != r.CheckerIndex; index += ownerCount {
			if block := dense.takeBlock(index); block.LowBytes != nil {
				r.startSend(ctx, owner, blockStep, func() ([]byte, error) { return marshalCompressed(blockMessage{index, block}) })
			}
		}
	}
}

// encodeTallies releases the tallies that it encodes.
func (p *plan) encodeTallies(owner, ownerCount int) ([]byte, error) {
	var encoded bytes.Buffer
	encoder := gob.NewEncoder(&encoded)
	for index := owner; index < len(p.accumulators); index += ownerCount {
		if err := encoder.Encode(tallyMessage{index, *p.accumulators[index].tally}); err != nil {
			return nil, err
		}
		p.accumulators[index].tally = nil
	}
	return encoded.Bytes(), nil
}
