package report

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tombola-live/tombola/internal/lab/record"
	"github.com/tombola-live/tombola/proof"
)

// A Story is what is known of one slow segment. Its times are in ms after it was due.
type Story struct {
	Channel  string   `json:"channel"`
	Position uint64   `json:"position"`
	DueS     Number   `json:"due_s"`
	WaitMs   Number   `json:"wait_ms"`
	Events   []string `json:"events"`
}

// slowest tells of the slowest complete segments, and of some that were taken and left incomplete.
func (f *facts) slowest() (stories []Story) {
	const each = 15
	type ranked struct {
		slot *slot
		wait time.Duration
	}
	var complete, incomplete []ranked
	for s := range f.measured {
		if wait, _ := f.waitOf(s.segment); wait != record.Never {
			complete = append(complete, ranked{s, wait})
		} else if !refused(s.segment) {
			incomplete = append(incomplete, ranked{s, wait})
		}
	}
	slices.SortFunc(complete, func(a, b ranked) int { return cmp.Compare(b.wait, a.wait) })
	chosen := slices.Concat(incomplete[:min(each, len(incomplete))], complete[:min(each, len(complete))])
	// The very slowest are often of another kind than those that set the 99.9th percentile.
	if from := len(complete)/1000 - each; from > each {
		chosen = append(chosen, complete[from:from+each]...)
	}
	for _, r := range chosen {
		stories = append(stories, f.story(r.slot, r.wait))
	}
	return stories
}

// StoryOf tells of one segment of the record in dir, such as one that the audit names.
func StoryOf(dir, channel string, position uint64) (Story, error) {
	f, err := gather(dir)
	if err != nil {
		return Story{}, err
	}
	i := slices.IndexFunc(f.run.Channels, func(c record.Channel) bool { return c.Name == channel })
	if i < 0 {
		return Story{}, fmt.Errorf("the run has no channel %q; they are named like channel-1", channel)
	}
	s := f.slots[place{uint32(i), proof.Position(position)}]
	if s == nil || s.segment == nil {
		return Story{}, fmt.Errorf("the record has no segment that %s sent for position %d", channel, position)
	}
	wait, _ := f.waitOf(s.segment)
	return f.story(s, wait), nil
}

func (f *facts) story(s *slot, wait time.Duration) Story {
	e := s.segment
	after := func(t record.Time) Number { return ms(t - e.Due) }
	events := []string{fmt.Sprintf("began %v, sent %v, answered %v %s", after(e.Began), after(e.Sent), after(e.Answered), e.Error)}
	for _, p := range s.pushes {
		events = append(events, fmt.Sprintf("push to %s from %v to %v: %s", f.run.Gateways[p.Gateway], after(p.Sent), after(p.Received), p.Error))
	}
	for _, t := range s.tasks {
		w := f.run.Workers[t.worker]
		parts := []string{fmt.Sprintf("%s: %s to %s (%s) %v", f.run.Ladder[t.rendition].Name, f.run.Gateways[t.gateway], w.Name, w.Group, after(t.at))}
		note := func(happened bool, what string, at record.Time) {
			if happened {
				parts = append(parts, fmt.Sprint(what, " ", after(at)))
			}
		}
		note(t.dispute, "a dispute", t.at)
		note(t.ended != record.Never, "trailer", t.ended)
		note(t.replied != record.Never, [...]string{"declined", "right", "wrong", "malformed", "unbound", "withheld"}[t.quality], t.replied)
		note(t.cancelled != record.Never, "cancelled", t.cancelled)
		for _, fault := range f.faults {
			note(fault.Node == w.Name && fault.Began < e.Answered && fault.Ended > e.Began, "fault: "+fault.Do, fault.Began)
		}
		events = append(events, strings.Join(parts, ", "))
	}
	for i, seen := range s.seen {
		if seen.made {
			events = append(events, fmt.Sprintf("%s: seen %v, gap %t", f.run.Ladder[i].Name, after(seen.at), seen.gap))
		}
	}
	return Story{f.run.Channels[e.Channel].Name, uint64(e.Source.Position), ms(e.Due) / 1000, ms(wait), events}
}
