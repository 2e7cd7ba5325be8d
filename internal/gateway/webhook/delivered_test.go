package webhook

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/proof"
)

func TestAConvictionIsReportedOnceThoughItsRecordKeepsChanging(t *testing.T) {
	e := NewEvents(Endpoint{URL: "http://127.0.0.1/never-called"}, "gateway")
	for range 5 {
		e.Convicted(proof.Key{1}, "operator", 0)
	}
	require.Len(t, e.queue, 1)
	e.Convicted(proof.Key{1}, "operator", 1)
	require.Len(t, e.queue, 2, "after an overturn")
}
