package othercells_test

import (
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/testutil/tier"
	"github.com/tombola-live/tombola/internal/transport/connlimit"
)

// Only the kernel can date a request that lay unread, so this takes a real socket. No delay can make it pass.
func TestAnUploadThatIsPassedToAnotherCellKeepsItsAge(t *testing.T) {
	const symptom, unread = "the other cell was not told how long the file had waited", 200 * time.Millisecond
	tier.System(t)
	ages := make(chan string, 1000) // A starved gateway is given up, and the file sent again.
	s := newSite(t, false, func(_ string, _ http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		ages <- r.Trailer.Get("Tombola-Age-Ms") // Package upload dates a forwarded file by this.
	})
	paused := httptest.NewUnstartedServer(s.uploads(true))
	defer paused.Close()
	connlimit.BoundRequests(paused.Config)
	paused.Listener = connlimit.New("test", 10).Listener(paused.Listener, nil)
	encoder, err := net.Dial("tcp", paused.Listener.Addr().String())
	require.NoError(t, err)
	defer encoder.Close()
	_, err = io.WriteString(encoder, "PUT /live/far.secret/0.ts HTTP/1.1\r\nHost: x\r\nContent-Length: 5\r\n\r\nvideo")
	require.NoError(t, err)
	time.Sleep(unread)
	paused.Start()
	_, _ = encoder.Read(make([]byte, 1)) // It only waits for the answer.

	var ageMs int64
	for len(ages) > 0 {
		age, _ := strconv.ParseInt(<-ages, 10, 64)
		ageMs = max(ageMs, age)
	}
	require.Greater(t, ageMs, unread.Milliseconds()/2, symptom)
}
