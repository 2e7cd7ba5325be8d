package pipeline

import (
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/tombola-live/tombola/internal/testutil/samples"
)

// This file makes up what a playout system tells its encoders, and what it means by that. Times are in ms of the story.

// A meantBreak is one that viewers should get.
type meantBreak struct {
	from, to int
	// events are those that its start may name.
	events []uint32
	// Once its encoder is gone, it may end at any time from to until lastsTo.
	lastsTo int
	listed  bool
}

// A message is a splice for a time, or an immediate one if that is 0.
type message struct {
	sent, at int
	samples.Splice
}

type programme struct {
	dice     *rand.Rand
	breaks   []meantBreak
	messages []message
	// sameEvent gives every break one, as some encoders do.
	sameEvent bool
	lastEvent *uint32
}

const placement, advertisement = 0x34, 0x30

func newProgramme(dice *rand.Rand, lastEvent *uint32, from, until int) *programme {
	p := &programme{dice: dice, sameEvent: dice.IntN(4) == 0, lastEvent: lastEvent}
	p.newEvent()
	for at := from + 7000; at < until; {
		at = p.addBreak(at, 4000+dice.IntN(16_000))
		if p.sameEvent || dice.IntN(4) > 0 { // The rest are back to back.
			at += 7000 + dice.IntN(10_000)
		}
	}
	slices.SortStableFunc(p.messages, func(a, b message) int { return a.sent - b.sent })
	return p
}

func (p *programme) newEvent() uint32 { *p.lastEvent++; return *p.lastEvent }

// announce sends a splice up to 4 s ahead, and perhaps again until it is past.
func (p *programme) announce(at int, s samples.Splice) {
	sent := at - 200 - p.dice.IntN(3800)
	for range 1 + p.dice.IntN(3) {
		p.messages, sent = append(p.messages, message{sent, at, s}), sent+p.dice.IntN(2500)
	}
}

// addBreak returns when it is over.
func (p *programme) addBreak(from, ms int) (to int) {
	start := samples.Splice{Event: *p.lastEvent, Ms: ms}
	if !p.sameEvent {
		start.Event = p.newEvent()
	}
	b, open := meantBreak{from: from, to: from + ms, events: []uint32{start.Event}}, samples.Splice{Event: start.Event}
	end := samples.Splice{Event: start.Event, Ends: true}
	backToBack := len(p.breaks) > 0 && p.breaks[len(p.breaks)-1].to == from
	switch style := p.dice.IntN(11); {
	case style == 0: // It has no length.
		p.announce(from, open)
		p.announce(b.to, end)
	case style == 1 && !p.sameEvent: // Its end has an event of its own.
		end.Event = p.newEvent()
		p.announce(from, open)
		p.announce(b.to, end)
	case style == 2: // It returns early.
		start.Ms += 10_000
		p.announce(from, start)
		p.announce(b.to, end)
	case style == 3: // It is moved, and gets another length.
		p.messages = append(p.messages, message{from - 6500, from - 2000 + p.dice.IntN(9000), samples.Splice{Event: start.Event, Ms: 6000}})
		p.messages = append(p.messages, message{from - 4200, from, start})
	case style == 4: // It is made longer once it has begun.
		p.messages = append(p.messages, message{from - 1000, from, start}, message{from + 1500, from, samples.Splice{Event: start.Event, Ms: ms + 6000}})
		b.to += 6000
	case style == 5 && !backToBack:
		p.messages = append(p.messages, message{from - 5000, from, start}, message{from - 1 - p.dice.IntN(4000) - frameMs, 0, samples.Splice{Event: start.Event, Cancels: true}})
		return from
	case style == 6 && !backToBack: // It is repeated with its whole length, or with the time that is left.
		for sent, left := from, p.dice.IntN(2) == 0; sent < b.to-1000; sent += 1000 + p.dice.IntN(2000) {
			if left {
				start.Ms = b.to - sent
			}
			p.messages = append(p.messages, message{sent, 0, start})
		}
		b.events = append(b.events, immediate)
	case style == 7 && !p.sameEvent: // It is signalled in two ways.
		b.events = append(b.events, p.newEvent())
		p.announce(from, start)
		p.announce(from, samples.Splice{Event: *p.lastEvent, Type: placement, Ms: ms})
	case style == 8 && !p.sameEvent: // It has advertisements within it.
		start.Type = placement
		p.announce(from, start)
		for at := from; at+3000 < b.to; at += 3000 {
			p.announce(at, samples.Splice{Event: p.newEvent(), Type: advertisement, Ms: 3000})
			p.announce(at+3000, samples.Splice{Event: *p.lastEvent, Type: advertisement, Ends: true})
		}
	default:
		p.announce(from, start)
		if p.dice.IntN(2) == 0 {
			p.announce(b.to, end)
		}
	}
	p.breaks = append(p.breaks, b)
	return b.to
}

// immediate is among the events of a break that only its repeats would tell a new segmenter of.
const immediate = 0

// cutAt returns the breaks as they are if the encoder is gone at that time.
func (p *programme) cutAt(ms int) (breaks []meantBreak) {
	for _, b := range p.breaks {
		if b.to > ms-2000 {
			b.to, b.lastsTo = min(b.to, ms), b.to+10_000
		}
		if b.from < ms+2000 {
			breaks = append(breaks, b)
		}
	}
	return breaks
}

func (b meantBreak) String() string { return fmt.Sprint(b.events, " from ", b.from, " to ", b.to) }
