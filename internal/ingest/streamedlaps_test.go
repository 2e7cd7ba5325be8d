package ingest_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/ingest"
)

// This file plays uploaders whose numbers wrap, and who send each file as they make it.

// asMade takes just over 2 s to upload a file, so the next has begun when it ends. It returns the status.
func (u *uploads) asMade(name string, file []byte) int {
	body, sender := io.Pipe()
	var sending sync.WaitGroup
	defer sending.Wait()
	defer body.Close()
	sending.Go(func() {
		for part := range slices.Chunk(file, len(file)/20+1) {
			_, _ = sender.Write(part)
			time.Sleep(101 * time.Millisecond)
		}
		sender.Close()
	})
	return u.request(http.MethodPut, "/live/"+key+"/"+name, body).Code
}

// streamInLaps returns the indexes of the files that are listed, in their order, and each file's status.
func (u *uploads) streamInLaps(id string, sender lossySender, files int, lost ...int) (listed, statuses []int) {
	var requests sync.WaitGroup
	statuses = make([]int, files)
	for i := range files {
		if file := sender.file(i); !slices.Contains(lost, i) {
			requests.Go(func() { statuses[i] = u.asMade(fmt.Sprint(id, i%sender.wrap, ".ts"), file) })
		}
		time.Sleep(2 * time.Second)
	}
	requests.Wait()
	return u.filesListed(sender, files), statuses
}

// See journal/bugs/uploads/streamed-wrap-overtakes.md.
func TestNoLapOvertakesAStreamedFileThatWaitsBehindALostOne(t *testing.T) {
	for _, wrap := range []int{2, 3, 4, 7} {
		for first := 1; first < 2*wrap; first++ {
			for _, second := range []int{first, first + 1} {
				t.Run(fmt.Sprintf("laps of %d without %d to %d", wrap, first, second), func(t *testing.T) {
					withUploads(t, func(u *uploads) {
						files := 2*wrap + 6
						listed, statuses := u.streamInLaps("@1/", lossySender{wrap: wrap, resetsClock: true}, files, first, second)
						assert.Equal(u.t, fmt.Sprint(positionsBut(files, first, second)), fmt.Sprint(listed), statuses)
					})
				})
			}
		}
	}
}

func TestAnOrderHoldsWhicheverFileOfALapIsArriving(t *testing.T) {
	const wrap = 4
	for _, kind := range allKinds {
		for during := wrap; during <= 2*wrap; during++ {
			for _, into := range []time.Duration{400 * time.Millisecond, time.Second, 1800 * time.Millisecond} {
				withUploads(t, func(u *uploads) {
					// As a real gateway does, it takes each position at its first frame, and stops the broadcast when it hears of the order.
					u.server = serve(leasing{member{u.group, 1}})
					time.AfterFunc(time.Duration(2*during)*time.Second+into, func() {
						u.group.order()
						u.server.StopBroadcasts(func(string) error { return ingest.ErrEndedByOrder })
					})
					id := map[bool]string{true: "@1/"}[kind.hasID]
					listed, _ := u.streamInLaps(id, lossySender{wrap: wrap, resetsClock: kind.resetsClock}, 4*wrap)
					assert.Len(u.t, listed, during, "%+v", kind)
				})
			}
		}
	}
}

// A leasing gateway takes the position of a segment that is still arriving.
type leasing struct{ member }

func (l leasing) Submit(ctx context.Context, s ingest.Segment) (ingest.Result, error) {
	if s.Stream.Snapshot().Trailer == nil {
		early := l.segmentOf(s)
		_, _ = l.apply(&pb.Command{Op: &pb.Command_Lease{Lease: &pb.Lease{Segment: early}}}, time.Now()) // Its Decide meets any refusal again.
	}
	return l.member.Submit(ctx, s)
}
