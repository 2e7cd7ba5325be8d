package ingest_test

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/tombola-live/tombola/internal/media/mpegts"
)

// counted gives a piece's video the continuity counters of one long stream, which began with first.
func counted(data []byte, seq int, first byte) []byte {
	const videoPID = 0x100
	var video [][]byte
	for p := range slices.Chunk(data, mpegts.PacketBytes) {
		if int(p[1]&31)<<8|int(p[2]) == videoPID {
			video = append(video, p)
		}
	}
	for i, p := range video {
		p[3] = p[3]&^15 | (first+byte(seq*len(video)+i))&15
	}
	return data
}

// rival is like piece, with other pictures at the same times.
func rival(seq int) []byte {
	info, _ := mpegts.Scan(piece(100+seq, 2000))
	frames := info.Video.Frames()
	for i := range frames {
		at := mpegts.Time(seq*2000*mpegts.TicksPerMs + i*3000)
		frames[i].PTS, frames[i].DTS = at, at
	}
	return mpegts.Write(mpegts.H264, frames, nil)
}

func TestTwoSendersOfTheSameNamesAndNumbersAreNeverMixed(t *testing.T) {
	plain := func(seq int) []byte { return piece(seq, 2000) }
	for name, c := range map[string]struct {
		first, second func(seq int) []byte
		host          string
	}{
		"by timestamps": {first: plain, second: func(seq int) []byte { return piece(100+seq, 2000) }},
		"by host":       {first: plain, second: rival, host: "192.0.2.7"},
		"by counters": {
			first:  func(seq int) []byte { return counted(plain(seq), seq, 0) },
			second: func(seq int) []byte { return counted(rival(seq), seq, 5) },
		},
	} {
		t.Run(name, func(t *testing.T) {
			withUploads(t, func(u *uploads) {
				var requests sync.WaitGroup
				want := func(status, seq int, data []byte, host string) func() {
					return func() {
						w := u.request(http.MethodPut, fmt.Sprintf("/live/%s/%d.ts", key, seq), bytes.NewReader(data), "X-Forwarded-For", host)
						assert.Equal(u.t, status, w.Code, "%d: %s", seq, w.Body)
					}
				}
				for seq := range 9 {
					pair := []func(){want(http.StatusOK, seq, c.first(seq), ""), func() {}}
					if seq >= 2 && seq <= 6 {
						pair[1] = want(http.StatusConflict, seq, c.second(seq), c.host)
					}
					for i := range pair { // They overtake each other.
						requests.Go(pair[(i+seq)%2])
						time.Sleep(10 * time.Millisecond)
					}
					time.Sleep(1980 * time.Millisecond)
				}
				requests.Wait()
				assert.Equal(u.t, slices.Repeat([]int{2000}, 9), u.shape())
			})
		})
	}
}

func TestOfTwoSendersThatNothingTellsApartEachNumberIsListedOnce(t *testing.T) {
	withUploads(t, func(u *uploads) {
		var requests sync.WaitGroup
		for seq := range 9 {
			pair := [][]byte{piece(seq, 2000), rival(seq)}
			requests.Go(func() { u.ok(seq, pair[seq%2]) })
			if time.Sleep(10 * time.Millisecond); seq >= 2 && seq <= 6 {
				requests.Go(func() { assert.Equal(u.t, http.StatusConflict, u.put(seq, pair[1-seq%2]).Code) })
			}
			time.Sleep(1990 * time.Millisecond)
		}
		requests.Wait()
		assert.Equal(u.t, slices.Repeat([]int{2000}, 9), u.shape())
	})
}

func TestASenderWithResetTimestampsIsReplacedByOneFromAnotherAddress(t *testing.T) {
	withUploads(t, func(u *uploads) {
		sender := lossySender{resetsClock: true}
		var requests sync.WaitGroup
		for seq := range 14 {
			requests.Go(func() { u.put(seq, sender.file(seq), "X-Forwarded-For", "192.0.2.7") })
			if time.Sleep(time.Second); seq >= 6 {
				requests.Go(func() { u.ok(seq-6, sender.file(20+seq-6)) })
			}
			time.Sleep(time.Second)
		}
		requests.Wait()
		assert.Equal(u.t, []int{0, 1, 2, 3, 4, 5, 6, 20, 21, 22, 23, 24, 25, 26, 27}, u.filesListed(sender, 28))
	})
}

func TestASenderThatRestartsWithTheSameNumbersLosesNothing(t *testing.T) {
	withUploads(t, func(u *uploads) {
		var requests sync.WaitGroup
		u.ok(0, piece(0, 2000))
		for seq := range 4 {
			time.Sleep(300 * time.Millisecond)
			requests.Go(func() { u.ok(seq, rival(seq)) })
			time.Sleep(1700 * time.Millisecond)
		}
		requests.Wait()
		assert.Equal(u.t, []int{2000, -2000, 2000, 2000, 2000}, u.shape())
	})
}

