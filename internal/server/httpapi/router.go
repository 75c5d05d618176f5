// Package httpapi serves the HTTP API of coordinators and workers. Package client defines its JSON types.
package httpapi

import (
	"cmp"
	"errors"
	"log/slog"
	"net/http"
	"net/http/pprof"
	"net/netip"
	"net/url"
	"strings"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/base/panics"
	"github.com/shardstat/shardstat/internal/catalog/service"
	"github.com/shardstat/shardstat/internal/server/auth"
)

// MaxConcurrentRequests limits the API requests in progress on one node.
const MaxConcurrentRequests = 1024

// Config is what the handlers of both roles share.
type Config struct {
	// Tokens is nil if clients need no token.
	Tokens *auth.Tokens
	// RequireLocalHost refuses a Host header that DNS could point at this node. It
	// keeps web pages away from a node that only its loopback address protects.
	RequireLocalHost bool
	// IsBandwidthLimited states that the node throttles its connections, also those on the loopback interface.
	IsBandwidthLimited bool
	// CertificateExpiry is nil if the node does not use TLS.
	CertificateExpiry *time.Time
	// Metrics serves /metrics.
	Metrics http.Handler
	// EnableProfiling serves /debug/pprof/.
	EnableProfiling bool
	// OnResponse is called after each API request, with its route pattern and status code.
	OnResponse func(pattern string, statusCode int)
	Logger     *slog.Logger
	// Memory is the node's budget. Nil is unlimited.
	Memory *memory.Budget
}

// request is an authenticated API request.
type request struct {
	*http.Request
	writer http.ResponseWriter
	role   auth.Role
	user   auth.User
	// bodyMemory covers a JSON body, and resultMemory the rows of a query, until the response is sent.
	bodyMemory, resultMemory *memory.Reservation
}

// endpoint returns the response's JSON body, or a redirect.
type endpoint func(*request) (any, error)

// callAndRecover answers a panic with an error. net/http would close the connection instead, after which clients try the next node.
func (serve endpoint) callAndRecover(incoming *request) (body any, err error) {
	defer func() {
		cause := recover()
		if abort, isError := cause.(error); isError && errors.Is(abort, http.ErrAbortHandler) {
			panic(cause)
		} else if cause != nil {
			err = panics.ReportCause(cause)
		}
	}()
	return serveAttempt(incoming, serve)
}

// router applies the checks that every request passes.
type router struct {
	config Config
	mux    *http.ServeMux
	// patterns has every route, so that a test can try each with each kind of token.
	patterns []string
	// slots counts the API requests in progress.
	slots *semaphore.Weighted
}

// newRouter returns a router with the routes of every node. checkReady says why the node is not ready.
func newRouter(config Config, checkReady func() error) *router {
	r := &router{config: config, mux: http.NewServeMux(), slots: semaphore.NewWeighted(MaxConcurrentRequests)}
	r.HandleFunc("GET /healthz", func(writer http.ResponseWriter, _ *http.Request) { r.respond(writer, okBody, nil) })
	r.HandleFunc("GET /readyz", func(writer http.ResponseWriter, _ *http.Request) { r.respond(writer, okBody, checkReady()) })
	r.addHandler("GET /metrics", auth.Read, config.Metrics)
	if config.EnableProfiling {
		r.addHandler("GET /debug/pprof/", auth.Admin, http.HandlerFunc(pprof.Index))
		r.addHandler("GET /debug/pprof/profile", auth.Admin, http.HandlerFunc(pprof.Profile))
		r.addHandler("GET /debug/pprof/trace", auth.Admin, http.HandlerFunc(pprof.Trace))
	}
	return r
}

// HandleFunc adds a route without checking a token.
func (r *router) HandleFunc(pattern string, serve func(http.ResponseWriter, *http.Request)) {
	r.patterns = append(r.patterns, pattern)
	r.mux.HandleFunc(pattern, serve)
}

// addFallback answers the requests that match no route.
func (r *router) addFallback(describe func(*http.Request) error) {
	r.mux.HandleFunc("/", func(writer http.ResponseWriter, incoming *http.Request) {
		r.respond(writer, nil, describe(incoming))
	})
}

func describeMissingRoute(nodeRole string) func(*http.Request) error {
	return func(incoming *http.Request) error {
		return errcode.New(errcode.NotFound, "this node is a %s, which has no route for %s %s",
			nodeRole, incoming.Method, incoming.URL.Path)
	}
}

