package playlist

import (
	"cmp"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/proof"
)

var update = flag.Bool("update", false, "rewrite the transcripts' answers")

// TestTranscripts plays testdata/*.txt on one channel. Each line is "step -> answer | playlist":
//
//	start NONCE                    open BROADCAST POSITION SOURCE
//	end BROADCAST NEXT             list BROADCAST POSITION SOURCE      gap BROADCAST POSITION SOURCE
//	skip BROADCAST NEXT            lease, note, dispute or abort BROADCAST POSITION HEADER
//	bar ENDS                       claim (the uploads)      ask (who has them)      tried MS (an upload was first sent that long ago)
//	wait MS                        elect MS (a new epoch, after an outage that long)      stale (a batch of the old epoch)
//
// Options are age=MS, ms=DURATION, hold=MS, via=GATEWAY, break=1, waits=1 (its holder is not gone), checked=1 (or 2, by referees), upload=SERIAL, hash=N, part=INDEX, last=1,
// epoch=N, displaces=GATEWAY, renew=1, follows=BROADCAST, unread=MS, yields=1, gone=1, ends=N, partial=1, sole=1, stale=1, suspended=1, fresh=1, and for elect, lost=GATEWAY
// and wall=MS (what the wall clock of this leader and the next read at the start).
// In a playlist, "4" is listed, "4g" is a gap, "/4" follows a discontinuity and "(4)" is removed.
func TestTranscripts(t *testing.T) {
	files, err := filepath.Glob("testdata/*.txt")
	require.NoError(t, err)
	require.NotEmpty(t, files)
	for _, file := range files {
		t.Run(filepath.Base(file), func(t *testing.T) {
			want, err := os.ReadFile(file)
			require.NoError(t, err)
			var got strings.Builder
			l := newLeader()
			for line := range strings.Lines(string(want)) {
				step, _, _ := strings.Cut(line, "->")
				if step = strings.TrimSpace(step); step == "" || step[0] == '#' {
					got.WriteString(line)
					continue
				}
				answer := l.play(t, strings.Fields(step))
				fmt.Fprintf(&got, "%-28s -> %-12s | %s\n", step, answer, describe(l.machine.View("c")))
				l.restart(t)
			}
			if *update {
				require.NoError(t, os.WriteFile(file, []byte(got.String()), 0o644))
				return
			}
			require.Equal(t, string(want), got.String())
		})
	}
}

