package verify_test

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/internal/testutil/prooftest"
	"github.com/tombola-live/tombola/internal/verify"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

var tables = bytes.Repeat([]byte("T"), mpegts.TablesBytes)

func slice(position proof.Position, index int) []byte {
	return fmt.Appendf(nil, "%188s", fmt.Sprint("slice ", position, ".", index))
}

func servedPart(channel string, position proof.Position, index int, media []byte) []byte {
	return slices.Concat(media, signers.ProvePart(channel, position, index, index == 2, media).Packets())
}

// newBroadcastInParts has 720p alone: positions 10 to 12 in three parts each, and two parts of 13.
func newBroadcastInParts() *broadcast {
	b := &broadcast{blobs: map[proof.Hash][]byte{}}
	for position := proof.Position(10); position <= 13; position++ {
		whole := slices.Clone(tables)
		for index := range 3 {
			whole = append(whole, slice(position, index)...)
			served := b.keep(servedPart("news", position, index, slices.Concat(tables, slice(position, index))))
			b.parts = append(b.parts, playview.Part{Position: position, Index: index, DurationMs: 333, Renditions: []playview.PartRendition{{Name: "720p", Hash: served}}})
		}
		e := playview.Entry{Position: position, DurationMs: 2000, Listing: playview.Listing{Time: prooftest.Time}}
		e.Proof = b.keep(canon.Marshal(signers.Prove("news", position, false, whole)))
		e.Renditions = []playview.Rendition{{Name: "720p", Hash: b.keep(whole), Width: 1280, Height: 720, Codecs: "avc1.64001f"}}
		b.entries = append(b.entries, e)
	}
	b.parts = b.parts[:len(b.parts)-1]
	return b
}

func (b *broadcast) ReadPart(ctx context.Context, channel string, position proof.Position, _ int) (*playview.View, error) {
	return b.Read(ctx, channel, &position)
}

func (b *broadcast) LendPart(_ context.Context, _ string, _ *playview.Part, r *playview.PartRendition, _ func()) ([][]byte, func(), error) {
	return [][]byte{b.blobs[r.Hash]}, func() {}, nil
}

func verifyParts(t *testing.T, b *broadcast, alter cdn) (verify.Report, error) {
	return verify.Run(t.Context(), verify.Options{URL: b.serve(t, alter) + "news/index.ll.m3u8", Network: signers.Network.Key(), Segments: 2})
}

func TestChecksEveryListedPart(t *testing.T) {
	t.Parallel()
	b := newBroadcastInParts()
	b.parts[5].Renditions = nil
	report, err := verifyParts(t, b, nil)
	require.NoError(t, err)
	require.Equal(t, []proof.Position{11, 12}, positions(report.Renditions[0]))
	require.Contains(t, report.String(), "ok  news 720p  parts: 10\n")
}

func TestNamesWhatIsWrongWithAPart(t *testing.T) {
	answer := func(change func(body []byte) []byte) cdn {
		return func(path string, body []byte, _ func(string) []byte) []byte {
			if strings.HasSuffix(path, "12.1.ts") {
				return change(body)
			}
			return body
		}
	}
	signed := func(channel string, media ...[]byte) cdn {
		return answer(func([]byte) []byte { return servedPart(channel, 12, 1, slices.Concat(media...)) })
	}
	for name, c := range map[string]struct {
		cdn  cdn
		want string
	}{
		"altered":                   {replace("slice 13.1", "slice 13.X"), "segment 13, part 1: the bytes are not the ones that the worker signed"},
		"bytes in front":            {answer(func(body []byte) []byte { return slices.Concat(tables, body) }), "part 1: the bytes are not the ones"},
		"bytes behind":              {answer(func(body []byte) []byte { return slices.Concat(body, tables) }), "part 1: the part does not end with a proof"},
		"bytes in its padding":      {replace("\x10\xff\xff", "\x10\x00\xff"), "does not end with a proof"},
		"moved in its segment":      {swap("12.1.ts", "720p/12.0.ts"), "the proof is for part 0, not 1"},
		"replayed":                  {swap("13.1.ts", "720p/10.1.ts"), "the proof is for position 10, not 13"},
		"listed in another's place": {replace(`0.333,URI="720p/13.1.ts"`, `0.333,URI="720p/12.1.ts"`), "the proof is for position 12, not 13"},
		"of another channel":        {signed("sport", tables, slice(12, 1)), `not for channel "news"`},
		"of another output":         {signed("news", tables, slice(99, 1)), "segment 12: its parts are signed, but are not the same video"},
		"with other tables":         {signed("news", slice(12, 1)), "part 1 does not begin with the segment's tables"},
		"hidden as a gap":           {replace(`12.1.ts"`, `12.1.ts",GAP=YES`), "it is tagged as a gap"},
		"played in part":            {replace(`12.1.ts"`, `12.1.ts",BYTERANGE="188@0"`), "which no gateway writes"},
		"hinted at another host":    {replace(`PART,URI="`, `PART,URI="//elsewhere.invalid/`), "not on the same host"},
		"a hinted map":              {replace("TYPE=PART", "TYPE=MAP"), "unsupported type: MAP"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			_, err := verifyParts(t, newBroadcastInParts(), c.cdn)
			require.ErrorContains(t, err, c.want)
		})
	}
}
