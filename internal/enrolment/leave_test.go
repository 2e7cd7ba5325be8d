package enrolment

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyANodeThatLeavesFinishesJoiningOnceItIsStopped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithCancel(t.Context())
		leaver, release := Joining(ctx, true)
		defer release()
		stayer, release := Joining(ctx, false)
		defer release()
		time.Sleep(time.Hour)
		stop()
		stopped := time.Now()
		require.Error(t, stayer.Err())

		late, release := Joining(ctx, true)
		defer release()
		require.Error(t, late.Err(), "one that was stopped already does not begin")

		<-leaver.Done()
		require.Equal(t, joinGrace, time.Since(stopped))
	})
}
