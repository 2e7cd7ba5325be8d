package money_test

import (
	"bytes"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/proto"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	"github.com/tombola-live/tombola/internal/ledger/money"
)

// Commit 19020d4 applied these commands of versions 1 and 2, and then wrote this snapshot. They have
// convictions with refunds, a convict's wins, a retired convict, and a registered win of 77 for "w0" still to be drawn.
func TestReleasedCommandsGiveTheReleasedState(t *testing.T) {
	commands, err := os.ReadFile("testdata/released-19020d4.commands")
	require.NoError(t, err)
	snapshot, err := os.ReadFile("testdata/released-19020d4.snapshot")
	require.NoError(t, err)

	replayed, restored := money.New(), money.New()
	for log := bytes.NewReader(commands); log.Len() > 0; {
		var cmd moneyv1.Command
		require.NoError(t, protodelim.UnmarshalFrom(log, &cmd))
		entry, err := proto.Marshal(&cmd)
		require.NoError(t, err)
		replayed.Apply(entry)
	}
	require.NoError(t, restored.Restore(snapshot))

	text := func(data []byte) string {
		var s moneyv1.Snapshot
		require.NoError(t, proto.Unmarshal(data, &s))
		s.Version = 0
		return prototext.Format(&s)
	}
	for _, m := range []*money.Machine{replayed, restored} {
		require.Equal(t, text(snapshot), text(m.Snapshot()))
		w := emptyWorld(t, shortRules())
		w.m = m
		w.advance(1)
		require.EqualValues(t, 77, w.worker("w0").Won)
	}
}
