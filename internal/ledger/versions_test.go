package ledger_test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/proof"
)

// post names no version, as a gateway of 0855db6f does not.
func TestAGatewayThatNamesNoVersionCannotJoin(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	start := &pb.StartRunRequest{Run: bytesOf(proof.NewSigner().Key()), LinkAddress: "old.invalid:1", Url: "http://old.invalid"}
	status, answer := n.post(n.gateway.Identity, "StartRun", protojson.Format(start))
	require.Equal(t, http.StatusBadRequest, status)
	require.Contains(t, answer, "this build is too old")
	require.Equal(t, bytesOf(n.incarnation.Key()), must(n.admin.Inspect(n.ctx, &pb.InspectRequest{})).Gateways[0].Run)
}
