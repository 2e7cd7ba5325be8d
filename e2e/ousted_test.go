package e2e

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/media/clip"
)

// endedUploader has staff end a channel after its first file, and returns a way to upload more of the clip.
func endedUploader(t *testing.T, first string) (send func(name string, segment uint64) int) {
	n := startNetwork(t, cluster.Spec{Ledgers: 1})
	key := n.createChannel("news").StreamKey
	send = func(name string, segment uint64) int {
		return post(fmt.Sprintf("%s/live/%s/%s", n.Gateways[0].URL(), key, name), "", clip.Segment(segment), time.Minute)
	}
	require.Equal(t, http.StatusOK, send(first, 120))
	n.tombola("channel", "end", "news").ok()
	return send
}

func TestAnEndKeepsAnUploaderOffThoughItsNamesHaveDates(t *testing.T) {
	t.Parallel()
	const symptom = "the ended uploader is on air again"
	send := endedUploader(t, "120000-20.ts")
	for i := range uint64(3) {
		require.Equal(t, http.StatusConflict, send(fmt.Sprintf("%d-%d.ts", 120002+2*i, 21+i), 121+i), symptom)
	}
}

func TestAnEndKeepsAnUploaderOffThroughItsSuccessorsShortPause(t *testing.T) {
	t.Parallel()
	const symptom = "the ended uploader is on air again"
	send := endedUploader(t, "20.ts")
	require.Equal(t, http.StatusConflict, send("21.ts", 121))
	require.Equal(t, http.StatusOK, send("0.ts", 1))
	// The successor sends nothing for 8 s, and the ended one goes on.
	for i, began := uint64(0), time.Now(); i < 4; i++ {
		time.Sleep(time.Until(began.Add(time.Duration(2*i) * time.Second)))
		require.Equal(t, http.StatusConflict, send(fmt.Sprint(22+i, ".ts"), 122+i), symptom)
	}
}

func TestARestartedUploaderThatLosesAFileIsNotTakenForItsPast(t *testing.T) {
	t.Parallel()
	const symptom = "the only uploader is refused"
	n := startNetwork(t, cluster.Spec{Ledgers: 1})
	key := n.createChannel("news").StreamKey
	send := func(number, segment uint64) int {
		return post(fmt.Sprintf("%s/live/%s/%d.ts", n.Gateways[0].URL(), key, number), "", clip.Segment(segment), time.Minute)
	}
	for number := range uint64(3) {
		require.Equal(t, http.StatusOK, send(number, 120+number))
	}
	for number := range uint64(2) {
		require.Equal(t, http.StatusOK, send(number, number))
	}
	time.Sleep(4 * time.Second) // Its file 2 never comes.
	require.Equal(t, http.StatusOK, send(3, 3), symptom)
}