func (l *leader) play(t require.TestingT, words []string) string {
	number := func(s string) int64 {
		n, err := strconv.ParseInt(s, 10, 64)
		require.NoError(t, err)
		return n
	}
	option := map[string]int64{"ms": 2000, "hold": 30_000, "via": 1}
	for _, word := range words {
		if name, value, ok := strings.Cut(word, "="); ok {
			option[name] = number(value)
		}
	}
	via := uint64(option["via"])
	cmd := l.from(&pb.Command{Channel: "c"}, via, option["age"])
	switch words[0] {
	case "wait":
		l.wait(number(words[1]))
		return "ok"
	case "elect":
		l.wall = cmp.Or(option["wall"], l.wall)
		l.elect(number(words[1]), uint64(option["lost"]))
		return "ok"
	case "stale":
		return fmt.Sprint("void=", l.machine.Apply(&pb.Batch{Epoch: l.epoch - 1, Elapsed: 1 << 30}).Void)
	case "start":
		cmd.Op = newStart("c", words[1]).Op
		cmd.GetStart().UploadEpoch = uint64(option["epoch"])
		cmd.GetStart().Sender = Sender{uint32(option["unread"]), uint64(option["follows"]), option["yields"] == 1, option["gone"] == 1, uint64(option["ends"]), 0, 0, Switch{}}.Proto()
	case "claim":
		claim := UploadClaim{fmt.Sprint("gw", via), fmt.Sprint("gw", option["displaces"]), option["renew"] == 1, nil, nil}
		cmd.Op = &pb.Command_UploadClaim{UploadClaim: claim.Proto()}
	case "tried":
		try := FirstTry{Serial: uint64(option["upload"]), Hash: uint64(option["hash"]), Age: time.Duration(number(words[1])) * time.Millisecond}
		cmd.Op = &pb.Command_UploadClaim{UploadClaim: UploadClaim{FirstTry: &try}.Proto()}
	case "ask":
		cmd.Op = &pb.Command_UploadClaim{UploadClaim: new(pb.UploadClaim)}
	case "bar":
		cmd = newControl("c", ChannelControl{Ends: uint64(number(words[1])), Suspended: option["suspended"] == 1, Fresh: option["fresh"] == 1})
	case "end":
		cmd = newEnd("c", uint64(number(words[1])), proof.Position(number(words[2])))
	case "skip":
		cmd = newSkip("c", uint64(number(words[1])), proof.Position(number(words[2])))
	default:
		position := proof.Position(number(words[2]))
		cmd = l.openOf("c", uint64(number(words[1])), position, words[3], via, option["age"])
		seg := SegmentOf(cmd)
		seg.DurationMs, seg.Discontinuity = uint32(option["ms"]), option["break"] == 1
		if serial := uint64(option["upload"]); serial != 0 {
			seg.Part = (&UploadPart{uint64(option["epoch"]), serial, UploadFile{Number: serial, Hash: 1}, uint32(option["part"]), option["last"] == 1}).Proto()
		}
		if option["waits"] == 0 {
			cmd.Displaces = l.holder("c", position)
		}
		cmd = l.playSegment(words[0], cmd, option)
	}
	r := l.apply(cmd).Results[0]
	switch {
	case r.Refusal != 0:
		return []string{"", "FENCED", "CONFLICT", "TOO-LATE", "UNKNOWN", "TOO-FAR", "EXPIRED", "INVALID", "TAKEN-OVER", "DISPUTED", "SUSPENDED", "STALE", "REPLAYED", "GAP", "ON-ITS-WAY", "YIELDS", "UNSURE", "ALIKE", "NOT-OWNER"}[r.Refusal]
	case r.Uploads != nil:
		return describeUploads(r.Uploads)
	case r.Behind != 0:
		return fmt.Sprint("behind ", r.Behind)
	case cmd.GetStart() != nil:
		return fmt.Sprintf("#%d at %d", r.Broadcast.Number, r.Broadcast.Next)
	case r.Reopened:
		return "reopened"
	case r.Entry == nil:
		return "ok"
	case r.Entry.Gap():
		return fmt.Sprintf("gap %d ms", r.Entry.DurationMs)
	default:
		return "listed " + r.Entry.Holders[0]
	}
}

// playSegment turns an Open into the step's command.
func (l *leader) playSegment(step string, cmd *pb.Command, option map[string]int64) *pb.Command {
	if step == "list" {
		listing := listingBy(fmt.Sprint("gw", option["via"]))
		listing.Renditions = listing.Renditions[option["partial"]:]
		cmd = decideOf(cmd, listing, l.machine.Now()+playview.Time(option["hold"]))
	} else {
		cmd = as(step, cmd)
	}
	switch op := cmd.Op.(type) {
	case *pb.Command_Open:
		op.Open.Sole = option["sole"] == 1
	case *pb.Command_Decide:
		op.Decide.Checked, op.Decide.Refereed = option["checked"] >= 1, option["checked"] == 2
		op.Decide.Sole, op.Decide.Stale = option["sole"] == 1, option["stale"] == 1
	}
	return cmd
}

// describeUploads gives the owner and its epoch, and then what has become of each upload.
func describeUploads(u *Uploads) string {
	text := fmt.Sprintf("%s@%d", u.Owner, u.Epoch)
	if u.HandedOver {
		text += " handed-over"
	}
	if u.Ordered {
		text += " ordered"
	}
	for _, r := range u.Records {
		state := "broken"
		switch {
		case r.Resumable:
			state = fmt.Sprint("resumable-at-", r.At)
		case r.Pending:
			state = "pending"
		case r.Gap:
			state = "gap"
		case r.Whole() && r.Partial:
			state = "partial"
		case r.Whole():
			state = "whole"
		}
		text += fmt.Sprintf(" %d:%s", r.Serial, state)
	}
	return text
}

func describe(v *playview.View) string {
	if v == nil {
		return "none"
	}
	words := []string{fmt.Sprintf("first=%d breaks=%d", v.First, v.Discontinuities)}
	for _, e := range v.Removed {
		words = append(words, fmt.Sprintf("(%d)", e.Position))
	}
	for _, e := range v.Entries {
		word := fmt.Sprint(e.Position)
		if e.Discontinuity {
			word = "/" + word
		}
		if e.Gap() {
			word += "g"
		}
		words = append(words, word)
	}
	if v.Ended {
		words = append(words, "END")
	}
	return strings.Join(words, " ")
}