func TestAReplacedSenderThatReturnsFromAStallStaysOut(t *testing.T) {
	for name, c := range map[string]struct {
		// The first sent so many files, and returns with this number just before its successor's third.
		files, returns int
		prefix, host   string
	}{
		"at its successor's number, from another host": {files: 2, returns: 2, host: "192.0.2.7"},
		"at its successor's number, by another name":   {files: 2, returns: 2, prefix: "old"},
		"at a higher number":                           {files: 5, returns: 5},
		"with some files dropped":                      {files: 2, returns: 6},
	} {
		t.Run(name, func(t *testing.T) {
			withUploads(t, func(u *uploads) {
				first := func(seq int) int {
					return u.request(http.MethodPut, fmt.Sprintf("/live/%s/%s%d.ts", key, c.prefix, seq), bytes.NewReader(piece(seq, 2000)), "X-Forwarded-For", c.host).Code
				}
				for seq := range c.files {
					assert.Equal(u.t, http.StatusOK, first(seq))
					time.Sleep(2 * time.Second)
				}
				time.Sleep(3 * time.Second)
				var requests sync.WaitGroup
				for seq := range 6 {
					requests.Go(func() { u.ok(seq, rival(seq)) })
					if time.Sleep(1500 * time.Millisecond); seq >= 1 && seq < 5 {
						requests.Go(func() { assert.Equal(u.t, http.StatusConflict, first(c.returns+seq-1)) })
					}
					time.Sleep(500 * time.Millisecond)
				}
				requests.Wait()
				assert.Equal(u.t, append(slices.Repeat([]int{2000}, c.files), -2000, 2000, 2000, 2000, 2000, 2000), u.shape())
			})
		})
	}
}

func TestASenderThatRestartsLosesNothingWhenItReachesItsOldNumbers(t *testing.T) {
	for name, again := range map[string]func(int) []byte{"other pictures": rival, "the same": func(seq int) []byte { return piece(seq, 2000) }} {
		t.Run(name, func(t *testing.T) {
			withUploads(t, func(u *uploads) {
				var requests sync.WaitGroup
				send := func(files int, data func(int) []byte) {
					for seq := range files {
						requests.Go(func() { u.ok(seq, data(seq)) })
						time.Sleep(2 * time.Second)
					}
				}
				send(10, func(seq int) []byte { return piece(seq, 2000) })
				time.Sleep(3 * time.Second)
				send(9, again)
				requests.Go(func() { u.ok(10, again(10)) }) // It overtakes the one before.
				time.Sleep(100 * time.Millisecond)
				u.ok(9, again(9))
				for seq := 11; seq < 14; seq++ {
					time.Sleep(2 * time.Second)
					u.ok(seq, again(seq))
				}
				requests.Wait()
				assert.Equal(u.t, slices.Concat(slices.Repeat([]int{2000}, 10), []int{-2000}, slices.Repeat([]int{2000}, 13)), u.shape())
			})
		})
	}
}

func TestAReplacedSenderThatTurnsToItsSuccessorsGatewayStaysOut(t *testing.T) {
	withUploads(t, func(u *uploads) {
		elsewhere := &uploads{t: u.t, server: serve(member{u.group, 2})}
		defer func() { assert.NoError(u.t, elsewhere.server.Drain(context.Background())) }()
		elsewhere.send(0, 4)
		var requests sync.WaitGroup
		for seq := range 5 {
			requests.Go(func() { u.ok(seq, rival(seq)) })
			if time.Sleep(500 * time.Millisecond); seq < 4 {
				requests.Go(func() { assert.Equal(u.t, http.StatusConflict, u.put(seq+5, piece(seq+5, 2000)).Code) })
			}
			time.Sleep(1500 * time.Millisecond)
		}
		requests.Wait()
		assert.Equal(u.t, []int{2000, 2000, 2000, 2000, 2000, -2000, 2000, 2000, 2000, 2000}, u.shape())
	})
}

func TestFilesThatOvertakeTheirOwnSendersByLongAreNotARivals(t *testing.T) {
	for _, late := range [][]int{{2}, {2, 3}} {
		withUploads(t, func(u *uploads) {
			u.ok(0, rival(0))
			time.Sleep(4 * time.Second)
			var requests sync.WaitGroup
			send := func(seq int) {
				requests.Go(func() { u.ok(seq, piece(seq, 2000)) })
				time.Sleep(50 * time.Millisecond)
			}
			for seq := range 6 {
				if !slices.Contains(late, seq) {
					send(seq)
				}
			}
			time.Sleep(800 * time.Millisecond)
			for _, seq := range late {
				send(seq)
			}
			time.Sleep(time.Second)
			send(6)
			requests.Wait()
			assert.Equal(u.t, append([]int{2000, -2000}, slices.Repeat([]int{2000}, 6)...), u.shape())
		})
	}
}

func TestFilesThatOvertakeByLongAreNoRivalsOfASenderOnAnotherClock(t *testing.T) {
	for _, late := range [][]int{{2}, {2, 3}} {
		withUploads(t, func(u *uploads) {
			u.ok(0, piece(100, 2000))
			time.Sleep(4 * time.Second)
			var requests sync.WaitGroup
			want := []int{100}
			for seq := range 6 {
				if want = append(want, seq); !slices.Contains(late, seq) {
					requests.Go(func() { u.ok(seq, piece(seq, 2000)) })
					time.Sleep(50 * time.Millisecond)
				}
			}
			time.Sleep(800 * time.Millisecond)
			for _, seq := range late {
				u.ok(seq, piece(seq, 2000))
			}
			u.ok(6, piece(6, 2000))
			requests.Wait()
			assert.Equal(u.t, append(want, 6), u.order())
		})
	}
}

func TestALoneSendersFileThatSkipsOneForGoodIsTaken(t *testing.T) {
	withUploads(t, func(u *uploads) {
		u.ok(0, piece(0, 2000))
		var ahead sync.WaitGroup
		ahead.Go(func() { u.ok(3, piece(3, 2000)) })
		time.Sleep(3400 * time.Millisecond) // File 1 is overdue, and has had its last 300 ms.
		assert.Equal(u.t, http.StatusGone, u.put(1, piece(1, 2000)).Code)
		ahead.Wait()
	})
}
