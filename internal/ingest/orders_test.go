package ingest_test

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"slices"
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
		"though the retries of a long outage are judged newest first": func(u, _ *uploads) []int {
			u.group.order()
			time.Sleep(54 * time.Second)
			u.refused(30, http.StatusConflict)
			u.refused(8, http.StatusConflict)
			u.refused(31, http.StatusConflict)
			return nil
		},
		"though it pauses, and its numbers count seconds": func(u, _ *uploads) []int {
			u.group.order()
			u.refused(3, http.StatusConflict)
			time.Sleep(24 * time.Second)
			assert.Equal(u.t, http.StatusConflict, u.under(key, "", 3+24, 15))
			return nil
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
			u.beside(member{u.group.restored(), 1}).refused(1803, http.StatusConflict)
			return nil
		},
		"though it goes on unheard until its timestamps have wrapped": func(u, _ *uploads) []int {
			u.group.order()
			time.Sleep(40 * time.Hour)
			u.refused(3+40*1800, http.StatusConflict)
			return nil
		},
		"though it pauses in an outage": func(u, _ *uploads) []int {
			u.group.order()
			u.refused(3, http.StatusConflict)
			time.Sleep(40 * time.Second)
			u.refused(15, http.StatusConflict)
			return nil
		},
		"though it pauses for a day": func(u, _ *uploads) []int {
			u.group.order()
			u.refused(3, http.StatusConflict)
			time.Sleep(24 * time.Hour)
			u.refused(4, http.StatusConflict)
			return nil
		},
		"and its other variant, at a gateway that has not seen that": func(u, _ *uploads) []int {
			u.group.order()
			assert.Equal(u.t, http.StatusConflict, u.beside(member{u.group, 1}).under(key, "low", 3, 3))
			return nil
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
	id         string
	number     func(index int) int
	made       int
	ledgerDown atomic.Bool
	requests   sync.WaitGroup
}

const listedBeforeOrder = 7

func (e *endedUploader) name() string { return fmt.Sprint(e.id, e.number(e.made), ".ts") }

// goOn sends so many files, and reads no answer.
func (e *endedUploader) goOn(files int) {
	for range files {
		to, name, file := e.uploads, e.name(), e.file(e.made)
		e.requests.Go(func() { to.request(http.MethodPut, "/live/"+key+"/"+name, bytes.NewReader(file)) })
		e.lose(1)
	}
}

// lose makes so many files that reach no gateway.
func (e *endedUploader) lose(files int) {
	e.made += files
	time.Sleep(time.Duration(files) * 2 * time.Second)
}

// An uploaderKind says what can show that an uploader goes on.
type uploaderKind struct{ hasID, resetsClock bool }

var (
	// An order holds through any fault against these.
	knownKinds = []uploaderKind{{}, {hasID: true}, {hasID: true, resetsClock: true}}
	// With no id and no timestamps that run on, only its numbers and its pace are left.
	unknownKind = []uploaderKind{{resetsClock: true}}
	allKinds    = slices.Concat(knownKinds, unknownKind)
)

// afterAnOrder plays a story, which returns how many more files should be listed.
func afterAnOrder(t *testing.T, kinds []uploaderKind, number func(index int) int, story func(*endedUploader) int) {
	for _, kind := range kinds {
		withUploads(t, func(u *uploads) {
			e := &endedUploader{lossySender: lossySender{resetsClock: kind.resetsClock}, number: number}
			if kind.hasID {
				e.id = "@1/"
			}
			e.uploads = u.beside(memberInOutage{member{u.group, 1}, &e.ledgerDown})
			e.goOn(listedBeforeOrder)
			u.group.order()
			more := story(e)
			e.requests.Wait()
			assert.Len(u.t, u.order(), listedBeforeOrder+more, "%+v", kind)
		})
	}
}

func byTheDate(index int) int { return 1_800_000_000 + 2*index }
func inLaps(index int) int    { return index % 5 }

