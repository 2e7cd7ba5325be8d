package keptsources

import (
	"net/http"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/recording"
	"github.com/tombola-live/tombola/proof"
)

// copierOf returns that of the site's recorder with this index.
func (s *site) copierOf(i int) *Copier {
	return &Copier{
		Keeper: s.keepers[i], Transport: s.client.Library.Transport, Name: s.recorders[i].Name, Location: recording.LocationOf(s.recorders[i]),
		Recorders: func() []*v1.Recorder { return s.recorders }, File: filepath.Join(s.t.TempDir(), "recorders"),
	}
}

// repair gives each of some copiers enough rounds for any copy that it would make.
func (s *site) repair(copiers ...*Copier) {
	for range 3 {
		for _, c := range copiers {
			c.repairAll(s.t.Context())
		}
	}
}

func (s *site) allCopiers() (all []*Copier) {
	for i := range s.keepers {
		all = append(all, s.copierOf(i))
	}
	return all
}

// keepOnlyAt has a source offered while only some recorders answer.
func (s *site) keepOnlyAt(up ...int) {
	handlers := slices.Clone(s.handlers)
	for i := range s.handlers {
		if !slices.Contains(up, i) {
			s.handlers[i] = failing
		}
	}
	require.NoError(s.t, s.keep(someSource.data()))
	copy(s.handlers, handlers)
}

func TestASourceThatOnlyOneRecorderTookIsCopiedToAnotherZone(t *testing.T) {
	for only := range 4 {
		s := newSite(t, proof.RoleRecorder, 1<<20)
		s.keepOnlyAt(only)
		s.repair(s.allCopiers()...)
		require.ElementsMatch(t, []string{"zone-0", "zone-1"}, s.holders())
	}
}

func TestTwoCopiesInOneZoneGetAThirdInAnotherAndTwoInTwoGetNone(t *testing.T) {
	s := newSite(t, proof.RoleRecorder, 1<<20)
	s.keepOnlyAt(1, 2)
	require.Equal(t, s.holders()[0], s.holders()[1])
	s.repair(s.allCopiers()...)
	require.Len(t, s.holders(), 3)
	require.Subset(t, s.holders(), []string{"zone-0", "zone-1"})

	s = newSite(t, proof.RoleRecorder, 1<<20)
	s.keepOnlyAt(2, 3)
	s.repair(s.allCopiers()...)
	require.ElementsMatch(t, []string{"zone-0", "zone-1"}, s.holders())
}

func TestACopyPassesOverRecordersThatAreFullOrDownAndReplacesOneThatIsLost(t *testing.T) {
	s := newSite(t, proof.RoleRecorder, 1<<20)
	s.keepOnlyAt(0)
	copier, working := s.copierOf(0), s.handlers[2]
	s.keepers[1].disk.limit, s.handlers[2] = 1, failing
	s.repair(copier)
	require.Equal(t, []string{s.recorders[0].Zone, s.recorders[0].Zone}, s.holders(), "a second disk in its zone is better than none")

	s.handlers[2] = working
	s.repair(copier)
	require.Contains(t, s.holders(), s.recorders[2].Zone)

	s.replace(2, proof.RoleRecorder)
	require.NotContains(t, s.holders(), s.recorders[2].Zone)
	s.repair(copier)
	require.Contains(t, s.holders(), s.recorders[2].Zone)
}

func TestASourceThatAnotherRecorderHasFinishedWithIsNotCopiedBack(t *testing.T) {
	s := newSite(t, proof.RoleRecorder, 1<<20)
	require.NoError(t, s.keep(someSource.data()))
	s.keepers[1].disk.remove(s.keepers[1].disk.sourcesOf(news)[0])
	s.repair(s.allCopiers()...)
	require.Len(t, s.holders(), 1)
}

func TestASourceThatARecorderHasFinishedWithAfterARestartIsNotCopiedBack(t *testing.T) {
	s := newSite(t, proof.RoleRecorder, 1<<20)
	require.NoError(t, s.keep(someSource.data()))
	s.keepers[1] = s.openKeeper(s.keepers[1].Dir, 1<<20)
	s.handlers[1] = s.keepers[1].Handler(func(*http.Request) proof.Role { return proof.RoleRecorder })
	s.keepers[1].disk.remove(s.keepers[1].disk.sourcesOf(news)[0])
	s.repair(s.allCopiers()...)
	require.Len(t, s.holders(), 1)
}

func TestARecorderThatRestartsWithoutTheLedgerStillCopies(t *testing.T) {
	s := newSite(t, proof.RoleRecorder, 1<<20)
	before, after := s.copierOf(0), s.copierOf(0)
	s.repair(before)
	s.keepOnlyAt(0)
	after.File, after.Recorders = before.File, func() []*v1.Recorder { return nil }
	s.repair(after)
	require.ElementsMatch(t, []string{"zone-0", "zone-1"}, s.holders())
}
