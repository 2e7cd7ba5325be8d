package ingest_test

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/testutil/knownbug"
)

// under uploads a piece under a stream key and a name, and returns the status.
func (u *uploads) under(streamKey, name string, number, content int) int {
	return u.request(http.MethodPut, fmt.Sprintf("/live/%s/%s%d.ts", streamKey, name, number), bytes.NewReader(piece(content, 2000))).Code
}

type memberInOutage struct {
	member
	down *atomic.Bool
}

func (m memberInOutage) ClaimUploads(ctx context.Context, channel string, claim playlist.UploadClaim) (*playlist.Uploads, error) {
	if m.down.Load() {
		return nil, context.DeadlineExceeded
	}
	return m.member.ClaimUploads(ctx, channel, claim)
}

// An uploader reads no answers, so an order must hold for as long as it goes on. Each story begins when pieces 0 to 2 are listed, and returns what is listed after them.
func TestAnOrderKeepsOutAnUploaderThatJustGoesOn(t *testing.T) {
	for name, story := range map[string]func(u, other *uploads) []int{
		"for as long as it sends, at any gateway": func(u, other *uploads) []int {
			u.group.order()
			for number := 3; number < 40; number++ {
				[]*uploads{u, other}[number%2].refused(number, http.StatusConflict)
				time.Sleep(2 * time.Second)
			}
			return nil
		},
		"though an outage keeps its files from being judged": func(u, _ *uploads) []int {
			u.group.order()
			u.refused(3, http.StatusConflict)
			time.Sleep(24 * time.Second)
			u.refused(15, http.StatusConflict)
			time.Sleep(10 * time.Minute)
			u.refused(315, http.StatusConflict)
			return nil
		},
		"though a file waits out an outage": func(u, _ *uploads) []int {
			u.group.order()
			var down atomic.Bool
			held := u.beside(memberInOutage{member{u.group, 1}, &down})
			held.refused(3, http.StatusConflict)
			down.Store(true)
			time.AfterFunc(16*time.Second, func() { down.Store(false) })
			time.Sleep(12 * time.Second)
			held.refused(4, http.StatusConflict)
			return nil
		},
		"though the files of an outage are judged newest first": func(u, _ *uploads) []int {
			u.group.order()
			u.refused(3, http.StatusConflict)
			time.Sleep(24 * time.Second)
			u.refused(15, http.StatusConflict)
			u.refused(6, http.StatusConflict)
			return nil
		},
		"until it pauses, though its numbers count seconds": func(u, _ *uploads) []int {
			u.group.order()
			u.refused(3, http.StatusConflict)
			time.Sleep(24 * time.Second)
			u.ok(3+24, piece(15, 2000))
			return []int{15}
		},
		"though its gateway restarts": func(u, _ *uploads) []int {
			u.group.order()
			for number := 3; number < 30; number++ {
				time.Sleep(2 * time.Second)
				u.refused(number, http.StatusConflict)
			}
			u.beside(member{u.group, 1}).refused(30, http.StatusConflict)
			return nil
		},
		"though the ledger is restored": func(u, _ *uploads) []int {
			u.group.order()
			u.refused(3, http.StatusConflict)
			time.Sleep(time.Hour)
			restored := u.beside(member{newGroup(u.pipeline), 1})
			restored.server.Ended = u.server.Ended
			restored.refused(1803, http.StatusConflict)
			return nil
		},
		"until it pauses in an outage": func(u, _ *uploads) []int {
			u.group.order()
			u.refused(3, http.StatusConflict)
			time.Sleep(40 * time.Second)
			return u.send(15, 16)
		},
		"until it pauses": func(u, _ *uploads) []int {
			u.group.order()
			u.refused(3, http.StatusConflict)
			time.Sleep(14 * time.Second)
			return u.send(4, 5)
		},
		"until its timestamps restart": func(u, _ *uploads) []int {
			u.group.order()
			u.refused(3, http.StatusConflict)
			u.ok(4, piece(500, 2000))
			return []int{500}
		},
		"until it numbers from 0": func(u, other *uploads) []int {
			u.group.order()
			u.refused(3, http.StatusConflict)
			return other.send(0, 1)
		},
		"until it has a new key": func(u, other *uploads) []int {
			u.group.order()
			u.refused(3, http.StatusConflict)
			assert.Equal(u.t, http.StatusOK, other.under(rotatedKey, "", 4, 4))
			return []int{4}
		},
		"and also one that it had replaced, and its second variant": func(u, other *uploads) []int {
			assert.Equal(u.t, http.StatusOK, other.under(key, "high", 0, 500))
			assert.Equal(u.t, http.StatusOK, other.under(key, "high", 1, 501))
			go func() { assert.Equal(u.t, http.StatusConflict, other.under(key, "low", 1, 501)) }()
			time.Sleep(10 * time.Millisecond)
			u.group.order()
			time.Sleep(2 * time.Second)
			u.refused(3, http.StatusConflict)
			assert.Equal(u.t, http.StatusConflict, other.under(key, "high", 2, 502))
			assert.Equal(u.t, http.StatusConflict, other.under(key, "low", 2, 502))
			return []int{500, 501}
		},
		"but a suspension does not": func(u, _ *uploads) []int {
			u.group.suspendFor(time.Second)
			return u.send(3, 4)
		},
		"unless another has taken the channel since": func(u, other *uploads) []int {
			u.group.suspendFor(time.Second)
			assert.Equal(u.t, http.StatusOK, other.under(key, "next", 0, 500))
			u.refused(3, http.StatusConflict)
			return []int{500}
		},
	} {
		t.Run(name, func(t *testing.T) {
			withUploads(t, func(u *uploads) {
				want := u.send(0, 2)
				want = append(want, story(u, u.beside(member{u.group, 2}))...)
				assert.Equal(u.t, want, u.order())
			})
		})
	}
}

