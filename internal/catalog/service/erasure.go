package service

import (
	"context"

	"github.com/shardstat/shardstat/internal/catalog/kv"
	"github.com/shardstat/shardstat/internal/catalog/state"
)

// finishErasures is the leader's last search for the receipts of purged tables. It also
// completes a purge whose coordinator failed during its own search, or that a pin held back.
func (s *Service) finishErasures(ctx context.Context) error { return s.eraseReceiptRows(ctx, true) }

// eraseReceiptRows removes the rows from the receipts that the unfinished erasures cover. It is idempotent.
func (s *Service) eraseReceiptRows(ctx context.Context, isFinalSearch bool) error {
	erasures, err := readLocal(s, func(store kv.Reader) ([]*state.Erasure, error) {
		return s.machine.ListErasures(store, isFinalSearch), nil
	})
	if len(erasures) == 0 {
		return err
	}
	for next := new(state.ReceiptID); next != nil; {
		found, err := readLocal(s, func(store kv.Reader) (found []state.ReceiptID, _ error) {
			found, next = s.machine.SearchReceipts(store, erasures, *next, s.config.GetTableName)
			return found, ctx.Err()
		})
		if err == nil && len(found) > 0 {
			// The request ID of ctx belongs to the purge. This command needs none, because it is idempotent.
			_, err = retryWhileUnavailable(ctx, func() (any, error) { return nil, s.executeOnce(ctx, &state.RemoveReceiptRows{Receipts: found}) })
		}
		if err != nil {
			return err
		}
	}
	for _, erasure := range erasures {
		if isFinalSearch && err == nil {
			err = s.executeOnce(ctx, &state.RemoveReceiptRows{Finished: []*state.Erasure{erasure}})
		}
	}
	return err
}
