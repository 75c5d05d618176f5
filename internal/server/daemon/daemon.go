// Package daemon runs a coordinator or a worker as a process: on real sockets
// and disks, with TLS, tokens and metrics, until its context ends.
package daemon

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"os"
	"os/signal"
	"runtime"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/base/panics"
	"github.com/shardstat/shardstat/internal/rpc"
	"github.com/shardstat/shardstat/internal/rpc/link"
	"github.com/shardstat/shardstat/internal/rpc/tcp"
	"github.com/shardstat/shardstat/internal/server/auth"
	"github.com/shardstat/shardstat/internal/server/httpapi"
	"github.com/shardstat/shardstat/internal/server/metrics"
	"github.com/shardstat/shardstat/internal/server/pki"
)

const (
	// shutdownTimeout is how long requests in progress may continue after SIGTERM.
	shutdownTimeout   = 15 * time.Second
	headerTimeout     = 10 * time.Second
	idleClientTimeout = 5 * time.Minute
	maxHeaderBytes    = 64 << 10
)

var errStarting = errcode.New(errcode.CatalogUnavailable, "the node is reading its directory, or waiting for the coordinators in --join")

// process is what both roles have around their core.
type process struct {
	options   *Options
	logger    *slog.Logger
	identity  *pki.Identity
	link      *link.Link
	mux       rpc.Mux
	transport *tcp.Transport
	metrics   *metrics.Registry
	memory    *memory.Budget

	rpcListener, httpListener net.Listener
	httpConfig                httpapi.Config
	httpServer                *http.Server
	// httpHandler is replaced once the role has started.
	httpHandler atomic.Pointer[http.Handler]
}

// startProcess opens the node's ports. It answers health checks at once, and other requests with errStarting.
func startProcess(ctx context.Context, options *Options) (p *process, err error) {
	if options.ThreadCount > 0 {
		runtime.GOMAXPROCS(options.ThreadCount)
	}
	p = &process{
		options: options,
		link:    link.New(options.Bandwidth),
		logger:  slog.New(slog.NewTextHandler(os.Stderr, nil)).With("node", options.Name),
	}
	slog.SetDefault(p.logger) // Package panics logs there.
	if p.memory, err = p.newBudget(options.Memory); err != nil {
		return nil, err
	}
	if p.identity, err = pki.Load(options.TLSDirectory); err != nil {
		return nil, err
	}
	tokens, err := p.loadTokens(ctx)
	if err != nil {
		return nil, err
	}
	if p.rpcListener, err = p.listen("--listen", options.ListenAddress); err != nil {
		return nil, err
	}
	if p.httpListener, err = p.listen("--http", options.HTTPAddress); err != nil {
		p.rpcListener.Close()
		return nil, err
	}
	p.transport = tcp.New(tcp.Config{
		Cluster:      options.Cluster,
		Name:         options.Name,
		ClientAccess: options.getClientAccess(),
		Mux:          &p.mux,
		Link:         p.link,
		Memory:       p.memory,
		TLS:          p.identity.NewPeerConfig(),
		Logger:       p.logger,
	})
	p.transport.Serve(p.rpcListener)
	p.metrics = metrics.NewRegistry(p.link, p.transport)
	p.httpConfig = httpapi.Config{
		IsBandwidthLimited: options.Bandwidth > 0,
		Tokens:             tokens, RequireLocalHost: tokens == nil && p.httpListener.Addr().(*net.TCPAddr).IP.IsLoopback(),
		Metrics: p.metrics.NewHandler(), OnResponse: p.metrics.CountResponse, EnableProfiling: options.EnableProfiling, Logger: p.logger,
		Memory: p.memory,
	}
	p.metrics.AddMemory(p.memory)
	if p.identity != nil {
		p.httpConfig.CertificateExpiry = new(p.identity.GetExpiry().UTC())
		p.metrics.AddCertificateExpiry(p.identity.GetExpiry())
		panics.Go(panics.Ignore, func() { p.monitorCertificate(ctx) })
	}
	p.serveHTTP()
	return p, nil
}

// newBudget returns the process's budget of size, or of the machine's size if that is less or size is zero.
func (p *process) newBudget(size memory.Size) (*memory.Budget, error) {
	switch machineSize, err := memory.GetMachineSize(); {
	case size == 0 && err != nil:
		return nil, err
	case size == 0:
		size = machineSize
	case err == nil && size > machineSize:
		p.logger.Warn("--memory exceeds the limit of the cgroup or the machine, which applies instead", "memory", size, "limit", machineSize)
		size = machineSize
	}
	budget := memory.NewBudget(size)
	budget.LimitRuntime()
	return budget, nil
}

func (p *process) listen(flag, address string) (net.Listener, error) {
	resolved, err := p.options.resolveListenAddress(flag, address)
	if err != nil {
		return nil, err
	}
	return net.Listen("tcp", resolved.String())
}

func (o *Options) getClientAccess() tcp.ClientAccess {
	switch {
	case o.TokensFile != "":
		return tcp.TokensRequired
	case o.Insecure:
		return tcp.AnyAccess
	}
	return tcp.OpenToAll
}

// loadTokens reads the tokens file, and reads it again at every SIGHUP until ctx ends.
func (p *process) loadTokens(ctx context.Context) (*auth.Tokens, error) {
	if p.options.TokensFile == "" {
		return nil, nil
	}
	tokens, err := auth.LoadTokens(p.options.TokensFile)
	if err != nil {
		return nil, err
	}
	hangups := make(chan os.Signal, 1)
	signal.Notify(hangups, syscall.SIGHUP)
	panics.Go(panics.Exit, func() {
		for {
			select {
			case <-ctx.Done():
				return
			case <-hangups:
				p.logger.Info("reloaded the tokens file", "error", tokens.Reload())
			}
		}
	})
	return tokens, nil
}

func (p *process) serveHTTP() {
	p.setHandler(httpapi.NewStartingHandler(p.httpConfig, errStarting))
	p.httpServer = &http.Server{
		Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			(*p.httpHandler.Load()).ServeHTTP(writer, request)
		}),
		ConnContext:       link.WithClientConnection,
		ReadHeaderTimeout: headerTimeout, IdleTimeout: idleClientTimeout, MaxHeaderBytes: maxHeaderBytes,
		ErrorLog: slog.NewLogLogger(p.logger.Handler(), slog.LevelInfo),
	}
	listener := p.link.WrapListener(p.httpListener)
	if p.identity != nil {
		listener = tls.NewListener(listener, p.identity.NewServerConfig())
	}
	panics.Go(panics.Exit, func() {
		if err := p.httpServer.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
			p.logger.Error("the HTTP port has failed", "error", err)
		}
	})
}

func (p *process) setHandler(handler http.Handler) { p.httpHandler.Store(&handler) }

// finishRequests refuses new HTTP connections, and waits for the requests in progress until ctx ends.
func (p *process) finishRequests(ctx context.Context) {
	p.logger.Info("shutting down")
	if err := p.httpServer.Shutdown(ctx); err != nil {
		p.logger.Warn("requests were still running at the shutdown timeout", "timeout", shutdownTimeout)
	}
}

// close may be called repeatedly.
func (p *process) close() {
	p.httpServer.Close()
	p.transport.Close()
}
