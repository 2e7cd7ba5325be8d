package peers

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/admin/vitals"
	"github.com/tombola-live/tombola/proof"
)

func TestAWitnessTellsOfItsNewestWithdrawalsForAsLongAsAnOutageCanServeThem(t *testing.T) {
	var log refutedLog
	began := time.Now()
	for i := range maxRefuted + 2 {
		log.add(began.Add(time.Duration(i)*time.Second), vitals.RefutedOutput{Channel: "news", Position: proof.Position(i)})
	}
	told := log.recent(began.Add(refutedFor))
	require.Len(t, told, maxRefuted)
	require.EqualValues(t, 2, told[0].Position)
	require.EqualValues(t, 100, log.recent(began.Add(refutedFor + 100*time.Second))[0].Position)
	require.Empty(t, log.recent(began.Add(2*refutedFor)))
}
