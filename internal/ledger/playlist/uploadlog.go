package playlist

import (
	"cmp"
	"slices"
	"time"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/proof"
)

// This file gives a channel's uploads one owner, and binds each position to its upload. The owner decides which
// uploads to list, and in which order. The group fences any earlier owner, and keeps the record for the next.

const (
	// An owner that has had no upload for ownerLapse loses the channel to any gateway that asks.
	ownerLapse = 20 * time.Second
	// uploadRecordLife is how long after a channel's last upload its record is kept.
	uploadRecordLife = 10 * time.Minute
)

// An uploadLog is what a channel keeps of its uploads.
type uploadLog struct {
	// The owner is one start of a gateway: its name, and its clock.
	owner      string
	clock      uint64
	epoch      uint64
	handedOver bool
	// heard is when an upload last had a position, or its owner last asked.
	heard playview.Time
	// broadcast is the newest that an upload began, and ordered says that `channel end` has ended that.
	broadcast uint64
	ordered   bool
	records   []storedUpload // by serial
	// waived came after them, and needs no position. Its Serial is 0 if there is none.
	waived storedUpload
	ended  endedUploaders
}

// A storedUpload's Age is how long before the group's clock began it arrived.
type storedUpload struct {
	UploadRecord
	arrived playview.Time
}

// A binding names the part of an upload that has a position, and the epoch of the owner that works on it. It is zero for a stream's segment.
type binding struct {
	serial, epoch uint64
	index         uint32
}

func (u uploadLog) clone() uploadLog {
	u.records = slices.Clone(u.records)
	return u
}

// find returns where the record with this serial is, or belongs.
func (u *uploadLog) find(serial uint64) (index int, found bool) {
	return slices.BinarySearchFunc(u.records, serial, func(r storedUpload, serial uint64) int { return cmp.Compare(r.Serial, serial) })
}

// expires returns when the records are dropped.
func (u *uploadLog) expires() playview.Time {
	if len(u.records) == 0 {
		return never
	}
	return u.heard.Add(uploadRecordLife)
}

func (u *uploadLog) expire(now playview.Time) {
	if u.expires() <= now {
		u.records, u.waived = nil, storedUpload{}
	}
}

// age adds to each record the time that the group's clock did not count.
func (u *uploadLog) age(outage playview.Time) {
	for i := range u.records {
		u.records[i].backdate(outage)
	}
	if u.waived.Serial != 0 {
		u.waived.backdate(outage)
	}
}

func (r *storedUpload) backdate(by playview.Time) {
	const oldest = 24 * time.Hour // A wall clock may be years off.
	r.Age = min(r.Age+min(by, r.arrived.Add(oldest)).Since(r.arrived), oldest)
	r.arrived -= min(r.arrived, by)
}

// waive takes the owner's word that an upload needs no position, unless a later one has one already.
func (u *uploadLog) waive(now playview.Time, r UploadRecord, clock uint64) {
	if i, _ := u.find(r.Serial); clock == u.clock && i > 0 && i == len(u.records) {
		u.waived = storedUpload{UploadRecord{Serial: r.Serial, Broadcast: r.Broadcast, File: r.File}, now - min(now, playview.Time(0).Add(r.Age))}
	}
}

// claimUploads is channel.claimUploads, which also makes gaps of the positions that an epoch leaves with no file. Nobody can take those any more.
func (m *Machine) claimUploads(ch *channel, claim *pb.UploadClaim, clock uint64) *Uploads {
	if m.version >= version7 && claim.Waived != nil {
		ch.uploadLog.waive(m.now, uploadRecordOf(claim.Waived), clock)
	}
	before := ch.uploadLog.epoch
	answer := ch.claimUploads(m.now, claim, clock)
	for i := range ch.pending {
		if m.version >= version7 && answer.Epoch != before && answer.Uploaded && ch.pending[i].idle() {
			ch.gap(m.now, i)
		}
	}
	answer.Uploaded = answer.Uploaded || answer.OnAir && m.mustStartAgain(ch) // A restore forgets who was sending.
	answer.EndedUploaders = ch.uploadLog.ended.at(m.date)
	return answer
}

