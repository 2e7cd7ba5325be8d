package worker

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/worker/engine"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

func TestAVerdictIsKeptAfterItsConvictionUntilItsOutputIsWithdrawn(t *testing.T) {
	t.Parallel()
	w := newWorld(t, proof.RoleReferee, engine.Builtin)
	w.cfg.DrainTimeout, w.ledger.withdrawn = time.Millisecond, make(chan *pb.WithdrawOutputRequest)
	g := w.gateway("gateway-1")
	stop, wait := w.start()
	cheat := g.welcome().dispute()
	receive(t, w.ledger.convicted)
	stop()
	require.NoError(t, wait())

	stop, wait = w.start()
	require.Equal(t, canon.Marshal(&cheat), receive(t, w.ledger.withdrawn).Receipt)
	stop()
	require.NoError(t, wait())
	files, err := os.ReadDir(w.cfg.Dir)
	require.NoError(t, err)
	require.Empty(t, files)
}
