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
	notesPath = "/notes/1"
	// MaxNotes bounds one request, and maxNoteBytes each note in it.
	MaxNotes, maxNoteBytes = 2048, 2 << 10
)

// A Note tells of a segment that has reached a gateway which cannot reach its playlist group.
type Note struct {
	// Header is in its canonical encoding.
	Header []byte               `json:"header"`
	Upload *playlist.UploadPart `json:"upload,omitempty"`
	// AgeMs is the time since the segment's end. It is negative until then.
	AgeMs int64 `json:"age_ms"`
}

// WithNotes adds to next the taking of other gateways' notes. pass reports whether the playlist groups have them all.
func WithNotes(next http.Handler, pass func(context.Context, []Note) bool) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("/", next)
	mux.HandleFunc("POST "+notesPath, func(w http.ResponseWriter, r *http.Request) {
		answer(proof.RoleGateway, "only a gateway may report positions", func() bool {
			var notes []Note
			err := json.NewDecoder(http.MaxBytesReader(w, r.Body, MaxNotes*maxNoteBytes)).Decode(&notes)
			return err == nil && len(notes) <= MaxNotes && pass(r.Context(), notes)
		})(w, r)
	})
	return mux
}

// PassNotes reports whether the gateway with this link address has passed notes on. The client must call as a gateway.
func (c *Client) PassNotes(ctx context.Context, address string, notes []Note) bool {
	body, _ := json.Marshal(notes) // Nothing in a note can fail it.
	passed, err := call[bool](ctx, c, http.MethodPost, address, notesPath, bytes.NewReader(body))
	return err == nil && *passed
}
