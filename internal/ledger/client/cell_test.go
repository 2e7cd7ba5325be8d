package client_test

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/client"
)

func TestTheCellIsAskedOnlyOnceTheMoneyGroupHasFailedOrIsLate(t *testing.T) {
	type answer struct {
		after time.Duration
		err   error
	}
	const never = time.Hour
	refused, failed, cellFailed := connect.NewError(connect.CodeNotFound, errors.New("refused")), errors.New("failed"), errors.New("the cell failed")
	for name, c := range map[string]struct {
		money, cell answer
		from        string
		took        time.Duration
		err         error
	}{
		"the money group answers in time": {money: answer{after: 900 * time.Millisecond}, from: "money", took: 900 * time.Millisecond},
		"it refuses":                      {money: answer{err: refused}, err: refused},
		"it fails":                        {money: answer{err: failed}, from: "cell"},
		"it is silent":                    {money: answer{after: never}, from: "cell", took: time.Second},
		"it is late, and the cell fails":  {money: answer{after: 3 * time.Second}, cell: answer{err: cellFailed}, from: "money", took: 3 * time.Second},
		"both fail":                       {money: answer{2 * time.Second, failed}, cell: answer{err: cellFailed}, err: failed, took: 2 * time.Second},
		"both are silent":                 {money: answer{after: never}, cell: answer{after: never}, err: context.DeadlineExceeded, took: time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				group := func(name string, a answer) func(context.Context) (string, error) {
					return func(ctx context.Context) (string, error) {
						select {
						case <-ctx.Done():
							return "", ctx.Err()
						case <-time.After(a.after):
						}
						if a.err != nil {
							return "", a.err
						}
						return name, nil
					}
				}
				ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
				defer cancel()
				began := time.Now()
				from, err := client.MoneyOrCell(ctx, time.Second, group("money", c.money), group("cell", c.cell))
				require.Equal(t, []any{c.from, c.err, c.took}, []any{from, err, time.Since(began)})
			})
		})
	}
}

func TestOnlyStaffsEndsAndSuspensionsAreForTheCell(t *testing.T) {
	for _, r := range []*pb.UpdateChannelRequest{{End: true}, {Name: "news", RequestId: "id", Suspended: new(true)}} {
		require.True(t, client.OnlyStops(r), r)
	}
	for _, r := range []*pb.UpdateChannelRequest{{}, {Suspended: new(false)}, {End: true, Suspended: new(false)}, {End: true, AsTenant: true}, {End: true, Delete: true}} {
		require.False(t, client.OnlyStops(r), r)
	}
}
