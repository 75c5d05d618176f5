package recorder

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"

	"github.com/shardstat/shardstat/test/history"
)

// createCustomerTokens gives each customer a token for its own records of history.Tables, and waits until every coordinator accepts them.
func (r *Recorder) createCustomerTokens(ctx context.Context) error {
	if r.config.TokensFile == "" {
		return nil
	}
	r.tokenByCustomer = map[int32]string{}
	for customer := int32(1); customer <= history.CustomerCount; customer++ {
		arguments := []string{"token", "create", "--tokens-file", r.config.TokensFile, "--where", history.FormatCustomerCondition(customer)}
		for _, table := range history.Tables {
			arguments = append(arguments, "--table", string(table))
		}
		output, err := r.newCommand(ctx, arguments...).CombinedOutput()
		if err != nil {
			return fmt.Errorf("create the token of customer %d: %w: %s", customer, err, output)
		}
		r.tokenByCustomer[customer] = strings.TrimSpace(string(output))
	}
	r.config.ReloadTokens()
	for _, url := range r.config.Coordinators {
		r.WaitUntil(ctx, "a coordinator accepts the customers' tokens", func() error {
			return getError(r.call(ctx, http.MethodGet, url, "/v1/tables", newAuthorization(r.tokenByCustomer[history.CustomerCount]), nil, nil))
		})
	}
	return nil
}

func newAuthorization(token string) http.Header {
	return http.Header{"Authorization": {"Bearer " + token}}
}

// chooseTokenAndQuery is chooseQuery, but leaves half of the conditions on the customer to that customer's token.
func (r *Recorder) chooseTokenAndQuery(random *rand.Rand, table history.Table) history.Query {
	query := chooseQuery(random, table)
	query.IsRestricted = r.tokenByCustomer[query.Customer] != "" && random.IntN(2) == 0
	return query
}

func (r *Recorder) getToken(query history.Query) string {
	if query.IsRestricted {
		return r.tokenByCustomer[query.Customer]
	}
	return r.config.AdminToken
}
