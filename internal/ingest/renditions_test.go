package ingest_test

import (
	"context"
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/proof"
)

// A holding gateway can fetch the renditions of the positions from first on, unless that fails.
type holding struct {
	member
	first   proof.Position
	failure error
}

func (h holding) FetchOutputs(_ context.Context, _ string, p proof.Position) ([]ingest.Output, error) {
	if p < h.first || h.failure != nil {
		return nil, h.failure
	}
	return []ingest.Output{{Name: "name", Data: fmt.Appendf(nil, "[%d]", p)}}, nil
}

func TestARetryGetsTheRenditionsThatItsGatewayDidNotKeepOrFails(t *testing.T) {
	for _, c := range []struct {
		holding
		status int
		body   string
	}{
		{holding{}, http.StatusOK, "[2][3]"},
		{holding{first: 3}, http.StatusNotAcceptable, "no longer held"},
		{holding{failure: ingest.ErrUnavailable}, http.StatusServiceUnavailable, "unavailable"},
	} {
		for _, ownerDies := range []bool{false, true} {
			withUploads(t, func(u *uploads) {
				c.member = member{u.group, 2}
				owner := u.beside(c.holding)
				owner.ok(0, piece(0, 3000))
				owner.ok(1, piece(1, 3000))
				if ownerDies {
					u.group.servers.Delete("g2")
				}
				c.member = member{u.group, 3}
				w := u.beside(c.holding).put(1, piece(1, 3000), "Accept", "multipart/mixed")
				assert.Equal(u.t, c.status, w.Code)
				assert.Contains(u.t, w.Body.String(), c.body)
			})
		}
	}
}
