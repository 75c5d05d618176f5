package driver

import (
	"context"
	"sync"

	"github.com/shardstat/shardstat/internal/query/collective"
)

// exchangeWaits holds the pending calls of WaitForExchange. A coordinator counts the bytes of every answer before it stores
// a receipt. The answer to a call that it has to cancel takes a round trip, so the driver ends the call along with the query.
type exchangeWaits struct {
	// cancels maps a collective.Account to the *context.CancelFunc of its latest call.
	cancels sync.Map
}

func (s *Service) serveWaitForExchange(ctx context.Context, account *collective.Account) (*struct{}, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	s.exchangeWaits.cancels.Store(*account, &cancel)
	defer s.exchangeWaits.cancels.CompareAndDelete(*account, &cancel)
	return &struct{}{}, s.exchange.waitUntilHeld(ctx)
}

// cancelWait ends the pending call of account, if there is one.
func (w *exchangeWaits) cancelWait(account collective.Account) {
	if cancel, isPending := w.cancels.Load(account); isPending {
		(*cancel.(*context.CancelFunc))()
	}
}
