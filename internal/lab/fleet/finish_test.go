package fleet

import (
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/protocol/work"
)

func TestAFarWorkersLastMessageComesBeforeTheEndOfItsLink(t *testing.T) {
	p := newTappedPair(t)
	p.agent.RoundTrip = 50 * time.Millisecond
	far := p.agent.tapLink("gateway", p.Conn)
	require.NoError(t, far.Send(work.KindHeartbeat, new(work.Load)))
	far.Finish()
	frame, err := p.gatewayEnd.Next()
	require.NoError(t, err)
	require.Equal(t, work.KindHeartbeat, frame.Kind)
	_, err = p.gatewayEnd.Next()
	require.ErrorIs(t, err, io.EOF)
}