// An endedUploader has had its first files listed, and then `channel end`. It makes one every 2 s.
type endedUploader struct {
	*uploads
	lossySender
	number     func(index int) int
	made       int
	ledgerDown atomic.Bool
	requests   sync.WaitGroup
}

const listedBeforeOrder = 7

// goOn sends so many files, and reads no answer.
func (e *endedUploader) goOn(files int) {
	for range files {
		to, number, file := e.uploads, e.number(e.made), e.file(e.made)
		e.requests.Go(func() { to.put(number, file) })
		e.lose(1)
	}
}

// lose makes so many files that reach no gateway.
func (e *endedUploader) lose(files int) {
	e.made += files
	time.Sleep(time.Duration(files) * 2 * time.Second)
}

// afterAnOrder plays a story with timestamps that go on, and with ones that are reset. It returns how many more files should be listed.
func afterAnOrder(t *testing.T, number func(index int) int, story func(*endedUploader) int) {
	for _, resets := range []bool{false, true} {
		withUploads(t, func(u *uploads) {
			e := &endedUploader{lossySender: lossySender{resetsClock: resets}, number: number}
			e.uploads = u.beside(memberInOutage{member{u.group, 1}, &e.ledgerDown})
			e.goOn(listedBeforeOrder)
			u.group.order()
			more := story(e)
			e.requests.Wait()
			assert.Len(u.t, u.order(), listedBeforeOrder+more, "%s; timestamps are reset: %t", cameBack, resets)
		})
	}
}

func byTheDate(index int) int { return 1_800_000_000 + 2*index }
func inLaps(index int) int    { return index % 5 }

func checkOrderOutlastsOutages(t *testing.T, number func(index int) int) {
	for name, outage := range map[string]func(e *endedUploader, files int){
		"ledger": func(e *endedUploader, files int) {
			e.ledgerDown.Store(true)
			e.goOn(files)
			e.ledgerDown.Store(false)
		},
		"owner": func(e *endedUploader, files int) {
			e.lose(files)
			e.uploads = e.beside(member{e.group, 1})
		},
		"forwarder": func(e *endedUploader, files int) {
			e.lose(files)
			e.uploads = e.beside(member{e.group, 2})
		},
	} {
		for _, files := range []int{0, 8, 9, 10, 11, 12, 21, 70} {
			t.Run(fmt.Sprint(name, " for ", files, " files"), func(t *testing.T) {
				afterAnOrder(t, number, func(e *endedUploader) int {
					e.goOn(2)
					outage(e, files)
					e.goOn(12)
					return 0
				})
			})
		}
	}
}

// See journal/bugs/ingest/ended-uploader-returns-after-a-fault.md.
func TestAnOrderOutlastsAnOutageThoughFilesAreNumberedByTheDate(t *testing.T) {
	checkOrderOutlastsOutages(t, byTheDate)
}

func TestAnOrderOutlastsAnOutageThoughNumbersCountSeconds(t *testing.T) {
	checkOrderOutlastsOutages(t, func(index int) int { return 100 + 2*index })
}

func TestAnOrderOutlastsAnOutageThoughNumbersWrap(t *testing.T) { checkOrderOutlastsOutages(t, inLaps) }

func TestAnOrderOutlastsAnOutageOfAnyLength(t *testing.T) {
	checkOrderOutlastsOutages(t, func(index int) int { return index })
}

func TestAPauseAfterAnOutageLiftsAnOrder(t *testing.T) {
	for _, number := range []func(int) int{byTheDate, inLaps} {
		afterAnOrder(t, number, func(e *endedUploader) int {
			e.ledgerDown.Store(true)
			e.goOn(10)
			e.ledgerDown.Store(false)
			e.lose(8)
			e.goOn(8)
			return 8
		})
	}
}

func TestARestartInMidLapLiftsAnOrder(t *testing.T) {
	afterAnOrder(t, inLaps, func(e *endedUploader) int {
		if e.goOn(5); !e.resetsClock {
			return 0 // Its timestamps would show the restart.
		}
		e.made += 3
		e.goOn(12)
		return 12
	})
}

// A file waits while one with a lower number is arriving, so a lap's first is refused before the last of the lap before.
func TestAnOrderHoldsThoughWrappedFilesAreSentAsTheyAreMade(t *testing.T) {
	afterAnOrder(t, inLaps, func(e *endedUploader) int {
		for range 40 {
			number, file := e.number(e.made), e.file(e.made)
			e.requests.Go(func() { e.asMade(fmt.Sprint(number, ".ts"), file) })
			e.lose(1)
		}
		return 0
	})
}

const cameBack = "the wrong files are listed"

func TestAnOrderOutlastsARestoreAndARestartOfTheGateway(t *testing.T) {
	if knownbug.Fails(t, cameBack) {
		return
	}
	withUploads(t, func(u *uploads) {
		u.send(0, 2)
		u.group.order()
		u.refused(3, http.StatusConflict)
		restored := u.beside(member{newGroup(u.pipeline), 1})
		assert.Equal(u.t, http.StatusConflict, restored.under(key, "", 4, 4), cameBack)
	})
}

func TestAnOrderOutlastsAFirstWrapThoughTimestampsAreReset(t *testing.T) {
	if !knownbug.Fails(t, cameBack) {
		afterAnOrder(t, func(index int) int { return index % 10 }, func(e *endedUploader) int { e.goOn(6); return 0 })
	}
}
