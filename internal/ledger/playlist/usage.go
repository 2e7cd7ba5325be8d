package playlist

import (
	"cmp"
	"slices"
)

// KeptHours is how many of a channel's hours on air are kept apart, beside the newest. Older ones are kept as one sum.
// It leaves a month in which to bill the one before.
const KeptHours = 62 * 24

// oldKeptHours is for the logs and snapshots from before version 6.
const oldKeptHours = 7 * 24

// A Usage is the time that was listed with a rendition in one hour, and the price of those renditions.
type Usage struct {
	// Hour counts from 1970. It is 0 for the sum of old hours.
	Hour      uint32
	Ms, Price uint64
}

func (u *Usage) include(other Usage) { u.Ms, u.Price = u.Ms+other.Ms, u.Price+other.Price }

// A History is all of a channel's usage. A copy of it never changes.
type History struct {
	old, newest Usage
	// closed only ever grows at its end. Wrong clocks may leave it out of order.
	closed []Usage
}

// add counts a listing at the one moment when its position is decided.
func (h *History) add(u Usage) {
	switch {
	case u.Hour == 0: // A replica that restored a snapshot of such a log has not counted it.
		return
	case u.Hour == h.newest.Hour:
		h.newest.include(u)
		return
	case h.newest.Hour != 0:
		h.closed = append(h.closed, h.newest)
	}
	h.newest = u
	h.keep(KeptHours)
}

func (h *History) keep(hours int) {
	for len(h.closed) > hours {
		h.old.include(h.closed[0])
		h.closed = h.closed[1:]
	}
}

// Latest is the last of ByHour, but costs no sorting. It is zero if there is none.
func (h *History) Latest() Usage {
	hour := h.newest.Hour
	for _, u := range h.closed {
		hour = max(hour, u.Hour)
	}
	return h.total(hour)
}

// ByHour returns each hour with any usage once, in order.
func (h *History) ByHour() (hours []Usage) {
	all := append([]Usage{h.old, h.newest}, h.closed...)
	slices.SortFunc(all, func(a, b Usage) int { return cmp.Compare(a.Hour, b.Hour) })
	for _, u := range all {
		if last := len(hours) - 1; last >= 0 && hours[last].Hour == u.Hour {
			hours[last].include(u)
		} else if u.Ms > 0 {
			hours = append(hours, u)
		}
	}
	return hours
}

// joinedWith returns the higher total of each hour, for two copies of one channel's usage.
func (h History) joinedWith(other History) History {
	if other.ms() > h.ms() {
		h, other = other, h
	}
	h.closed = slices.Clip(h.closed)
	have := h.ByHour()
	for _, u := range other.ByHour() {
		i, found := slices.BinarySearchFunc(have, u, func(a, b Usage) int { return cmp.Compare(a.Hour, b.Hour) })
		if isInOldSum := u.Hour == 0 || !found && i == 1 && have[0].Hour == 0; !isInOldSum && (!found || u.Ms > have[i].Ms) {
			h.raise(u)
		}
	}
	return h
}

// raise brings an hour's total up to this one.
func (h *History) raise(total Usage) {
	if had := h.total(total.Hour); total.Ms > had.Ms {
		h.add(Usage{total.Hour, total.Ms - had.Ms, total.Price - min(had.Price, total.Price)})
	}
}

func (h *History) ms() uint64 {
	sum := h.old.Ms + h.newest.Ms
	for _, u := range h.closed {
		sum += u.Ms
	}
	return sum
}
