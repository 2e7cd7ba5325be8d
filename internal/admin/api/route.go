package api

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"net/http"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"
	"github.com/danielgtaylor/huma/v2"
	"golang.org/x/time/rate"

	"github.com/tombola-live/tombola/internal/ledger/client"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/recording"
	"github.com/tombola-live/tombola/internal/recording/library"
)

// This file has what every call shares: its token, its limits, and the status of its errors.

const (
	maxBodyBytes = 16 << 10
	// Each token may make callsPerSecond, after a burst.
	callsPerSecond, burst = 200, 1000
)

// A call is one operation of the API.
type call struct {
	id, pattern, scope, summary string
	// status is that of success, if it is not 200.
	status int
}

// A visit is one request with a good token.
type visit struct {
	token  Token
	secret string
	// badField is what checkFields says of the body.
	badField error
	// body is set once it has been read and found valid. A secret in it must be a type that JSON does not show, such as manage.Secret.
	body any
}

type visitKey struct{}

type body[T any] struct{ Body T }

func (b *body[T]) content() any { return b.Body }

// route serves a call whose answer has a body.
func route[In, Out any](s *Server, c call, do func(context.Context, Token, *In) (Out, error)) {
	register(s, c, func(ctx context.Context, token Token, in *In) (*body[Out], error) {
		out, err := do(ctx, token, in)
		return &body[Out]{out}, err
	})
}

// routeDeletion serves a call that answers 204.
func routeDeletion[In any](s *Server, c call, do func(context.Context, Token, *In) error) {
	register(s, c, func(ctx context.Context, token Token, in *In) (*struct{}, error) { return nil, do(ctx, token, in) })
}

func register[In, Out any](s *Server, c call, do func(context.Context, Token, *In) (*Out, error)) {
	method, path, _ := strings.Cut(c.pattern, " ")
	operation := huma.Operation{
		OperationID: c.id, Method: method, Path: path, Summary: c.summary, DefaultStatus: c.status, MaxBodyBytes: maxBodyBytes,
		Security: []map[string][]string{{"token": {c.scope}}}, Middlewares: huma.Middlewares{s.require(c)},
	}
	if file, ok := any(new(In)).(interface{ maxFileBytes() int64 }); ok {
		operation.MaxBodyBytes, operation.Middlewares = file.maxFileBytes(), append(operation.Middlewares, s.awaitFileTurn)
	}
	huma.Register(s.api, operation, func(ctx context.Context, in *In) (*Out, error) {
		ctx, cancel := context.WithTimeout(ctx, callTimeout)
		defer cancel()
		v := ctx.Value(visitKey{}).(*visit)
		if v.badField != nil {
			return nil, v.badField
		}
		if sent, ok := any(in).(interface{ content() any }); ok {
			v.body = sent.content()
		}
		if err := s.admit(ctx, c); err != nil {
			return nil, explain(err)
		}
		done, err := s.awaitTurn(ctx, c, v.token)
		if err != nil {
			return nil, err
		}
		defer done()
		if err := s.checkAccount(ctx, v.token); err != nil {
			return nil, explain(err)
		}
		// The caller may have held its body back, or waited for the ledger.
		if token, err := s.config.Tokens.find(v.secret); errors.Is(err, fs.ErrNotExist) || s.hasExpired(ctx, token) {
			return nil, huma.ErrorWithHeaders(huma.Error401Unauthorized("the token was revoked, or expired, while the call waited"), http.Header{"Www-Authenticate": {"Bearer"}})
		}
		if v.token.Account != "" {
			ctx = client.ForTenant(ctx)
		}
		out, err := do(ctx, v.token, in)
		if err != nil {
			return nil, explain(err)
		}
		if answer, ok := any(out).(interface{ content() any }); ok {
			return out, checkAnswer(c, answer.content())
		}
		return out, nil
	})
}

// checkAnswer refuses one that JSON cannot hold, before its status is sent.
func checkAnswer(c call, answer any) error {
	if err := json.NewEncoder(io.Discard).Encode(answer); err != nil {
		slog.Error("an API call's answer cannot be written", "call", c.id, "error", err)
		return huma.Error500InternalServerError("the call was made, but its answer cannot be written as JSON; see the API's log")
	}
	return nil
}

// writeAnswer never fails, because the library would panic, and that ends the process.
func writeAnswer(w io.Writer, answer any) error {
	if err := huma.DefaultJSONFormat.Marshal(w, answer); err != nil {
		slog.Debug("an API call's answer was not written", "error", err)
	}
	return nil
}

