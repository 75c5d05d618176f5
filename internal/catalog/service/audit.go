package service

import (
	"context"
	"log/slog"
)

type tokenNameKey struct{}

// WithTokenName returns a context whose destructive calls are logged with tokenName.
func WithTokenName(ctx context.Context, tokenName string) context.Context {
	return context.WithValue(ctx, tokenNameKey{}, tokenName)
}

// LogAction logs a call that removes, copies or restores data. A failure is logged too, because a call that times out may still take effect.
func (s *Service) LogAction(ctx context.Context, err error, action string, attributes ...any) {
	WriteAuditLine(ctx, s.logger, err, action, attributes...)
}

// WriteAuditLine is Service.LogAction for a node of either role.
func WriteAuditLine(ctx context.Context, logger *slog.Logger, err error, action string, attributes ...any) {
	tokenName, hasToken := ctx.Value(tokenNameKey{}).(string)
	if !hasToken {
		tokenName = "(system)"
	}
	attributes = append([]any{"action", action, "token", tokenName}, attributes...)
	if err != nil {
		attributes = append(attributes, "error", err)
	}
	if attempt := getAttempt(ctx); attempt.hasClientID() {
		attributes = append(attributes, "request", attempt.GetID()) // Lines with the same ID describe one change.
	}
	logger.Info("audit", attributes...)
}