func (r *router) addHandler(pattern string, required auth.Role, handler http.Handler) {
	r.HandleFunc(pattern, func(writer http.ResponseWriter, incoming *http.Request) {
		if _, _, err := r.authorize(incoming, required); err != nil {
			r.respond(writer, nil, err)
			return
		}
		handler.ServeHTTP(writer, incoming)
	})
}

func (r *router) addEndpoint(pattern string, required auth.Role, serve endpoint) {
	serve = serve.refuseUnreadInputs(pattern)
	r.HandleFunc(pattern, func(writer http.ResponseWriter, incoming *http.Request) {
		var body any
		role, user, err := r.authorize(incoming, required)
		switch {
		case err != nil:
		case r.slots.TryAcquire(1):
			defer r.slots.Release(1)
			authorized := r.newRequest(writer, incoming, role, user)
			defer authorized.bodyMemory.Release()
			defer authorized.resultMemory.Release()
			body, err = serve.callAndRecover(authorized)
			err = user.Restriction.RedactNodeError(err)
		default:
			err = errcode.New(errcode.Overloaded, "the node is serving %d requests, which is its limit", MaxConcurrentRequests)
		}
		r.config.OnResponse(pattern, r.respond(writer, body, err))
	})
}

func (r *router) newRequest(writer http.ResponseWriter, incoming *http.Request, role auth.Role, user auth.User) *request {
	return &request{
		Request: incoming.WithContext(service.WithTokenName(incoming.Context(), user.Name)), writer: writer, role: role, user: user,
		bodyMemory:   r.config.Memory.NewReservation(memory.Query, "the request body"),
		resultMemory: r.config.Memory.NewReservation(memory.Query, "the query's result on the coordinator"),
	}
}

func getToken(incoming *http.Request) string {
	scheme, token, _ := strings.Cut(incoming.Header.Get("Authorization"), " ")
	if !strings.EqualFold(scheme, "Bearer") {
		return ""
	}
	return strings.TrimSpace(token)
}

func (r *router) authorize(incoming *http.Request, required auth.Role) (auth.Role, auth.User, error) {
	role, user, err := r.config.Tokens.Authenticate(getToken(incoming))
	switch err = cmp.Or(err, role.Require(required)); {
	case err != nil || !user.Restriction.IsRestricted():
	case !isOpenToRestrictedTokens[incoming.Pattern]:
		err = errcode.New(errcode.Forbidden, "a token that is restricted to some tables cannot use %s", incoming.Pattern)
	case incoming.PathValue("table") != "":
		_, err = user.Restriction.FindGrant(incoming.PathValue("table"))
	}
	return role, user, err
}

func (r *router) ServeHTTP(writer http.ResponseWriter, incoming *http.Request) {
	writer.Header().Set("X-Content-Type-Options", "nosniff")
	if incoming.ContentLength != 0 {
		extendBodyDeadline(http.NewResponseController(writer)) // net/http reads the body of a refused request too.
	}
	if err := r.checkOrigin(incoming); err != nil {
		r.respond(writer, nil, err)
		return
	}
	r.mux.ServeHTTP(writer, incoming)
}

// checkOrigin refuses what a browser sends for a page of another origin, except a link to the console.
func (r *router) checkOrigin(incoming *http.Request) error {
	if r.config.RequireLocalHost && !isFixedHost(incoming.Host) {
		return errcode.New(errcode.Forbidden, "Host %q is not localhost or an IP address, and the node has no --tokens-file", incoming.Host)
	}
	if origin := incoming.Header.Get("Origin"); origin != "" {
		if parsed, err := url.Parse(origin); err != nil || parsed.Host != incoming.Host {
			return errcode.New(errcode.Forbidden, "Origin %q differs from Host %q", origin, incoming.Host)
		}
	}
	site := incoming.Header.Get("Sec-Fetch-Site")
	if (site == "cross-site" || site == "same-site") && incoming.URL.Path != "/" {
		return errcode.New(errcode.Forbidden, "the request comes from a page of another origin (Sec-Fetch-Site: %s)", site)
	}
	return nil
}

// isFixedHost reports whether no DNS server decides the address of hostPort.
func isFixedHost(hostPort string) bool {
	host := (&url.URL{Host: hostPort}).Hostname()
	_, err := netip.ParseAddr(host)
	return err == nil || strings.EqualFold(host, "localhost")
}
