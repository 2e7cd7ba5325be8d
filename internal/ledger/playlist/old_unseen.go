package playlist

// Frozen: before version 7, a channel's unseen listings were one sum, with the epoch and the position of the last.

func (m *Machine) sumUnseen(ch *channel, l unseenListing) {
	sum := &ch.unseen.sum
	if sum.position < ch.shown.next() || sum.Hour != l.Hour {
		*sum = unseenListing{Usage: Usage{Hour: l.Hour}}
	}
	sum.include(l.Usage)
	sum.epoch, sum.position = m.epoch, max(sum.position, l.position)
}
