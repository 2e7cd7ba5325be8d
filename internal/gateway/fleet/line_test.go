package fleet

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/gateway/scheduler"
	"github.com/tombola-live/tombola/proof"
)

func TestTheLinkIsClearOnlyIfMostLinesInUseAre(t *testing.T) {
	// The clear and the full end in the future, so that they last however slowly the test runs.
	later := time.Now().Add(time.Hour)
	free, full, idle := &stretch{ended: later, clear: true}, &stretch{ended: later}, &stretch{ended: time.Now().Add(-2 * stretchLasts), clear: true}
	for name, c := range map[string]struct {
		lines []*stretch
		want  bool
	}{
		"no worker":               {nil, false},
		"none in use":             {[]*stretch{nil, idle}, false},
		"one narrow line":         {[]*stretch{free, free, full, nil, idle}, true},
		"one worker on loopback":  {[]*stretch{free, full, full}, false},
		"as many clear as others": {[]*stretch{free, full, idle}, false},
	} {
		f := &Fleet{scheduler: scheduler.New(freePayer{}, secretRandom()), links: map[proof.Key]*link{}}
		for i, last := range c.lines {
			l := new(link)
			l.line.last.Store(last)
			f.links[proof.Key{byte(i)}] = l
		}
		f.publish()
		require.Equal(t, c.want, f.Load().LinkIsClear(), name)
	}
}
