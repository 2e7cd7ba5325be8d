package ingest_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/publisher"
	"github.com/tombola-live/tombola/internal/worker/engine/filler"
)

// beside adds a gateway to the group.
func (u *uploads) beside(g gateway) *uploads {
	other := &uploads{pipeline: u.pipeline, group: u.group, t: u.t, server: serve(g)}
	u.t.Cleanup(func() { assert.NoError(u.t, other.server.Drain(context.Background())) })
	return other
}

// as uploads a piece under a sender's id, and returns the status.
func (u *uploads) as(id string, number, content int) int {
	return u.request(http.MethodPut, fmt.Sprintf("/live/%s/@%s/%d.ts", key, id, number), bytes.NewReader(piece(content, 2000))).Code
}

func TestUploadsToAnyGatewayAreOneBroadcastAndGetTheirRenditions(t *testing.T) {
	withUploads(t, func(u *uploads) {
		gateways := []*uploads{u, u.beside(member{u.group, 2}), u.beside(member{u.group, 3})}
		for number := range 7 {
			for _, g := range []*uploads{gateways[number%3], gateways[(number+1)%3]} { // The second is a retry.
				w := g.put(number, piece(number, 2000), "Accept", "multipart/mixed")
				assert.Equal(u.t, "listed", w.Header().Get("Tombola-Outcome"))
				assert.Contains(u.t, w.Body.String(), fmt.Sprintf("[%d]", number))
			}
		}
		gateways[1].end(6)
		assert.Equal(u.t, slices.Repeat([]int{2000}, 7), u.shape())
		assert.Len(u.t, u.ends, 1)
	})
}

// A leaving gateway has the group's second as its heir.
type leaving struct{ member }

func (leaving) Heir(context.Context, string) (name, url string) { return "g2", "http://heir" }

func TestAGatewayThatStopsPassesUploadsOn(t *testing.T) {
	withUploads(t, func(u *uploads) {
		u.server = serve(leaving{member{u.group, 1}})
		heir := u.beside(member{u.group, 2})
		u.send(0, 1)
		require.NoError(u.t, u.server.Drain(u.t.Context()))
		w := u.put(2, piece(2, 2000))
		assert.Equal(u.t, http.StatusOK, w.Code)
		assert.Equal(u.t, "http://heir/live/"+key+"/2.ts", w.Header().Get("Location"))
		w = u.put(3, piece(3, 2000), "X-Forwarded-Proto", "https")
		assert.Equal(u.t, http.StatusOK, w.Code)
		assert.Empty(u.t, w.Header().Get("Location"), "the key would travel in the clear")
		heir.send(4, 4)
		u.end(4)
		assert.Equal(u.t, []int{0, 1, 2, 3, 4}, u.order())
		assert.EqualValues(u.t, 1, u.listed()[4].Source.Broadcast)
		assert.Len(u.t, u.ends, 1)
	})
}

// A vanishing gateway's owner reads all that is forwarded to it, and dies.
type vanishing struct{ member }

func (vanishing) Forward(_ string, r *http.Request) (*http.Response, error) {
	_, _ = io.Copy(io.Discard, r.Body)
	return nil, io.ErrUnexpectedEOF
}

func TestAnUploadOutlivesItsOwnerUnlessItIsTooLargeToKeep(t *testing.T) {
	for size, status := range map[int]int{15 << 20: http.StatusOK, 17 << 20: http.StatusServiceUnavailable} {
		withUploads(t, func(u *uploads) {
			u.send(0, 0)
			other := u.beside(vanishing{member{u.group, 2}})
			large, _ := filler.Source(1, 1, size, 2000)
			assert.Equal(u.t, status, other.put(1, large).Code)
			other.ok(1, large)
			assert.Len(u.t, u.listed(), 2)
		})
	}
}

func TestANewIDTakesTheChannelAtOnceAndAReplacedOneStaysOut(t *testing.T) {
	withUploads(t, func(u *uploads) {
		began := time.Now()
		require.Equal(u.t, http.StatusOK, u.as("a", 0, 0))
		require.Equal(u.t, http.StatusOK, u.as("a", 1, 1))
		require.Equal(u.t, http.StatusOK, u.as("b", 0, 0), "the same bytes under another id are no retry")
		assert.Equal(u.t, began, time.Now())
		for number := 1; number < 80; number++ { // It is still known when its uploads have left the record.
			time.Sleep(2 * time.Second)
			require.Equal(u.t, http.StatusConflict, u.as("a", number+1, number+1))
			require.Equal(u.t, http.StatusOK, u.as("b", number, number))
		}
		u.group.order()
		assert.Equal(u.t, http.StatusConflict, u.as("b", 80, 80))
		assert.Equal(u.t, http.StatusOK, u.as("c", 81, 81), "an order does not hold a new id back")
		assert.Equal(u.t, http.StatusOK, u.as("a", 0, 500), "an id may be used again")
		assert.Equal(u.t, []int{79, 81, 500}, u.order()[81:])
	})
}

