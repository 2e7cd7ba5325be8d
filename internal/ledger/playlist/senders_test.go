package playlist

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// restartAt starts file 0 at a gateway. At the first, which has the uploader on air, it must wait until that is overdue.
func (l *leader) restartAt(t *testing.T, gateway int) string {
	start := strings.Fields(fmt.Sprint("start n2 upload=0 via=", gateway))
	if gateway == 1 {
		require.Equal(t, "UNSURE", l.play(t, start))
		l.wait(3000)
	}
	return l.play(t, start)
}

func TestAnUploaderMayRestartAfterAnyNumberOfFiles(t *testing.T) {
	for gateway := 1; gateway <= 2; gateway++ {
		for files := ReplayUploads + 1; files < rememberedUploads+2*ReplayUploads; files++ {
			l := newLeader()
			play := func(format string, a ...any) string { return l.play(t, strings.Fields(fmt.Sprintf(format, a...))) }
			play("start n1 upload=0")
			for i := range files {
				play("whose upload=%d", i)
				play("list 1 %d a%[1]d upload=%[1]d", i)
				play("whole 1 1 upload=%d", i)
			}
			require.Equal(t, fmt.Sprint("#2 at ", files), l.restartAt(t, gateway))
			require.Equal(t, "joins", play("whose upload=1 via=%d", gateway), "the same film's next files are no retries")
		}
	}
}

func TestAnUploaderMayRestartJustBelowWhereTheLastBegan(t *testing.T) {
	for gateway := 1; gateway <= 2; gateway++ {
		l := newLeader()
		play := func(format string, a ...any) string { return l.play(t, strings.Fields(fmt.Sprintf(format, a...))) }
		play("start n1 upload=3")
		for i := range ReplayUploads + 1 {
			require.Equal(t, "joins", play("whose upload=%d", i+3))
			require.Equal(t, "listed gw1", play("list 1 %d a%[1]d upload=%d", i, i+3))
		}
		require.Equal(t, "#2 at 9", l.restartAt(t, gateway))
	}
}

func TestAStalledUploaderThatReturnsAtItsSuccessorsNextNumberStaysOut(t *testing.T) {
	for name, test := range map[string]struct {
		next    int
		returns string
	}{
		"at its gateway":          {2, "start n3 upload=2 follows=1"},
		"at another":              {2, "start n3 upload=2 via=3"},
		"with some files dropped": {5, "start n3 upload=5 follows=1"},
	} {
		t.Run(name, func(t *testing.T) {
			l := newLeader()
			play := func(format string, a ...any) string { return l.play(t, strings.Fields(fmt.Sprintf(format, a...))) }
			for _, step := range []string{"start n1 upload=0", "list 1 0 a upload=0", "whose upload=1", "list 1 1 b upload=1", "wait 3000", "start n2 upload=0 sum=2 via=2"} {
				play("%s", step)
			}
			for i := range test.next + 1 {
				if i == test.next {
					require.Equal(t, "UNSURE", play("%s", test.returns), "the replaced uploader took the channel")
				}
				play("wait 2000")
				play("whose upload=%d sum=2 via=2", i)
				require.Equal(t, "listed gw2", play("list 2 %d c%d upload=%[2]d sum=2 via=2", i+2, i))
			}
			require.Equal(t, "FENCED", play("%s", test.returns))
		})
	}
}

func TestTheRetryOfAnUploadThatWasInFlightWhenItsSenderWasReplacedStaysOut(t *testing.T) {
	for files, want := range map[int]string{2: "FENCED", 3: "FENCED", 4: "UNSURE"} {
		l := newLeader()
		play := func(format string, a ...any) string { return l.play(t, strings.Fields(fmt.Sprintf(format, a...))) }
		for _, step := range []string{"start n1 upload=0", "list 1 0 a upload=0", "whose upload=4", "whole 1 1 upload=4", "start n2 upload=0 sum=2 via=3"} {
			play("%s", step)
		}
		for i := range files {
			play("whose upload=%d sum=2 via=3", i)
			require.Equal(t, "listed gw1", play("list 2 %d b%d upload=%[2]d sum=2", i+1, i))
		}
		require.Equal(t, want, play("start n3 upload=4 via=2"), "after %d of its successor's", files)
	}
}

func TestOnlyTheUploaderOnAirClosesThePlaylist(t *testing.T) {
	l := newLeader()
	play := func(step string) string { return l.play(t, strings.Fields(step)) }
	for _, step := range []string{"start n1 upload=0", "list 1 0 a upload=0", "whose upload=0 sum=2 name=1"} {
		play(step)
	}
	require.Equal(t, "ok", play("closes upload=0"))
	require.Equal(t, "FENCED", play("closes upload=0 name=1"))
	require.Equal(t, "UNSURE", play("closes upload=1"), "its last file may be lost")
	play("wait 3000")
	require.Equal(t, "ok", play("closes upload=1"))
}
