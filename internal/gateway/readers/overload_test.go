package readers

import (
	"context"
	"fmt"
	"io"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// An overload is a gateway with CPU for 50 answers a second, on a simulated clock. It is asked for twice as many, each on a new connection.
type overload struct {
	channels int
	patience time.Duration
	cost     time.Duration
}

const (
	capacity, overloadFor = 50, 20 * time.Second
	// An answer is no use to a viewer who leaves before it arrives.
	answerTravels = 100 * time.Millisecond
)

// run returns the answers a second that came in time in the second half, and how long each upload waited.
func (o overload) run(t *testing.T) (answers float64, uploads []time.Duration) {
	q, kernel := New(), arrivals{conns: make(chan net.Conn, 4096)}
	l, began := q.Listener(kernel, 4096), time.Now()
	var answered atomic.Int64
	var serving sync.WaitGroup
	serving.Go(func() {
		for conn, err := l.Accept(); err == nil; conn, err = l.Accept() {
			var method, path string
			var sent time.Duration
			_, _ = fmt.Fscanln(conn, &method, &path, &sent)
			if _ = conn.Close(); method == "PUT" {
				uploads = append(uploads, time.Since(began)-sent)
				continue
			}
			serving.Go(func() {
				ctx, cancel := context.WithDeadline(t.Context(), began.Add(sent+o.patience))
				defer cancel()
				err := q.wait(ctx, strings.Split(path, "/")[2], connection{number: q.connections.Add(1)}, o.cost)
				if at := time.Since(began); err == nil && at+answerTravels < sent+o.patience && at > overloadFor/2 && at < overloadFor {
					answered.Add(1)
				}
			})
		}
	})
	const step = time.Second / (2 * capacity)
	for i := 0; time.Since(began) < overloadFor; i++ {
		request, stays := fmt.Sprintf("GET /hls/%d/720p.m3u8", i%o.channels), o.patience
		if i%capacity == 0 {
			request, stays = "PUT /live/key/1.ts", 0
		}
		client, server := dialled(t, fmt.Sprintf("%s %d\n", request, time.Since(began)))
		time.AfterFunc(stays, func() { _ = client.Close() })
		kernel.conns <- server
		time.Sleep(step)
		q.round(time.Now(), (connectionCost+o.cost)/2)
	}
	q.round(time.Now(), time.Hour)
	time.Sleep(time.Minute)
	close(kernel.conns)
	serving.Wait()
	return float64(answered.Load()) / (overloadFor / 2).Seconds(), uploads
}

func TestOfferedTwiceItsCapacityAGatewayAnswersNearlyThatAndTakesEachUploadAtOnce(t *testing.T) {
	for _, channels := range []int{1, 8, 1000} {
		for _, patience := range []time.Duration{2 * time.Second, 5 * time.Second} {
			for _, cost := range []time.Duration{requestCost, 6 * requestCost} {
				t.Run(fmt.Sprint(channels, patience, cost), func(t *testing.T) {
					synctest.Test(t, func(t *testing.T) {
						answers, uploads := overload{channels, patience, cost}.run(t)
						require.Greater(t, answers, 0.75*capacity, "answers a second")
						require.Len(t, uploads, 2*int(overloadFor.Seconds()))
						for _, waited := range uploads {
							require.Less(t, waited, 100*time.Millisecond, "an upload's wait")
						}
					})
				})
			}
		}
	}
}

func TestAnUploadThatBeginsAfterItsConnectionWasAcceptedIsKeptThoughItsSenderHangsUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, dial, accept := newAcceptQueue(t, 4)
		const upload = "PUT /live/key/1.ts" + restOfHead
		sender := dial("")
		_, err := io.WriteString(sender, upload)
		require.NoError(t, err)
		require.NoError(t, sender.Close())
		for range 50 {
			dial("")
			time.Sleep(closedAfter)
		}
		require.NoError(t, dial("PRI").Close())
		require.Contains(t, []string{accept(), accept()}, upload)
	})
}