// claimUploads answers an UploadClaim from the gateway with this clock.
func (ch *channel) claimUploads(now playview.Time, claim *pb.UploadClaim, clock uint64) *Uploads {
	u := &ch.uploadLog
	idle := now.Since(u.heard)
	vacant := u.owner == "" || idle >= ownerLapse
	if claim.Gateway != "" && (vacant || u.owner == claim.Gateway || u.owner == claim.Displaces) {
		changes := u.owner != claim.Gateway || u.clock != clock
		if changes || claim.Renew {
			u.epoch++
		}
		u.handedOver = u.handedOver || changes && !vacant
		u.owner, u.clock, u.heard = claim.Gateway, clock, now
	}
	if claim.FirstTry != nil {
		ch.backdateUpload(now, claim.FirstTry)
	}
	answer := &Uploads{
		Owner: u.owner, Epoch: u.epoch, HandedOver: u.handedOver, Broadcast: playview.Broadcast{Number: ch.broadcast.Number, Next: ch.next()},
		Quiet: now.Since(ch.heard), Idle: idle,
	}
	if ch.hasBroadcast() {
		answer.OnAir, answer.Ended = ch.phase == onAir && ch.reconnect.slates.count == 0, ch.phase == ended
		answer.Uploaded = u.broadcast == ch.broadcast.Number
		answer.Ordered = answer.Uploaded && u.ordered
	}
	for i := range u.records {
		answer.Records = append(answer.Records, ch.describeUpload(now, &u.records[i]))
	}
	if waived := u.waived.UploadRecord; waived.Serial != 0 {
		waived.Age += now.Since(u.waived.arrived)
		answer.Waived = &waived
	}
	return answer
}

// backdateUpload gives an upload's first position the deadline of its first try, if that is sooner.
func (ch *channel) backdateUpload(now playview.Time, try *pb.FirstTry) {
	record, found := ch.uploadLog.find(try.Serial)
	first := slices.IndexFunc(ch.pending, func(s slot) bool { return s.binding.serial == try.Serial && s.binding.index == 0 })
	if !found || first < 0 || ch.uploadLog.records[record].File.Hash != try.Hash {
		return
	}
	s := &ch.pending[first]
	deadline := min(s.deadline, deadlineAt(now, 0, int64(try.AgeMs)))
	if s.opened() {
		s.ingested.Ms -= int64(s.deadline - deadline) // A new leader works the deadline out from this.
	}
	s.deadline = deadline
}

func (ch *channel) describeUpload(now playview.Time, stored *storedUpload) UploadRecord {
	r := stored.UploadRecord
	r.Age += now.Since(stored.arrived)
	decided := false
	for i := range ch.pending {
		s := &ch.pending[i]
		if s.binding.serial != r.Serial {
			continue
		}
		r.Pending, decided = true, decided || s.decided
		r.Placed.add(s)
		if s.binding.index == 0 {
			r.Resumable, r.At = true, s.entry.Position
		}
	}
	r.Resumable = r.Resumable && !decided && r.Broadcast == ch.broadcast.Number && ch.phase == onAir
	return r
}

// noteStart takes a broadcast that has begun.
func (u *uploadLog) noteStart(broadcast uint64, cmd *start) {
	if u.ordered, u.handedOver = false, false; cmd.UploadEpoch != 0 {
		u.broadcast = broadcast
	}
}

// takeUploadPart runs a Lease, an Open, a Decide or a GapReport for a part of an upload, and binds the position to that.
func (ch *channel) takeUploadPart(now playview.Time, cmd *pb.Command, seg *segment, run func() Result) Result {
	if refusal := ch.admitUploadPart(seg, cmd.GetGapReport() == nil); refusal != 0 {
		return Result{Refusal: refusal}
	}
	result := run()
	if s := ch.slot(seg.Position); s == nil || s.source != seg.Source && s.lease.header != seg.Source {
		return result
	}
	age := playview.Time(seg.AgeMs)
	if cmd.GetLease() != nil || cmd.GetGapReport() != nil { // These are dated by the segment's beginning.
		age -= min(age, playview.Time(seg.DurationMs))
	}
	ch.slot(seg.Position).binding = seg.Part.binding()
	ch.recordUploadPart(seg, now-min(now, age))
	ch.uploadLog.heard = now
	return result
}

