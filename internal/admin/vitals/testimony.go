package vitals

import (
	"bytes"
	"context"
	"encoding/json"
	"net/http"

	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/ledger/witness"
	"github.com/tombola-live/tombola/proof"
)

const testimonyPath, maxQuestionBytes = "/testimony/1", 1 << 10

// A Question comes from a gateway that cannot read the ledger. It says what its copy has.
type Question struct {
	Life    int64  `json:"life"`
	Version uint64 `json:"version"`
	Revoked int    `json:"revoked"`
}

// A Testimony tells it what it has missed.
type Testimony struct {
	witness.Testimony
	// Revoked has the role and name of every revoked holder, unless the asker has as many.
	Revoked [][2]string `json:"revoked,omitempty"`
	// Refuted has the outputs that the witness has lately learnt are wrong.
	Refuted []RefutedOutput `json:"refuted,omitempty"`
}

// A RefutedOutput is one that a referee has found wrong.
type RefutedOutput struct {
	Channel  string            `json:"channel"`
	Position proof.Position    `json:"position"`
	ResultID playview.ResultID `json:"result_id"`
}

// WithTestimony adds to next the answers to those questions. testify returns nil if its copy is of another life of the ledger.
func WithTestimony(next http.Handler, testify func(Question) *Testimony) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("/", next)
	mux.HandleFunc("POST "+testimonyPath, func(w http.ResponseWriter, r *http.Request) {
		answer(proof.RoleGateway, "only a gateway may ask what the ledger has taken down", func() *Testimony {
			var q Question
			if json.NewDecoder(http.MaxBytesReader(w, r.Body, maxQuestionBytes)).Decode(&q) != nil {
				return nil
			}
			return testify(q)
		})(w, r)
	})
	return mux
}

// AskTestimony puts a question to the gateway with this link address. It returns nil if that has no answer. The client must call as a gateway.
func (c *Client) AskTestimony(ctx context.Context, address string, q Question) (*Testimony, error) {
	body, _ := json.Marshal(q) // Nothing in it can fail.
	testimony, err := call[*Testimony](ctx, c, http.MethodPost, address, testimonyPath, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	return *testimony, nil
}
