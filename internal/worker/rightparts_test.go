package worker

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/internal/media/validate"
	"github.com/tombola-live/tombola/internal/worker/engine"
	"github.com/tombola-live/tombola/proof"
)

func TestARefereeNamesItsPartsWithAndWithoutAMetadataTrack(t *testing.T) {
	t.Parallel()
	w := newWorld(t, proof.RoleReferee, engine.Builtin)
	w.ledger.withdrawn, w.ledger.deposited = make(chan *pb.WithdrawOutputRequest, 1), make(chan *pb.Evidence, 1)
	g := w.gateway("gateway-1")
	w.start()
	g.welcome().dispute()
	withdrawal, evidence := receive(t, w.ledger.withdrawn), receive(t, w.ledger.deposited)
	require.NotEmpty(t, withdrawal.RightPartHashes)
	require.Len(t, withdrawal.RightPartHashesWithTrack, len(withdrawal.RightPartHashes))

	for end := mpegts.TablesBytes; end <= len(evidence.RefereeOutput); end += mpegts.PacketBytes {
		if first := validate.PartMedia(evidence.RefereeOutput[:end], 0); proof.Sum(first) == proof.Hash(withdrawal.RightPartHashes[0]) {
			require.Equal(t, proof.Sum(mpegts.WithID3(first, nil, true)), proof.Hash(withdrawal.RightPartHashesWithTrack[0]))
			return
		}
	}
	t.Fatal("no start of the referee's output has the hash of its first part")
}