func checkOrderOutlastsOutages(t *testing.T, kinds []uploaderKind, number func(index int) int) {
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
		"restore": func(e *endedUploader, files int) {
			e.lose(files)
			e.uploads = e.beside(member{e.group.restored(), 1})
		},
	} {
		for _, files := range []int{0, 8, 9, 10, 11, 12, 21, 70} {
			t.Run(fmt.Sprint(name, " for ", files, " files"), func(t *testing.T) {
				afterAnOrder(t, kinds, number, func(e *endedUploader) int {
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
	checkOrderOutlastsOutages(t, knownKinds, byTheDate)
}

func TestAnOrderOutlastsAnOutageThoughNumbersCountSeconds(t *testing.T) {
	checkOrderOutlastsOutages(t, knownKinds, func(index int) int { return 100 + 2*index })
}

func TestAnOrderOutlastsAnOutageThoughNumbersWrap(t *testing.T) {
	checkOrderOutlastsOutages(t, knownKinds, inLaps)
}

func TestAnOrderOutlastsAnOutageOfTheLedgerWhileResetFilesArrive(t *testing.T) {
	for _, number := range []func(int) int{byTheDate, func(index int) int { return 100 + 2*index }} {
		afterAnOrder(t, unknownKind, number, func(e *endedUploader) int {
			e.goOn(2)
			e.ledgerDown.Store(true)
			e.goOn(70)
			e.ledgerDown.Store(false)
			e.goOn(12)
			return 0
		})
	}
}

func TestAnOrderOutlastsAnOutageOfAnyLength(t *testing.T) {
	checkOrderOutlastsOutages(t, allKinds, func(index int) int { return index })
}

func TestOnlyWithNoIDAndResetTimestampsDoesAPauseLiftAnOrder(t *testing.T) {
	for _, number := range []func(int) int{byTheDate, inLaps} {
		afterAnOrder(t, allKinds, number, func(e *endedUploader) int {
			e.ledgerDown.Store(true)
			e.goOn(8)
			e.ledgerDown.Store(false)
			e.lose(8)
			if e.goOn(8); e.id == "" && e.resetsClock {
				return 8
			}
			return 0
		})
	}
}

func TestAnOrderOutlastsLostFilesThoughTheirSenderHasNoIDAndResetsItsTimestamps(t *testing.T) {
	if !knownbug.Fails(t, "should have") {
		afterAnOrder(t, unknownKind, inLaps, func(e *endedUploader) int { e.goOn(2); e.lose(8); e.goOn(8); return 0 })
	}
}

func TestARestartLiftsAnOrderUnlessItKeepsItsID(t *testing.T) {
	afterAnOrder(t, allKinds, inLaps, func(e *endedUploader) int {
		e.goOn(5)
		time.Sleep(2 * time.Second)
		e.made = 1000 // Its timestamps are far from the last.
		if e.goOn(12); e.id == "" {
			return 12
		}
		return 0
	})
}

// A file waits while one with a lower number is arriving, so a lap's first is refused before the last of the lap before.
func TestAnOrderHoldsThoughWrappedFilesAreSentAsTheyAreMade(t *testing.T) {
	afterAnOrder(t, allKinds, inLaps, func(e *endedUploader) int {
		for range 40 {
			name, file := e.name(), e.file(e.made)
			e.requests.Go(func() { e.asMade(name, file) })
			e.lose(1)
		}
		return 0
	})
}

func TestAnOrderOutlastsARestoreAndARestartOfTheGateway(t *testing.T) {
	withUploads(t, func(u *uploads) {
		u.send(0, 2)
		u.group.order()
		u.refused(3, http.StatusConflict)
		restored := u.beside(member{u.group.restored(), 1})
		assert.Equal(u.t, http.StatusConflict, restored.under(key, "", 4, 4))
	})
}

func TestAnOrderDoesNotHoldAgainstARestartThatReachesTheSameTimestampsAfterARestore(t *testing.T) {
	withUploads(t, func(u *uploads) {
		u.send(0, 2)
		u.group.order()
		time.Sleep(20 * time.Second)
		u.send(0, 5)
		u.beside(member{u.group.restored(), 1}).send(6, 7)
		assert.Len(u.t, u.listed(), 3+8)
	})
}

func TestAnOrderOutlastsWrapsThoughItsSendersAddressKeepsChanging(t *testing.T) {
	afterAnOrder(t, allKinds, inLaps, func(e *endedUploader) int {
		for range 12 {
			w := e.request(http.MethodPut, "/live/"+key+"/"+e.name(), bytes.NewReader(e.file(e.made)), "X-Forwarded-For", fmt.Sprint("203.0.113.", e.made))
			assert.Equal(e.t, http.StatusConflict, w.Code)
			e.lose(1)
		}
		return 0
	})
}

func TestAnOrderDoesNotHoldAgainstAnotherEncoderWithResetTimestamps(t *testing.T) {
	afterAnOrder(t, unknownKind, func(index int) int { return index }, func(e *endedUploader) int {
		e.goOn(2)
		e.requests.Go(func() { e.goOn(6) })
		time.Sleep(time.Second)
		for number := range 5 {
			assert.Equal(e.t, http.StatusOK, e.put(number, e.file(100+number), "X-Forwarded-For", "203.0.113.7").Code)
			time.Sleep(2 * time.Second)
		}
		time.Sleep(2 * time.Second)
		return 5
	})
}

func TestAnOrderAfterAnUploadersOwnEndDoesNotBarItsID(t *testing.T) {
	withUploads(t, func(u *uploads) {
		for show := range 2 {
			for number := range 3 {
				assert.Equal(u.t, http.StatusOK, u.as("camera", number, 1000-500*show+number))
				time.Sleep(2 * time.Second)
			}
			u.okAs("@camera/index.m3u8", []byte("#EXTM3U\n2.ts\n#EXT-X-ENDLIST\n"))
			u.group.order()
		}
	})
}

func TestAnOrderOutlastsAFirstWrapThoughTimestampsAreReset(t *testing.T) {
	afterAnOrder(t, allKinds, func(index int) int { return index % 10 }, func(e *endedUploader) int { e.goOn(6); return 0 })
}
