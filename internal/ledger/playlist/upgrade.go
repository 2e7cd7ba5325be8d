package playlist

import "github.com/tombola-live/tombola/proof/canon"

// Logs of versions 1 and 2, and snapshots of version 1, know no holders. Both are read as if a position's first
// opener held it throughout, so a replica that replays an old log agrees with one that restores an old snapshot.

type commandV2 Command

func (old *commandV2) Fields(c *canon.Codec) {
	cmd := (*Command)(old)
	cmd.fieldsV2(c)
	if cmd.Op > OpSkip {
		cmd.Op = 0 // It was refused as invalid.
	}
	cmd.waits, cmd.Checked, cmd.released = cmd.Op == OpOpen, cmd.Op == OpDecide, true
}

type commandV3 Command

func (old *commandV3) Fields(c *canon.Codec) {
	cmd := (*Command)(old)
	cmd.released = true
	if cmd.fieldsV3(c); cmd.Op > OpCollect {
		cmd.Op = 0
	}
}

type commandV4 Command

func (old *commandV4) Fields(c *canon.Codec) {
	cmd := (*Command)(old)
	if cmd.fieldsV4(c); cmd.Op > OpNote {
		cmd.Op = 0
	}
}

func decodeCommands[T commandV2 | commandV3 | commandV4, P interface {
	*T
	canon.Value
}](c *canon.Codec) []Command {
	var old []T
	canon.List[T, P](c, &old, MaxCommands)
	commands := make([]Command, len(old))
	for i := range old {
		commands[i] = Command(old[i])
		commands[i].beforeV5 = true
	}
	return commands
}

type slotV1 slot

func (old *slotV1) Fields(c *canon.Codec) {
	(*slot)(old).fieldsV1(c)
	old.holder = old.ingested.Clock
}

type slotV2 slot

func (old *slotV2) Fields(c *canon.Codec) {
	(*slot)(old).fieldsV2(c)
	old.exposed = old.contested
}

type slotV3 slot

func (old *slotV3) Fields(c *canon.Codec) { (*slot)(old).fieldsV3(c) }

func decodeSlots[T slotV1 | slotV2 | slotV3, P interface {
	*T
	canon.Value
}](c *canon.Codec) (slots []slot) {
	var old []T
	canon.List[T, P](c, &old, MaxAhead)
	for i := range old {
		slots = append(slots, slot(old[i]))
	}
	return slots
}

type entryV1 Entry

func (old *entryV1) Fields(c *canon.Codec) { (*Entry)(old).fieldsV1(c) }

func decodeChangeV1(c *canon.Codec) *Change {
	var change Change
	var old []entryV1
	change.fieldsV1(c)
	canon.List(c, &old, 2*MaxEntries)
	for i := range old {
		change.added = append(change.added, Entry(old[i]))
	}
	return &change
}

// Before log 5 and snapshot 4, a group had one queue, which one gateway at a time delivered from its start.

type noticeV3 Notice

func (old *noticeV3) Fields(c *canon.Codec) { (*Notice)(old).fieldsV3(c) }

func (o *outbox) decodeV3(c *canon.Codec) {
	var old []noticeV3
	canon.List(c, &old, maxNotices)
	for _, n := range old {
		o.letters[broadcastQueue] = append(o.letters[broadcastQueue], letter{Notice: Notice(n)})
	}
	o.fieldsV3(c)
}

func (o *outbox) collectV4(now Time, cmd *Command) {
	queue := &o.letters[broadcastQueue]
	for len(*queue) > 0 && (*queue)[0].Number < uint64(cmd.Position) {
		*queue, o.until = (*queue)[1:], 0
	}
	if len(*queue) > 0 && now >= o.until {
		o.collector, o.until = cmd.Ingested.Clock, now.Add(collectorTerm)
	}
}

// firstRevision is where a channel's count begins since log version 5. No earlier count has come near it.
const firstRevision = 1 << 40

// levelRevisions brings replicas to one count. 19020d4 counted fewer changes than a replay of its log does, so each
// replica's depends on where its last snapshot of that release was.
func (m *Machine) levelRevisions() {
	for _, ch := range m.channels {
		ch.shown.revision = max(ch.shown.revision, firstRevision)
	}
}
