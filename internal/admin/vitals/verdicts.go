package vitals

import (
	"bytes"
	"context"
	"io"
	"net/http"

	"github.com/tombola-live/tombola/internal/protocol/work"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

const verdictPath = "/verdict/1"

// WithVerdicts adds to next the taking of referees' verdicts from gateways that cannot reach the ledger.
func WithVerdicts(next http.Handler, take func(*work.Verdict)) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("/", next)
	mux.HandleFunc("POST "+verdictPath, func(w http.ResponseWriter, r *http.Request) {
		answer(proof.RoleGateway, "only a gateway may pass a verdict on", func() bool {
			body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, int64(work.Limits.Head)))
			verdict := new(work.Verdict)
			if err != nil || canon.Unmarshal(body, verdict) != nil {
				return false
			}
			take(verdict)
			return true
		})(w, r)
	})
	return mux
}

// PassVerdict reports whether the gateway with this link address has taken it. The client must call as a gateway.
func (c *Client) PassVerdict(ctx context.Context, address string, verdict *work.Verdict) bool {
	taken, err := call[bool](ctx, c, http.MethodPost, address, verdictPath, bytes.NewReader(canon.Marshal(verdict)))
	return err == nil && *taken
}
