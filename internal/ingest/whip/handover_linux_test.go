package whip

import (
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestASessionsURLAnswersAtTheProcessThatHasTakenOver(t *testing.T) {
	t.Parallel()
	old, successor := serve(t, 1<<30), serve(t, 1<<30)
	open := func() string {
		response, answer := old.call("POST", Path, "good.key", sdpType, goodOffer)
		require.Equal(t, http.StatusCreated, response.StatusCode, answer)
		return response.Header.Get("Location")
	}
	deleted, lost := open(), open()
	close(old.handedOver)
	require.Eventually(t, func() bool {
		response, _ := successor.call("DELETE", deleted, "", "", "")
		return response.StatusCode == http.StatusOK
	}, time.Minute, time.Millisecond)
	old.awaitNoSessions()
	_, cause := successor.call("GET", lost, "", "", "")
	require.Contains(t, cause, "check that its UDP reaches")

	other := strings.Repeat("A", 26)
	response, _ := successor.call("GET", lost[:len(lost)-len(other)]+other, "", "", "")
	require.Equal(t, http.StatusNotFound, response.StatusCode)
	response, _ = successor.call("GET", sessionsPath+other+"-"+other, "", "", "")
	require.Equal(t, http.StatusServiceUnavailable, response.StatusCode, "a process that is not heard from may only be cut off")
}

func TestAProcessThatHasHandedOverTakesNoOffer(t *testing.T) {
	t.Parallel()
	old := serve(t, 1<<30)
	close(old.handedOver)
	response, _ := old.call("POST", Path, "good.key", sdpType, goodOffer)
	require.Equal(t, http.StatusServiceUnavailable, response.StatusCode)
	require.Eventually(t, func() bool {
		response, _ := old.call("POST", Path, "good.key", sdpType, goodOffer)
		return response.Close
	}, time.Minute, time.Millisecond, "the next offer must come on a new connection")
	old.awaitNoSessions()
}

func TestThePortCanBeBoundAgainBesideAPredecessorsSenders(t *testing.T) {
	t.Parallel()
	old, err := Listen("127.0.0.1:0", nil, false)
	require.NoError(t, err)
	defer old.Close()
	address := old.socket.LocalAddr().String()
	_, err = Listen(address, nil, false)
	require.ErrorContains(t, err, "in use")

	sender, err := net.ListenPacket("udp", "127.0.0.1:0")
	require.NoError(t, err)
	defer sender.Close()
	_, err = old.socket.WriteTo([]byte("answer"), sender.LocalAddr())
	require.NoError(t, err)
	finish, err := old.PrepareHandOver()
	require.NoError(t, err)
	finish(true) // Its successor has died since.

	restarted, err := Listen(address, nil, false)
	require.NoError(t, err)
	restarted.Close()
}

// Two processes that have not handed over are as far apart as two machines.
func TestASessionsURLAnswersAtAnotherMachineBehindItsBalancer(t *testing.T) {
	t.Parallel()
	response, _ := serve(t, 1<<30).call("POST", Path, "good.key", sdpType, goodOffer)
	response, text := serve(t, 1<<30).call("DELETE", response.Header.Get("Location"), "", "", "")
	require.Equal(t, http.StatusOK, response.StatusCode, text)
}
