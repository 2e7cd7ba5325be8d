package pipeline

import (
	"flag"
	"regexp"
	"testing"

	"github.com/tombola-live/tombola/internal/testutil/mutant"
)

// Each fault takes a build of its own, so this is for after a change to the stories or their checks.
var plantCueFaults = flag.Bool("plant-cue-faults", false, "check that the stories of cues catch planted faults")

var cueFaults = map[string]mutant.Edit{
	"a source repeats no marks":        {File: "internal/ingest/segmenter/marks.go", Old: "return m.past && !m.Valid()", New: "return m.past"},
	"a spare loses its items":          {File: "internal/ingest/segmenter/recut.go", Old: "taken = append(taken, c)", New: "_ = c"},
	"a mark is sent only when due":     {File: "internal/gateway/pipeline/cues.go", Old: "if i > heard || m.AtMs > -proof.MaxDurationMs/2 {", New: "if i+heard < 99 && m.AtMs < 1000 {"},
	"items do not wait for a rung":     {File: "internal/gateway/pipeline/cues.go", Old: "len(own)+len(added) > 0 &&", New: "false &&"},
	"a gap keeps its items":            {File: "internal/ledger/playlist/unseen.go", Old: "earlier == nil || earlier.Gap()", New: "earlier == nil && !r.Entry.Gap()"},
	"a gap's items are taken twice":    {File: "internal/ledger/playlist/posts.go", Old: "!q.has(item.Id) && ", New: ""},
	"posts overtake each other":        {File: "internal/ledger/playlist/carriers.go", Old: "offered != nil && p.waits()", New: "false && p.waits()"},
	"any listing stands":               {File: "internal/ledger/playlist/carriers.go", Old: "!slices.EqualFunc(cues.BreakMarks(due.Cues), listing.BreakCues, cues.Equal) ||", New: "len(cues.BreakMarks(due.Cues)) > 2 ||"},
	"a snapshot loses waiting marks":   {File: "internal/ledger/playlist/adbreaks/snapshot.go", Old: "pbconv.Slice(t.waiting, mark.proto)", New: "nil"},
	"a correction replaces nothing":    {File: "internal/ledger/playlist/adbreaks/marks.go", Old: "slices.DeleteFunc(t.waiting, m.replaces)", New: "t.waiting"},
	"a repeat starts a break":          {File: "internal/ledger/playlist/adbreaks/marks.go", Old: "m.Kind == proof.BreakStart && e.isRepeatedBy(&m)", New: "false"},
	"any end ends the break":           {File: "internal/ledger/playlist/adbreaks/marks.go", Old: "min(e.untilMs, m.AtMs); e.current {", New: "min(e.untilMs, m.AtMs); true {"},
	"nothing lies within a break":      {File: "internal/ledger/playlist/adbreaks/marks.go", Old: "case underWay && m.Depth > b.depth", New: "case false && m.Depth > b.depth"},
	"an absence takes no time":         {File: "internal/ledger/playlist/adbreaks/timeline.go", Old: "t.skip(int64(min(s.SignedMs-t.signedMs, proof.MaxMarkMs)))", New: ""},
	"a restart ends nothing":           {File: "internal/ledger/playlist/adbreaks/timeline.go", Old: "t.restarting && s.Position >= t.programmeFrom", New: "false"},
	"a standby ends the break":         {File: "internal/ledger/playlist/notices.go", Old: "cmd.Sender.Reason.fromStandby() || cmd.Sender.Follows == last", New: "false"},
	"an ended playlist leaves it":      {File: "internal/ledger/playlist/breaks.go", Old: "q.endedAt, ch.shown.CutBreak =", New: "q.endedAt, _ ="},
	"an election drops posts":          {File: "internal/ledger/playlist/machine.go", Old: "ch.oldSenders.forgetUploadDates()", New: "ch.cues.posts = nil"},
	"an end in a window drops posts":   {File: "internal/ledger/playlist/reconnect.go", Old: "r.finished = max(m.now, 1)", New: "if r.finished = max(m.now, 1); r.Window > 0 { ch.cues.posts = nil }"},
	"a clip leaves it open":            {File: "internal/recording/library/media.go", Old: "string(cutEnd(texts))+", New: ""},
	"verify excuses every planned end": {File: "internal/verify/breaks.go", Old: "(closes && end.PlannedMs != 0 || !b.mayBeForgotten && (closes || start != nil))", New: "start != nil"},
}

func TestTheStoriesOfCuesCatchPlantedFaults(t *testing.T) {
	if !*plantCueFaults {
		t.Skip("it needs -plant-cue-faults")
	}
	for name, edit := range cueFaults {
		t.Run(name, func(t *testing.T) {
			output := mutant.Test(t, "./internal/gateway/pipeline", "TestEachCueIsListedOnce", []mutant.Edit{edit})
			t.Logf("%d stories catch it", len(regexp.MustCompile(`--- FAIL: \w+/`).FindAllString(output, -1)))
		})
	}
}