// endsEarlyTooLate reports whether an earlier owner would end a leased part before its time, in mid-file. The next owner goes on from where that was to end.
func (ch *channel) endsEarlyTooLate(seg *segment) bool {
	s := ch.slot(seg.Position)
	return s != nil && s.leased() && seg.Part.Epoch != ch.uploadLog.epoch && !seg.Part.Last && seg.DurationMs < s.entry.DurationMs
}

// locateUpload notes where an upload ends, if the segment is its last part and has that position.
func (ch *channel) locateUpload(seg *segment) {
	s := ch.slot(seg.Position)
	if i, found := ch.uploadLog.find(seg.Part.Serial); found && seg.Part.Last && s != nil && s.binding == seg.Part.binding() {
		ch.uploadLog.records[i].Next = seg.Position + 1
	}
}

func (p *UploadPart) binding() binding { return binding{p.Serial, p.Epoch, p.Index} }

// admitUploadPart lets any gateway finish a position that it has, and only the owner take one.
// That may be one which an earlier owner gave to the same part.
func (ch *channel) admitUploadPart(seg *segment, mayTakeOver bool) playview.Refusal {
	s, wanted := ch.slot(seg.Position), seg.Part.binding()
	source, _ := ch.lookUp(seg.Position)
	switch {
	case source == seg.Source, s != nil && s.binding == wanted:
		return 0
	case wanted.epoch != ch.uploadLog.epoch:
		return playview.ErrNotOwner
	case s == nil, s.binding == binding{}:
		return 0
	case s.binding.serial != wanted.serial, s.binding.index != wanted.index, s.decided, !mayTakeOver, seg.Broadcast != ch.broadcast.Number:
		return playview.ErrConflict
	}
	s.handTo(seg.Ingested.Clock)
	return 0
}

// handTo frees an undecided position of its source, for another gateway's copy of the same upload. The deadline stays.
// The last holder's workers may have had the trailer, so the position's outputs must now be checked.
func (s *slot) handTo(gateway uint64) {
	s.deadline = min(s.deadline, s.expires())
	s.source, s.lease, s.ageUnknown = proof.Hash{}, lease{}, false
	s.holder, s.contested, s.exposed = gateway, true, true
}

func (ch *channel) recordUploadPart(seg *segment, arrived playview.Time) {
	u, part := &ch.uploadLog, seg.Part
	i, found := u.find(part.Serial)
	if !found {
		first := seg.Position == ch.broadcast.Next
		u.records = slices.Insert(u.records, i, storedUpload{UploadRecord: UploadRecord{Serial: part.Serial, Broadcast: seg.Broadcast, First: first}})
		u.handedOver, u.waived, u.ended = false, storedUpload{}, u.ended.followedBy(seg.Broadcast, &part.File)
	}
	r := &u.records[i]
	if r.File.Hash == 0 {
		r.File, r.arrived, r.Age = part.File, arrived, 0
	}
	if part.Last {
		r.Parts = part.Index + 1
	}
	u.records = slices.Delete(u.records, 0, max(len(u.records)-RememberedUploads, 0))
}

// recordShown counts a position that viewers can now see.
func (ch *channel) recordShown(s *slot, version uint32) {
	i, found := ch.uploadLog.find(s.binding.serial)
	if !found {
		return
	}
	r := &ch.uploadLog.records[i]
	if version >= version7 {
		r.Placed.add(s)
	}
	if s.entry.Gap() {
		r.Gap = true
		return
	}
	r.Listed++
	r.Partial = r.Partial || s.entry.Lacks(ch.ladder)
}