// require checks the token before any of the body is read, and logs each change that is tried.
func (s *Server) require(c call) func(huma.Context, func(huma.Context)) {
	return func(ctx huma.Context, next func(huma.Context)) {
		defer func(began time.Time) { s.metrics.count(c.id, ctx.Status(), time.Since(began)) }(time.Now())
		refuse := func(status int, text string) { _ = huma.WriteErr(s.api, ctx, status, text) }
		scheme, secret, _ := strings.Cut(ctx.Header("Authorization"), " ")
		token, err := s.config.Tokens.find(secret)
		switch {
		case errors.Is(err, fs.ErrNotExist), !strings.EqualFold(scheme, "Bearer"):
			ctx.SetHeader("WWW-Authenticate", "Bearer")
			refuse(http.StatusUnauthorized, "send `Authorization: Bearer TOKEN`, with a token that is not revoked")
		case err != nil:
			refuse(http.StatusInternalServerError, explain(err).Error())
		case s.hasExpired(ctx.Context(), token):
			ctx.SetHeader("WWW-Authenticate", "Bearer")
			refuse(http.StatusUnauthorized, fmt.Sprintf("token %q expired at %s; make another", token.Name, token.Expires.Format(time.RFC3339)))
		case !s.allow(token.Name):
			ctx.SetHeader("Retry-After", "1")
			refuse(http.StatusTooManyRequests, fmt.Sprintf("a token may make %d calls a second; slow down", callsPerSecond))
		case !slices.Contains(token.Scopes, c.scope):
			refuse(http.StatusForbidden, fmt.Sprintf("this call needs the scope %s, which token %q lacks", c.scope, token.Name))
		default:
			v := &visit{token: token, secret: secret, badField: s.checkFields(ctx)}
			if next(huma.WithValue(ctx, visitKey{}, v)); ctx.Method() != http.MethodGet {
				v.log(ctx)
			}
		}
	}
}

func (v *visit) log(ctx huma.Context) {
	fields := []any{"token", v.token.Name, "method", ctx.Method(), "path", ctx.URL().Path, "status", ctx.Status()}
	if v.body != nil {
		text, _ := json.Marshal(v.body) // It was decoded from JSON.
		fields = append(fields, "body", string(text))
	}
	slog.Info("API call", fields...)
}

func (s *Server) allow(token string) bool {
	limiter, _ := s.rates.LoadOrStore(token, rate.NewLimiter(callsPerSecond, burst))
	return limiter.(*rate.Limiter).Allow()
}

var ledgerStatuses = map[connect.Code]int{
	connect.CodeInvalidArgument: http.StatusUnprocessableEntity, connect.CodePermissionDenied: http.StatusForbidden,
	connect.CodeNotFound: http.StatusNotFound, connect.CodeAlreadyExists: http.StatusConflict,
	connect.CodeFailedPrecondition: http.StatusConflict, connect.CodeResourceExhausted: http.StatusConflict,
}

// explain gives an error its status. What went wrong on this machine is for its log alone.
func explain(err error) error {
	if errors.As(err, new(huma.StatusError)) {
		return err
	}
	if refusal, ok := errors.AsType[*money.Refusal](err); ok {
		return huma.NewError(ledgerStatuses[refusal.Reason.Code()], refusal.Text)
	}
	if errors.As(err, new(library.InvalidError)) {
		return huma.Error422UnprocessableEntity(err.Error())
	}
	if errors.Is(err, recording.ErrKept) || errors.Is(err, recording.ErrInaccessible) || errors.Is(err, recording.ErrDamaged) {
		return huma.Error409Conflict(err.Error())
	}
	if errors.Is(err, library.ErrUnavailable) {
		slog.Warn("no answer from the recorders", "error", err)
		return huma.Error503ServiceUnavailable("no recorder answered, or none could reach the store; it is safe to call again")
	}
	refusal, ok := errors.AsType[*connect.Error](err)
	switch {
	case !ok:
		slog.Error("an API call failed", "error", err)
		return huma.Error500InternalServerError("the API could not read or write its folder; see its log")
	case client.Unconfirmed(err):
		return huma.Error503ServiceUnavailable(refusal.Message())
	case ledgerStatuses[refusal.Code()] == 0:
		slog.Warn("no answer from the ledger", "error", err)
		return huma.Error503ServiceUnavailable("the ledger did not answer, so a change may or may not have been made; it is safe to call again")
	}
	return huma.NewError(ledgerStatuses[refusal.Code()], refusal.Message())
}

// reach returns the account that a call is about: the one that it names, or else the token's.
func (t Token) reach(account string) (string, error) {
	switch {
	case t.Account == "":
		return account, nil
	case account != "" && account != t.Account:
		return "", money.Refuse(money.Denied, "token %q reaches only account %q", t.Name, t.Account)
	}
	return t.Account, nil
}

// A name is that of an account, a channel or a token, in a body.
type name string

// Schema implements huma.SchemaProvider.
func (name) Schema(huma.Registry) *huma.Schema {
	return &huma.Schema{Type: huma.TypeString, Pattern: "^[a-z0-9_-]{1,64}$", PatternDescription: "1 to 64 lower-case letters, digits, '-' or '_'"}
}

// Named is the last part of a path.
type Named struct {
	Name string `path:"name" maxLength:"64"`
}

// Paged asks for one page of a list.
type Paged struct {
	After string `query:"after" maxLength:"64" doc:"The next of the page before."`
	Limit uint32 `query:"limit" default:"100" minimum:"1" maximum:"1000"`
}
