package work

import (
	"math"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/protocol/ticket"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

func blanks() []canon.Value {
	return []canon.Value{
		new(Hello), new(Welcome), new(Refusal), new(Assign), new(Cancel), new(Result), new(Decline), new(Load),
		new(Chunk), new(Trailer), new(Progress), new(Verdict),
		new(Assign), new(Chunk), new(Trailer), new(Progress), new(Result),
	}
}

// samples has a message for each of blanks.
func samples() []canon.Value {
	receipt := proof.Receipt{Job: proof.Job{Channel: "news", Position: 3, Profile: proof.DefaultLadder()[0], Engine: "builtin"}, Output: proof.Hash{1}}
	parts := []PartReceipt{{Task: 1, Output: proof.Hash{2}}}
	pay := &Pay{ticket.Book{Prize: 9, Draw: 4}, ticket.Ticket{Slice: ticket.Slice{Offset: 1, Size: 2}}}
	return []canon.Value{
		&Hello{"ffmpeg", 6},
		&Welcome{proof.Certificate{Role: proof.RoleRun, Name: "gateway-1"}},
		&Refusal{"banned"},
		&Assign{proof.Header{Channel: "news", NominalMs: 2000}, 1280, 720, 4, []Task{{ID: 1, Cost: Core, Pay: pay}, {ID: 2, Claims: []proof.Receipt{receipt}}}, 100, false},
		&Cancel{7},
		&Result{Load{1, 2}, 3, receipt, nil},
		&Decline{Load{4, 5}, 6, BadPay, "too cheap"},
		&Load{8, 9},
		&Chunk{1, 2, 3, 0},
		&Trailer{1, proof.Source{Channel: "news", Frames: 60, Time: 1, FrameRate: 30_000}, []Repay{{2, *pay}}, 0},
		&Progress{Load{1, 2}, 3, 4, []Piece{{5, 6}}, nil},
		&Verdict{Claim: receipt, Finding: receipt},
		&Assign{InParts: true}, &Chunk{Parts: 1}, &Trailer{Parts: proof.MaxParts}, &Progress{Parts: parts}, &Result{Parts: parts},
	}
}

func TestMessagesRoundTrip(t *testing.T) {
	for i, message := range samples() {
		got := blanks()[i]
		require.NoError(t, canon.Unmarshal(canon.Marshal(message), got))
		require.Equal(t, message, got)
	}
}

func TestLargestHeadsFit(t *testing.T) {
	name := strings.Repeat("n", 128)
	profile := proof.Profile{Name: name}
	claims := make([]proof.Receipt, MaxClaims)
	for i := range claims {
		claims[i].Job = proof.Job{Channel: name, Profile: profile, Engine: "builtin"}
	}
	bundle := make([]Task, proof.MaxRenditions)
	for i := range bundle {
		bundle[i] = Task{Profile: profile, Pay: new(Pay)}
	}
	for _, tasks := range [][]Task{bundle, {{Profile: profile, Claims: claims}}} {
		require.Less(t, len(canon.Marshal(&Assign{proof.Header{Channel: name}, 1280, 720, 4, tasks, 100, true})), Limits.Head)
	}
	require.Less(t, len(canon.Marshal(&Trailer{Source: proof.Source{Channel: name}, Repays: make([]Repay, proof.MaxRenditions)})), Limits.Head)
	require.Less(t, len(canon.Marshal(&Progress{Pieces: make([]Piece, proof.MaxRenditions), Parts: make([]PartReceipt, proof.MaxRenditions*proof.MaxParts)})), Limits.Head)
}

func TestCostsFollowPixelsAndAreBounded(t *testing.T) {
	ladder := func(h proof.Header, width, height int) CPU {
		total := DecodeCost(&h, width, height)
		for _, profile := range proof.DefaultLadder() {
			profile.MaxFrameRate = 0
			total += EncodeCost(&h, width, height, profile)
		}
		return total
	}
	usual := proof.Header{FrameRate: 30_000, NominalMs: 2000}
	require.InDelta(t, 600, float64(ladder(usual, 1280, 720)), 50)
	require.InDelta(t, 1500, float64(ladder(proof.Header{FrameRate: 60_000, NominalMs: 2000}, 1920, 1080)), 50)
	require.Equal(t, ladder(usual, 1280, 720), ladder(usual, 720, 1280))
	require.Greater(t, ladder(proof.Header{FrameRate: 30_000, NominalMs: 2000, LeadIn: 60}, 1280, 720), ladder(usual, 1280, 720))
	capped := proof.Profile{Height: 720, MaxFrameRate: 30}
	require.Equal(t, EncodeCost(&usual, 1280, 720, capped), EncodeCost(&proof.Header{FrameRate: 60_000}, 1280, 720, capped))
	require.Equal(t, startCost+4*leastCost, ladder(proof.Header{}, 0, 0))
	require.Equal(t, startCost+500*Core, ladder(proof.Header{FrameRate: math.MaxUint32, LeadIn: math.MaxUint32}, 4096, 4096))
}

// FuzzMessages demands that whatever decodes has no second encoding.
func FuzzMessages(f *testing.F) {
	for i, message := range samples() {
		f.Add(uint8(i), canon.Marshal(message))
	}
	f.Fuzz(func(t *testing.T, kind uint8, head []byte) {
		message := blanks()[int(kind)%len(blanks())]
		if canon.Unmarshal(head, message) == nil {
			require.Equal(t, head, canon.Marshal(message))
		}
	})
}
