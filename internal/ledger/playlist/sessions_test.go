package playlist

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/protocol/pbconv"
)

func newHandshake(session, connection uint64) *pb.Command {
	return &pb.Command{Channel: "c", Op: &pb.Command_Handshake{Handshake: &pb.Handshake{Session: session, Connection: connection}}}
}

func newStartOn(nonce string, session, connection uint64) *pb.Command {
	cmd := newStart("c", nonce)
	cmd.GetStart().Session, cmd.GetStart().Sender = session, &pb.Sender{Connection: connection}
	return cmd
}

func TestASessionBelongsToTheFirstConnectionThatShowsIt(t *testing.T) {
	l := newLeader()
	refusal := func(cmd *pb.Command) playview.Refusal { return l.apply(cmd).Results[0].Refusal }
	require.Zero(t, refusal(newHandshake(1, 11)), "a standby may come before any broadcast")
	l.restart(t)
	require.Zero(t, refusal(newStartOn("signed", 2, 0)))
	require.Zero(t, refusal(newHandshake(1, 11)), "asking again is no replay")
	require.Equal(t, playview.ErrReplayed, refusal(newHandshake(1, 12)))
	require.Equal(t, playview.ErrReplayed, refusal(newHandshake(2, 12)))
	require.Equal(t, playview.ErrReplayed, refusal(newStartOn("recording", 1, 12)))
	require.Equal(t, playview.ErrReplayed, refusal(newStartOn("recording at an older process", 1, 0)))
	require.Zero(t, refusal(newStartOn("failover", 1, 11)))
	require.Zero(t, refusal(newStartOn("another failover", 1, 11)))

	for i := range uint64(rememberedSessions) {
		require.Zero(t, refusal(newHandshake(100+i, 5000+i)))
	}
	require.Zero(t, refusal(newHandshake(100, 5000)))
	require.Equal(t, playview.ErrReplayed, refusal(newHandshake(100, 5001)))
	require.Len(t, l.machine.channels["c"].sessions.connections, rememberedSessions)
}

func TestVersion6KnowsNoConnections(t *testing.T) {
	m := NewMachine()
	commands := []*pb.Command{newHandshake(1, 11), newStartOn("first", 1, 12), newStartOn("second", 1, 12)}
	results := m.Apply(&pb.Batch{Version: version6, Begins: true, Commands: commands}).Results
	require.Equal(t, []playview.Refusal{playview.ErrInvalid, 0, playview.ErrReplayed}, pbconv.Slice(results, func(r Result) playview.Refusal { return r.Refusal }))
	require.Empty(t, m.channels["c"].sessions.connections)
}
