package admission_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/gateway/admission"
	"github.com/tombola-live/tombola/internal/gateway/scheduler"
)

func TestChannelsThatFillTheCheapWorkersKeepNobodyFromTheDearOnes(t *testing.T) {
	w := newWorld(admission.Fleet, 10)
	w.Cover(50, []scheduler.Tier{{Rate: 100, Credit: 3.5}, {Rate: 300, Credit: 50}})
	thrifty := w.settled(20, 0)
	require.Positive(t, levels(thrifty)[admission.Refused])

	enter := func(name string, limit int) *admission.Refusal {
		return w.Enter(w.now, admission.Channel{Name: name, RateCap: 50 << limit}, false)
	}
	require.NotNil(t, enter("thrifty", 0))
	for _, name := range []string{"a", "b", "c"} {
		require.Nil(t, enter(name, 2))
	}
	require.NotNil(t, enter("one too many", 2))
	require.Nil(t, enter("generous", 3))

	w.resize(5)
	for range 20 {
		w.Segment(w.now, "a", ladder)
		w.run(time.Second)
		_, refusal := w.Check(w.now, admission.Channel{Name: "a", RateCap: 200})
		require.Nil(t, refusal, "it is sent away for a shortage of workers that it does not need")
	}
}
