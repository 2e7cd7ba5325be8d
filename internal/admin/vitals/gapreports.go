package vitals

import (
	"bytes"
	"context"
	"encoding/json"
	"net/http"

	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/proof"
)

const (
	gapReportsPath = "/notes/1"
	// MaxGapReports bounds one request, and maxGapReportBytes each gap report in it.
	MaxGapReports, maxGapReportBytes = 2048, 2 << 10
)

// A GapReport tells of a segment that has reached a gateway which cannot reach its playlist group.
type GapReport struct {
	// Header is in its canonical encoding.
	Header []byte               `json:"header"`
	Upload *playlist.UploadPart `json:"upload,omitempty"`
	// AgeMs is the time since the segment's end. It is negative until then.
	AgeMs int64 `json:"age_ms"`
}

// WithGapReports adds to next the taking of other gateways' gap reports.
func WithGapReports(next http.Handler, take func([]GapReport)) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("/", next)
	mux.HandleFunc("POST "+gapReportsPath, func(w http.ResponseWriter, r *http.Request) {
		answer(proof.RoleGateway, "only a gateway may report positions", func() bool {
			var reports []GapReport
			err := json.NewDecoder(http.MaxBytesReader(w, r.Body, MaxGapReports*maxGapReportBytes)).Decode(&reports)
			if err != nil || len(reports) > MaxGapReports {
				return false
			}
			take(reports)
			return true
		})(w, r)
	})
	return mux
}

// PassGapReports reports whether the gateway with this link address has taken gap reports. The client must call as a gateway.
func (c *Client) PassGapReports(ctx context.Context, address string, reports []GapReport) bool {
	body, _ := json.Marshal(reports) // Nothing in a gap report can fail it.
	passed, err := call[bool](ctx, c, http.MethodPost, address, gapReportsPath, bytes.NewReader(body))
	return err == nil && *passed
}
