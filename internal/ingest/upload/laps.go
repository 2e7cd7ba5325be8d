package upload

import (
	"math"
	"slices"
	"time"

	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
)

// This file is for a sender whose numbers wrap so soon that a fault can outlast a lap. A file's number then says only
// where in a lap it belongs. Its timestamps say in which, or else its arrival does.

// A timetable follows a sender whose timestamps are reset, once it has shown how long its lap is, and that it sends in real time.
type timetable struct {
	lap int
	// each is the length of the last that came whole.
	each time.Duration
	// taken has the index of each that the broadcast has, counting the lost ones too.
	taken []int
	// guessed has the holes that only a silence of whole laps has shown, and when that ended. The sender may just have stalled.
	guessed map[int]time.Time
	// last is the cursor, and made the latest that it can have been made. A retry comes later.
	last *entry
	made time.Time
}

// placeInLaps returns by how many files one comes after the cursor, which is negative if it was passed over. It reports false if time does not show that.
func (h *history) placeInLaps(f *playlist.UploadFile, arrived time.Time) (steps int, known bool) {
	cursor := h.cursor()
	switch {
	case cursor == nil, !h.hasWrapped(), !signsOf(&cursor.File, f).has(sameAddress), f.Number < h.lowestNumber(), f.Number > h.highestNumber():
		return 0, false
	case !resetsClock(&cursor.File, f):
		return -1, h.sending(arrived) && h.hasHoleFor(f)
	case !h.lapsInRealTime():
		return 0, false
	}
	run := h.run()
	t := timetable{lap: int(h.lap()), taken: []int{0}, guessed: map[int]time.Time{}, last: run[0], made: run[0].arrived, each: max(length(&run[0].File), shortestFile)}
	for _, e := range run[1:] {
		t.add(e)
	}
	if firstTry := newest(h.passed, f); firstTry != nil {
		arrived = firstTry.arrived
	}
	return t.place(f, arrived)
}

// notePassed keeps a file's retry from being taken for the file that has its number a lap later.
func (h *history) notePassed(f *playlist.UploadFile, arrived time.Time) {
	if newest(h.passed, f) == nil {
		h.passed = append(h.passed[max(len(h.passed)+1-maxLost, 0):], &entry{UploadRecord: playlist.UploadRecord{File: *f}, arrived: arrived})
	}
}

func verdictAt(steps int) verdict {
	switch {
	case steps < 0:
		return skipped
	case steps > 1:
		return later
	}
	return next
}

func (h *history) hasHoleFor(f *playlist.UploadFile) bool {
	run := h.run()
	for i := 1; i < len(run); i++ {
		before, after := run[i-1], run[i]
		if isTimedBetween(&before.File, f, &after.File) && tookTime(after.File.Begin.Sub(before.File.End), after.arrived.Sub(before.arrived)) {
			return !signsOf(&h.cursor().File, f).has(adjoiningClock) // Its timestamps may have gone back since.
		}
	}
	return false
}

// tookTime tells a hole in the timestamps from a leap of theirs. The file before it may have been late.
func tookTime(hole, silence time.Duration) bool { return hole <= silence+deadlines.Gap }

func (h *history) lapsInRealTime() bool {
	if !h.hasWrappedFrom(h.highestNumber()) || !h.countsFiles() {
		return false
	}
	run := h.run()
	for i := 1; i < len(run); i++ {
		if _, punctual := filesBetween(run[i-1], &run[i].File, run[i].arrived); punctual {
			return true
		}
	}
	return false
}

func (t *timetable) add(e *entry) {
	steps, _ := t.place(&e.File, e.arrived)
	steps = max(steps, t.stepsByNumber(&e.File))
	if steps > t.lap && e.Serial == t.last.Serial+1 {
		for hole := 1; hole < steps; hole++ {
			t.guessed[t.index(hole)] = e.arrived
		}
	}
	t.taken = append(t.taken, t.index(steps))
	if t.made = t.due(&e.File, steps); e.File.Hash != 0 && e.arrived.Before(t.made) {
		t.made = e.arrived
	}
	if t.last = e; e.File.Hash != 0 {
		t.each = max(length(&e.File), shortestFile)
	}
}

func (t *timetable) index(steps int) int { return t.taken[len(t.taken)-1] + steps }

// stepsByNumber is from 1 to a whole lap.
func (t *timetable) stepsByNumber(f *playlist.UploadFile) int {
	return (int(f.Number-t.last.File.Number)+t.lap-1)%t.lap + 1
}

// due returns when a file is made that comes so many after the cursor.
func (t *timetable) due(f *playlist.UploadFile, steps int) time.Time {
	if f.Hash == 0 {
		return t.made.Add(time.Duration(steps) * t.each)
	}
	return t.made.Add(time.Duration(steps-1)*t.each + length(f))
}

func (t *timetable) place(f *playlist.UploadFile, arrived time.Time) (steps int, known bool) {
	if f.Hash == 0 {
		arrived = arrived.Add(t.each - length(f)) // Its rest is yet to be made.
	}
	steps, lapTime := t.stepsByNumber(f), time.Duration(t.lap)*t.each
	late := arrived.Sub(t.due(f, steps))
	laps := int(math.Floor((late + t.each/2).Seconds() / lapTime.Seconds()))
	if laps < 0 {
		return t.lastHole(steps+laps*t.lap, arrived)
	}
	if lost := time.Duration(laps) * lapTime; (late-lost).Abs() <= near && arrived.Sub(t.last.arrived) >= lost-t.each/2 { // Or it may only be late, after a stall.
		steps += laps * t.lap
	}
	return steps, true
}

// lastHole goes back by whole laps to a place that has no file.
func (t *timetable) lastHole(from int, arrived time.Time) (steps int, found bool) {
	for steps = from; t.index(steps) > 0; steps -= t.lap {
		if !slices.Contains(t.taken, t.index(steps)) {
			if ended, guessed := t.guessed[t.index(steps)]; guessed && !arrived.Before(ended) {
				break
			}
			return steps, true
		}
	}
	return 0, false
}

// judgeKnownBytes is for a file that has the next number, and the bytes which that number had before. It is a retry, unless the picture stands still or loops.
func (h *history) judgeKnownBytes(earlier *entry, arrived time.Time) (verdict, *entry) {
	cursor, before := h.cursor(), h.entries[max(slices.Index(h.entries, earlier)-1, 0)]
	if earlier.Broadcast != cursor.Broadcast {
		return later, nil // It may be that broadcast's retry, so the sender on air gets its time first.
	}
	if hash := cursor.File.Hash; hash != 0 && (hash == earlier.File.Hash || hash == before.File.Hash) {
		return next, nil
	}
	if files, punctual := filesBetween(cursor, &earlier.File, arrived); punctual && files == 0 && earlier.wasListed() {
		return later, nil // If it is a retry, the true next file comes meanwhile.
	}
	return repeat, earlier
}
