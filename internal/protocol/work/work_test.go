package work

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/protocol/ticket"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

func blanks() []canon.Value {
	return []canon.Value{new(Hello), new(Welcome), new(Refusal), new(Assign), new(Cancel), new(Result), new(Decline), new(Load)}
}

// samples has a message for each of blanks.
func samples() []canon.Value {
	receipt := proof.Receipt{Job: proof.Job{Channel: "news", Position: 3, Profile: proof.DefaultLadder()[0], Engine: "builtin"}, Output: proof.Hash{1}}
	pay := &Pay{ticket.Book{Prize: 9, Draw: 4}, ticket.Ticket{Slice: ticket.Slice{Offset: 1, Size: 2}}}
	return []canon.Value{
		&Hello{"ffmpeg", 6},
		&Welcome{proof.Certificate{Role: proof.RoleRun, Name: "gateway-1"}},
		&Refusal{"banned"},
		&Assign{proof.Source{Channel: "news", Frames: 60}, []Task{{ID: 1, Pay: pay}, {ID: 2, Claims: []proof.Receipt{receipt}}}},
		&Cancel{7},
		&Result{Load{1, 2}, 3, receipt},
		&Decline{Load{4, 5}, 6, BadPay, "too cheap"},
		&Load{8, 9},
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
		require.Less(t, len(canon.Marshal(&Assign{proof.Source{Channel: name}, tasks})), Limits.Head)
	}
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
