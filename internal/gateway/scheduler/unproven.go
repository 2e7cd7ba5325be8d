package scheduler

import "github.com/tombola-live/tombola/internal/media/validate"

// Some checks are called for only once an output is in. Like those that are drawn at the start, they end before the listing.
// See journal/bugs/checks/doubted-output-is-listed.md.

// checkIfUnproven is for an output that nothing speaks against.
func (c *checker) checkIfUnproven(t *task) {
	j := t.job
	// A late result's job may end with nothing to compare it with, and its worker must not know that it is safe.
	if t.state == late && (c.checksAllOf(t.worker) && !j.confirms(t) || c.flip(checkRate)) {
		c.callForCheck(t)
	}
	// A worker's word that the source is damaged would double its channel's cost, so only a referee's output starts that.
	if !t.worker.Referee && c.now.After(j.seg.channel.checkUntil) && validate.Concealed(t.output.Data) && !j.seg.damageDoubted {
		j.seg.damageDoubted = true
		c.callForCheck(t)
	}
}

// callForCheck leaves to a referee's spare time only an output that this gateway will not list.
func (c *checker) callForCheck(t *task) {
	switch j, seg := t.job, t.seg; {
	case j.verdict != nil:
	case seg.isUnwanted(), seg.isGap(), j.closed() && j.accepted == nil:
		c.doubt(t)
	case seg.mayBePublic():
		// It repeats bytes that have had their own draw and may be public, so it could be a copy.
	default:
		t.unproven = true
		c.checkBeforeListing(j)
	}
}

// checkBeforeListing has a referee make the job, or another operator if none has room to spare.
// Senders and workers can cause such checks at will, and must not be able to swamp the referees.
func (c *checker) checkBeforeListing(j *job) {
	j.requireCheck()
	j.spot = j.spot || c.dispatcher.hasSpareReferee(j)
	if !j.seg.isDone() { // Otherwise Review takes it back.
		j.accepted = nil
	}
}