func TestAFirstFileThatWasOvertakenIsNotListedBehindTheSecond(t *testing.T) {
	withUploads(t, func(u *uploads) {
		u.ok(1, piece(1, 2000))
		time.Sleep(400 * time.Millisecond)
		assert.Equal(u.t, http.StatusGone, u.put(0, piece(0, 2000)).Code)
		time.Sleep(4 * time.Second)
		u.ok(2, piece(2, 2000))
		assert.Equal(u.t, []int{1, 2}, u.order())
	})
}

func TestVideoWithoutANumberedNameIsRefusedByName(t *testing.T) {
	withUploads(t, func(u *uploads) {
		for _, name := range []string{"", "stream", "@id", "@id/", "live.ts", "index.m3u8", "?file=out"} {
			w := u.request(http.MethodPut, "/live/"+key+"/"+name, bytes.NewReader(piece(0, 2000)))
			assert.Equal(u.t, http.StatusBadRequest, w.Code, name)
			assert.Contains(u.t, w.Body.String(), "NUMBER.ts", name)
		}
		assert.Equal(u.t, http.StatusBadRequest, u.request(http.MethodPost, "/live/"+key+"/", nil).Code)
		assert.Empty(u.t, u.listed())

		for number, name := range []string{"?file=out0.ts", "?cid=1&file=out1.TS", "out2.ts?token=1"} {
			assert.Equal(u.t, http.StatusOK, u.request(http.MethodPut, "/live/"+key+"/"+name, bytes.NewReader(piece(number, 2000))).Code, name)
		}
		assert.Equal(u.t, http.StatusOK, u.request(http.MethodPut, "/live/"+key+"/", strings.NewReader("\ufeff#EXTM3U\r\nout2.ts\r\n#EXT-X-ENDLIST\r\n")).Code)
		assert.Equal(u.t, []int{2000, 2000, 2000}, u.shape())
		assert.Len(u.t, u.ends, 1)
	})
}

// longestDelay returns how long after it was made any of the last segments was cut, of a stream that began then in real time.
func longestDelay(cut []time.Time, began time.Time, each time.Duration, last int) (longest time.Duration) {
	for i := len(cut) - last; i < len(cut); i++ {
		longest = max(longest, cut[i].Sub(began.Add(time.Duration(i+1)*each)))
	}
	return longest
}

// timed has a pipeline note when each segment reaches it whole.
func timed(p *pipeline) *[]time.Time {
	var cut []time.Time
	p.submit = func(submitted) error {
		p.mu.Lock()
		defer p.mu.Unlock()
		cut = append(cut, time.Now())
		return nil
	}
	return &cut
}

func TestAGatewaysOwnPauseDoesNotCountAgainstASendersSpeed(t *testing.T) {
	const from, until, segments = 11 * time.Second, 211 * time.Second, 110
	t.Run("a stream", func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			p, _ := watched()
			var film []byte
			for i := range segments {
				film = append(film, counted(piece(i, 2000), i, 0)...)
			}
			cut, server, stream := timed(p), ingest.NewServer(p), holdUp(film, from, until)
			server.Slept = stream.slept
			require.NoError(t, publisher.ServePipe(t.Context(), server, key, stream))
			assert.Equal(t, segments*60, p.frames())
			assert.Less(t, longestDelay(*cut, stream.began, 2*time.Second, 4), time.Second)
		})
	})
	t.Run("uploads", func(t *testing.T) {
		withUploads(t, func(u *uploads) {
			cut, pause := timed(u.pipeline), holdUp(nil, from, until)
			u.server.Slept = pause.slept
			for number := range segments {
				if time.Sleep(time.Until(pause.began.Add(time.Duration(number+1) * 2 * time.Second))); time.Now().After(pause.from) {
					time.Sleep(time.Until(pause.until))
				}
				u.ok(number, piece(number, 2000))
			}
			assert.Less(u.t, longestDelay(*cut, pause.began, 2*time.Second, 4), time.Second)
		})
	})
}

func TestASenderIsSlowedAgainOnceItHasCaughtUpWithAPause(t *testing.T) {
	withUploads(t, func(u *uploads) {
		pause := holdUp(nil, time.Second, 201*time.Second)
		u.server.Slept = pause.slept
		u.ok(0, piece(0, 2000))
		time.Sleep(time.Until(pause.until))
		u.send(1, 3)
		began := time.Now()
		for number := 4; number < 64; number++ {
			u.ok(number, piece(number, 2000))
		}
		assert.Greater(u.t, time.Since(began), 50*time.Second, "two minutes of video were taken with the one minute of lead")
	})
}

func TestShortStreamedFilesInRealTimeAreNeverSlowed(t *testing.T) {
	withWatchedUploads(t, func(u *uploads, _ func() []time.Duration) {
		const files = 150
		cut, began := timed(u.pipeline), time.Now()
		var requests sync.WaitGroup
		for number := range files {
			requests.Go(func() { assert.Equal(u.t, http.StatusOK, u.putLive(number, piece(number, 1000), nil)) })
			time.Sleep(time.Second)
		}
		requests.Wait()
		assert.Less(u.t, longestDelay(*cut, began, time.Second, files), 100*time.Millisecond)
	})
}
