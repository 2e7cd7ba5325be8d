package ingest_test

import (
	"bytes"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/tombola-live/tombola/proof"
)

// This file has a channel's only uploader, whose files come late, early or not at all.

func (u *uploads) okAs(path string, data []byte) {
	w := u.request(http.MethodPut, "/live/"+key+"/"+path, bytes.NewReader(data))
	assert.Equal(u.t, http.StatusOK, w.Code, "%s: %s", path, w.Body)
}

func (u *uploads) positions() (all []proof.Position) {
	for _, s := range u.listed() {
		all = append(all, s.Source.Position)
		assert.EqualValues(u.t, 1, s.Source.Broadcast)
	}
	return all
}

func TestAPunctualFileIsListedInTimeThoughItsSendersRetriesKeepComing(t *testing.T) {
	for _, id := range []string{"@1/", ""} {
		for _, held := range []int{3, 5, 8, 14} {
			withUploads(t, func(u *uploads) {
				u.submit = func(s submitted) error {
					assert.Less(u.t, time.Since(s.Ingested), 4*time.Second, "position %d has too little time left", s.Source.Position)
					return nil
				}
				var requests sync.WaitGroup
				for number := range 4 + 2*held {
					path, data := fmt.Sprintf("%s%d.ts", id, number), piece(number, 2000)
					requests.Go(func() {
						if number < 4 || number >= 4+held {
							u.okAs(path, data)
							return
						}
						time.Sleep(time.Duration(2*held-1) * time.Second) // Its first try lies in a gateway that hangs.
						assert.Contains(u.t, []int{http.StatusOK, http.StatusGone}, u.request(http.MethodPut, "/live/"+key+"/"+path, bytes.NewReader(data)).Code)
					})
					time.Sleep(2 * time.Second)
				}
				requests.Wait()
				assert.EqualValues(u.t, 3+2*held, slices.Max(u.positions()), "each file has one position")
			})
		}
	}
}

func TestFilesThatWaitLongForTheirPaceAreAllListed(t *testing.T) {
	const files, lost = 65, 60
	withUploads(t, func(u *uploads) {
		var requests sync.WaitGroup
		for number := range files {
			if time.Sleep(10 * time.Millisecond); number != lost {
				requests.Go(func() { u.ok(number, piece(number, 2000)) })
			}
		}
		u.end(files - 1)
		requests.Wait()
		assert.Len(u.t, u.positions(), files-1)
		assert.Equal(u.t, []proof.Position{files}, u.ends)
	})
}

func TestFilesThatAreNamedByTheClockAreOneBroadcast(t *testing.T) {
	const files, lost = 50, 32
	for _, layout := range []string{"@1/15-04-05.ts", "15-04-05.ts", "@1/150405.ts"} {
		for _, resets := range []bool{false, true} {
			for _, second := range []int{48, 50} {
				withUploads(t, func(u *uploads) {
					var requests sync.WaitGroup
					var want []proof.Position
					for i := range files {
						id, name, _ := strings.Cut(layout, "15")
						path, data := id+time.Date(2030, 1, 1, 8, 0, second+4*i, 0, time.UTC).Format("15"+name), piece(i, 4000)
						if resets {
							data = piece(0, 4000)
						}
						if i != lost-1 {
							requests.Go(func() { u.okAs(path, data) })
							first := proof.Position(2*i - i/lost)
							want = append(want, first, first+1)
						}
						time.Sleep(4 * time.Second)
					}
					requests.Wait()
					assert.Equal(u.t, want, u.positions(), "%s from second %d, timestamps reset: %t", layout, second, resets)
				})
			}
		}
	}
}

func TestEachFileThatIsLostOnItsWayIsAGap(t *testing.T) {
	for name, c := range map[string]struct {
		lost      int
		ownerDies bool
	}{
		"at a gateway that only forwards": {lost: 3},
		"more than 16":                    {lost: 25},
		"with an owner that is long away": {lost: 12, ownerDies: true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				n := newSimNetwork(t, 1)
				defer n.close()
				n.expectStatus(http.StatusOK, 0, 0)
				if away := time.Duration(1+c.lost) * 2 * time.Second; c.ownerDies {
					n.inflict(kill, 0, away)
				} else {
					time.Sleep(away)
				}
				n.expectStatus(http.StatusOK, 0, 1+c.lost)
				assert.Equal(t, "L"+strings.Repeat("g", c.lost)+"L", n.listings())
			})
		})
	}
}

func TestAFilmsLastFilesAreGapsIfOnlyItsClosingPlaylistComes(t *testing.T) {
	withUploads(t, func(u *uploads) {
		u.send(0, 2)
		u.okAs("index.m3u8", []byte("#EXTM3U\n4.ts\n#EXT-X-ENDLIST\n"))
		assert.Equal(u.t, []proof.Position{5}, u.ends)
	})
}

