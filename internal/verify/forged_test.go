package verify_test

import (
	"bytes"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/testutil/prooftest"
	"github.com/tombola-live/tombola/internal/verify"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

// signAgain changes the source of one of a broadcast's entries.
func (b *broadcast) signAgain(t *testing.T, index int, change func(*proof.Source)) {
	p, err := proof.Parse(b.blobs[b.entries[index].Proof])
	require.NoError(t, err)
	network := signers.Network.Key()
	change(&p.Source)
	signers.Broadcaster.Sign(network, &p.Source)
	for i := range p.Receipts {
		p.Receipts[i].Job.Source = proof.Digest(network, &p.Source)
		signers.Worker.Sign(network, &p.Receipts[i])
	}
	signers.Seal(p)
	b.entries[index].Proof = b.keep(canon.Marshal(p))
}

func rewrite(pattern, with string) cdn {
	return func(_ string, body []byte, _ func(string) []byte) []byte {
		if !bytes.Contains(body, []byte("#EXT-X-TARGETDURATION")) {
			return body
		}
		return regexp.MustCompile(pattern).ReplaceAll(body, []byte(with))
	}
}

func TestRefusesEachForgedLineOfALivePlaylist(t *testing.T) {
	forgeHinted := func(path string, body []byte, _ func(string) []byte) []byte {
		if strings.HasSuffix(path, "13.1.ts") {
			return []byte("forged")
		}
		return rewrite(`(?s)#EXT-X-PART:[^\n]*13\.1\.ts.*`, "#EXT-X-PRELOAD-HINT:TYPE=PART,URI=\"720p/13.1.ts\"\n")(path, body, nil)
	}
	for name, c := range map[string]struct {
		cdn  cdn
		want string
	}{
		"a hint at another file":            {rewrite(`13\.2\.ts`, "forged.ts"), "its next part is 720p/13.2.ts"},
		"forged bytes behind a true hint":   {forgeHinted, "segment 13, hinted part 1"},
		"two hints":                         {rewrite(`#EXT-X-PRELOAD`, "#EXT-X-PRELOAD-HINT:TYPE=PART,URI=\"forged.ts\"\n$0"), "repeated"},
		"a report on another host":          {rewrite(`REPORT:URI="`, "$0//elsewhere.invalid/"), "not on the same host"},
		"a report on another channel":       {rewrite(`REPORT:URI="`, "$0../sport/"), "not a rendition of its channel"},
		"a report of another position":      {rewrite(`LAST-MSN=13`, "LAST-MSN=99"), "ends elsewhere"},
		"a report of another part":          {rewrite(`LAST-PART=1`, "LAST-PART=5"), "ends elsewhere"},
		"parts, and no segment yet":         {rewrite(`(?s)#EXT-X-PART:.*`, "#EXT-X-PART:DURATION=0.3,URI=\"//elsewhere.invalid/a.ts\"\n"), "not on the same host"},
		"an older segment on another host":  {rewrite(`720p/10-`, "//elsewhere.invalid/$0"), "not on the same host"},
		"an older segment that is another":  {rewrite(`720p/10-\w+\.ts`, "720p/11.0.ts"), "segment 10: the bytes are not the ones"},
		"a segment from before the channel": {rewrite(`(?s)SEQUENCE:10(.*?SEQUENCE:0\n)`, "SEQUENCE:9${1}#EXTINF:2.000,\nforged.ts\n"), "9.proof answered 404"},
		"no dates":                          {rewrite(`#EXT-X-PROGRAM-DATE-TIME.*\n`, ""), "lost its date"},
		"false durations":                   {rewrite(`#EXTINF:2`, "#EXTINF:1"), "segment 10: the playlist gives it 1s, and its source was signed for 2s"},
		"two durations":                     {rewrite(`#EXTINF`, "#EXTINF:9,\n$0"), "repeated"},
		"two sequence numbers":              {rewrite(`#EXT-X-MEDIA-SEQ`, "#EXT-X-MEDIA-SEQUENCE:1\n$0"), "repeated"},
		"an end in the middle":              {rewrite(`720p/10-\w+\.ts\n`, "$0#EXT-X-ENDLIST\n"), "out of its place"},
		"another target duration":           {rewrite(`TARGETDURATION:2`, "${0}00"), "has #EXT-X-TARGETDURATION:200"},
		"a discontinuity that was dropped":  {rewrite(`#EXT-X-DISCONTINUITY\n`, ""), "segment 12: its source was signed as following a discontinuity"},
		"a discontinuity that was added":    {rewrite(`720p/10-\w+\.ts\n`, "$0#EXT-X-DISCONTINUITY\n"), "segment 11: the playlist has a discontinuity"},
		"one before the open parts":         {rewrite(`720p/12-\w+\.ts\n`, "$0#EXT-X-DISCONTINUITY\n"), "segment 13: the playlist has a discontinuity"},
		"earlier dates":                     {rewrite(`T08:`, "T07:"), "segment 10: the playlist dates it"},
		"later dates":                       {rewrite(`T08:`, "T09:"), "segment 11: the playlist dates it"},
		"parts that are too long":           {rewrite(`DURATION=0\.333`, "DURATION=0.9"), "segment 10, part 2: the playlist has it end"},
		"parts that are too short":          {rewrite(`DURATION=0\.333`, "DURATION=0.1"), "segment 10, part 2: the playlist has it end"},
		"a false keyframe":                  {rewrite(`12\.1\.ts"`, "$0,INDEPENDENT=YES"), "segment 12, part 1: the playlist says that a player can start"},
		"nothing":                           {},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			b := newBroadcastInParts()
			for i := range b.entries {
				b.entries[i].Time = prooftest.Time + 2000*uint64(i)
			}
			b.entries[2].Discontinuity = true
			b.signAgain(t, 2, func(s *proof.Source) { s.Discontinuity = true })
			if _, err := verifyParts(t, b, c.cdn); c.cdn == nil {
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, c.want)
			}
		})
	}
}

func TestPassesANewBroadcastsDiscontinuityAndAFastSendersDates(t *testing.T) {
	t.Parallel()
	b := newBroadcastInParts()
	for i := range b.entries {
		b.entries[i].Time = prooftest.Time + 600_000 + 1980*uint64(i)
	}
	b.entries[2].Discontinuity = true
	b.signAgain(t, 2, func(s *proof.Source) { s.Broadcast++ })
	_, err := verifyParts(t, b, nil)
	require.NoError(t, err)
}

func TestPassesOverASegmentThatLeftBeforeItsProofWasFetched(t *testing.T) {
	t.Parallel()
	var reloaded atomic.Bool
	base := serve(t, func(path string, body []byte, _ func(string) []byte) []byte {
		if strings.HasSuffix(path, "720p.m3u8") && !reloaded.Swap(true) {
			return rewrite(`(?s)SEQUENCE:10(.*?SEQUENCE:0\n)`, "SEQUENCE:9${1}#EXTINF:2.000,\n720p/9-00.ts\n")(path, body, nil)
		}
		return body
	})
	_, err := verify.Run(t.Context(), verify.Options{URL: base + "news/index.m3u8", Network: signers.Network.Key(), Segments: 2})
	require.NoError(t, err)
}
