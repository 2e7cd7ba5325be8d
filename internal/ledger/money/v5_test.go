package money_test

import (
	"compress/gzip"
	"encoding/binary"
	"io"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/proof"
)

// Commit 0855db6f played seeds of work, restores and redos, and then the stories of its tests of redo, with redos of each kind of change.
func TestReleasedRestoresAndRedosReplayToTheReleasedBytes(t *testing.T) {
	for _, name := range []string{"redos", "redo-stories"} {
		t.Run(name, func(t *testing.T) { requireReplay(t, "testdata/released-0855db6f-"+name+".gz") })
	}
}

// requireReplay takes a row of records, each with its kind and length:
// a snapshot to go on from, an entry, or the start of the hash of that build's snapshot after the entry.
func requireReplay(t *testing.T, path string) {
	file, err := os.Open(path)
	require.NoError(t, err)
	defer file.Close()
	unzipped, err := gzip.NewReader(file)
	require.NoError(t, err)
	records, err := io.ReadAll(unzipped)
	require.NoError(t, err)
	m, compared := money.New(), 0
	for len(records) > 0 {
		end := 5 + binary.BigEndian.Uint32(records[1:])
		switch data := records[5:end]; records[0] {
		case 's':
			m = money.New()
			require.NoError(t, m.Restore(data))
		case 'e':
			m.Apply(data)
		default:
			sum := proof.Sum(m.Snapshot())
			require.Equal(t, data, sum[:len(data)], "after entry %d", compared)
			compared++
		}
		records = records[end:]
	}
	require.Greater(t, compared, 1000)
	t.Log(compared, "states")
}

func TestWithdrawalsThatWaitedThroughTheUpgradeUnlockUnderIDsOfTheirOwn(t *testing.T) {
	replayed := money.New()
	for _, cmd := range []*moneyv1.Command{
		command(nil, shortRules()),
		command(admin, &pb.CreateAccountRequest{Name: "acme", Owner: key("acme")}),
		command(admin, &pb.FundAccountRequest{RequestId: "invoice", Account: "acme", Deposit: 9000}),
		command(as("acme"), &pb.WithdrawFundsRequest{RequestId: "first", Account: "acme", Deposit: 1000}),
		command(as("acme"), &pb.WithdrawFundsRequest{RequestId: "second", Account: "acme", Deposit: 1000}),
	} {
		cmd.Version = 5
		entry, err := proto.Marshal(cmd)
		require.NoError(t, err)
		require.NoError(t, replayed.Apply(entry).(money.Result).Err)
	}
	for _, m := range []*money.Machine{twinOf(t, replayed), replayed} {
		var ids []string
		m.Hook(money.Hooks{Unlocked: func(u *moneyv1.Unlock) { ids = append(ids, u.RequestId) }})
		w := emptyWorld(t, shortRules())
		w.m = m
		w.advance(w.rules.UnlockRounds)
		require.Equal(t, []string{"withdrawn-up-to-1000", "withdrawn-up-to-2000"}, ids)
	}
}
