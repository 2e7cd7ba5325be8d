package manage

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
)

func TestAPeriodIsExactOrSaysThatItIsNot(t *testing.T) {
	hours := []*pb.Activity_Usage{{Hour: 0, Ms: 1000, Price: 1}, {Hour: 10, Ms: 20_000, Price: 20}, {Hour: 12, Ms: 300_000, Price: 300}}
	at := func(hour uint32) time.Time {
		if hour == 0 {
			return time.Time{}
		}
		return hourOf(&pb.Activity_Usage{Hour: hour})
	}
	for _, c := range []struct {
		from, to   uint32
		want       uint64
		incomplete bool
	}{
		{0, 0, 321, false}, {0, 12, 21, false}, {0, 10, 1, false}, {10, 13, 320, false}, {11, 12, 0, false},
		{9, 0, 320, true}, {0, 9, 0, true},
	} {
		query := UsageQuery{From: at(c.from)}
		if c.to != 0 {
			query.To = new(at(c.to))
		}
		got, _ := query.sum(hours)
		require.Equal(t, []any{c.want, float64(c.want), c.incomplete}, []any{got.Price, got.Seconds, got.Incomplete}, "%+v", c)
	}
}