func TestAFileThatWasPassedOverIsNotListedOnceItsNumberComesRoundAgain(t *testing.T) {
	withUploads(t, func(u *uploads) {
		const wrap, late = 5, 3
		for i := range wrap + late {
			if time.Sleep(2 * time.Second); i != late {
				u.ok(i%wrap, piece(i, 2000))
			}
		}
		u.refused(late, http.StatusGone)
	})
}

func TestAPunctualFileThatAPausedGatewayHeldIsToldThatItIsAGap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newSimNetwork(t, 1)
		defer n.close()
		n.expectStatus(http.StatusOK, 0, 0)
		var background sync.WaitGroup
		background.Go(func() { n.inflict(pause, 1, 7*time.Second) })
		time.Sleep(2 * time.Second)
		var w *httptest.ResponseRecorder
		background.Go(func() { w = n.putAt(1, "1.ts", 1) })
		time.Sleep(2 * time.Second)
		n.expectStatus(http.StatusOK, 0, 2)
		background.Wait()
		assert.Equal(t, "LgL", n.listings())
		assert.Contains(t, w.Body.String(), "became a gap: the upload came in time")
	})
}

func TestAClocksNumbersMakeNoGapsWhenNoFileIsMissing(t *testing.T) {
	for lengthMs, numbers := range map[int][]int{1000: {80056, 80057, 80058, 80059, 80100, 80101}, 2000: {500, 502, 504, 506, 508, 510}} {
		withUploads(t, func(u *uploads) {
			var requests sync.WaitGroup
			for i, number := range numbers {
				if i == 3 {
					time.Sleep(1200 * time.Millisecond)
				}
				requests.Go(func() { u.okAs(fmt.Sprintf("@1/%d.ts", number), piece(0, lengthMs)) })
				time.Sleep(time.Duration(lengthMs) * time.Millisecond)
			}
			requests.Wait()
			assert.Equal(u.t, []proof.Position{0, 1, 2, 3, 4, 5}, u.positions(), "%v", numbers)
		})
	}
}

func TestALastFileThatItsClosingPlaylistMadeAGapIsNotListedAfterThat(t *testing.T) {
	withUploads(t, func(u *uploads) {
		u.send(0, 2)
		u.okAs("index.m3u8", []byte("#EXTM3U\n4.ts\n#EXT-X-ENDLIST\n"))
		u.refused(3, http.StatusGone)
		time.Sleep(30 * time.Second)
		u.beside(member{u.group, 2}).refused(4, http.StatusGone)
		assert.Equal(u.t, []proof.Position{0, 1, 2}, u.positions())
		u.ok(5, piece(5, 2000)) // It was never named, and begins another broadcast.
	})
}

func TestAClockMakesNoGapsThoughMostOfItsStepsAreOneSecond(t *testing.T) {
	const files, lost = 30, 21
	for _, lengthMs := range []int{1100, 1200, 1400, 1700} {
		withUploads(t, func(u *uploads) {
			var requests sync.WaitGroup
			for i := range files {
				if i != lost {
					requests.Go(func() { u.okAs(fmt.Sprintf("@1/%d.ts", 1_900_000_000+i*lengthMs/1000), piece(0, lengthMs)) })
				}
				time.Sleep(time.Duration(lengthMs) * time.Millisecond)
			}
			requests.Wait()
			assert.Equal(u.t, positionsBut(files, lost), u.positions(), "files of %d ms", lengthMs)
		})
	}
}

func TestALostLastFileIsAGapWhateverItsName(t *testing.T) {
	for _, names := range [][]int{{0, 1}, {0, 1, 2, 0}, {500, 502, 504}} {
		withUploads(t, func(u *uploads) {
			last, closing := len(names)-1, "#EXTM3U\n"
			for i, name := range names {
				if closing += fmt.Sprintf("%d.ts\n", name); i < last {
					u.ok(name, piece(i, 2000))
				}
				time.Sleep(2 * time.Second)
			}
			u.okAs("index.m3u8", []byte(closing+"#EXT-X-ENDLIST\n"))
			assert.Equal(u.t, []proof.Position{proof.Position(len(names))}, u.ends, "%v", names)
			assert.Equal(u.t, http.StatusGone, u.put(names[last], piece(last, 2000)).Code, "%v", names)
		})
	}
}

func TestALateFirstFileUnderTheSameIDIsNotListedAfterTheOthers(t *testing.T) {
	withUploads(t, func(u *uploads) {
		for _, number := range []int{1, 2, 3, 0, 4} {
			assert.Equal(u.t, number == 0, u.as("1", number, number) == http.StatusGone, "file %d", number)
			time.Sleep(2 * time.Second)
		}
		assert.Equal(u.t, []proof.Position{0, 1, 2, 3}, u.positions())
	})
}
