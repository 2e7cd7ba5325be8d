package recording

import (
	"slices"
	"strings"

	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/proof"
)

// ChoicesFor returns a rendition of a ladder, and then those that may stand in for it: the lower ones, and then the higher, nearest first.
func ChoicesFor(ladder []proof.Profile, rendition string) []string {
	var names []string
	for _, rung := range ladder {
		if (rung.Name == proof.AudioRendition) == (rendition == proof.AudioRendition) {
			names = append(names, rung.Name)
		}
	}
	i := slices.Index(names, rendition)
	if i < 0 {
		return nil
	}
	slices.Reverse(names[:i])
	return slices.Concat(names[i:], names[:i])
}

// Choose returns the first choice that a segment has, or nil. A source in HEVC stands in for no other, since a player may not decode it.
func Choose(listing playview.Listing, choices []string) *playview.Rendition {
	for _, name := range choices {
		for i, r := range listing.Renditions {
			if r.Name == name && (name == choices[0] || !strings.Contains(r.Codecs, "hvc1")) {
				return &listing.Renditions[i]
			}
		}
	}
	return nil
}

// Kept returns the renditions of a listing that a recording keeps, and the rungs that it gains: those that are wanted, or their stand-ins.
// It keeps all if that would leave nothing, or no video though some is wanted, as after a change of ladder on air.
func Kept(listing playview.Listing, ladder []proof.Profile, wanted []string) ([]playview.Rendition, []proof.Profile) {
	ladder = withRungs(ladder, impliedRungs(listing))
	wantsVideo := slices.ContainsFunc(wanted, func(name string) bool { return name != proof.AudioRendition })
	suffices := func(name string) bool { return name != proof.AudioRendition || !wantsVideo }
	if !slices.ContainsFunc(ladder, func(rung proof.Profile) bool { return slices.Contains(wanted, rung.Name) && suffices(rung.Name) }) {
		return listing.Renditions, ladder
	}
	var names []string
	for _, name := range wanted {
		if r := Choose(listing, ChoicesFor(ladder, name)); r != nil {
			names = append(names, r.Name)
		}
	}
	if !slices.ContainsFunc(names, suffices) {
		for _, r := range listing.Renditions {
			names = append(names, r.Name)
		}
	}
	names = append(names, wanted...)
	return slices.DeleteFunc(slices.Clone(listing.Renditions), func(r playview.Rendition) bool { return !slices.Contains(names, r.Name) }),
		slices.DeleteFunc(slices.Clone(ladder), func(rung proof.Profile) bool { return !slices.Contains(names, rung.Name) })
}

// impliedRungs is for a listing of an earlier broadcast, whose ladder the playlist no longer has.
func impliedRungs(listing playview.Listing) (rungs []proof.Profile) {
	for _, r := range listing.Renditions {
		rung := proof.Profile{Name: r.Name}
		if r.Name != proof.SourceRendition && r.Name != proof.AudioRendition {
			rung.Height = r.Height
		}
		rungs = append(rungs, rung)
	}
	return rungs
}

// withRungs returns a ladder with those of some rungs that it lacks, highest first.
func withRungs(ladder, more []proof.Profile) []proof.Profile {
	ladder = slices.Clone(ladder)
	for _, rung := range more {
		if !slices.ContainsFunc(ladder, func(have proof.Profile) bool { return have.Name == rung.Name }) {
			ladder = append(ladder, rung)
		}
	}
	slices.SortStableFunc(ladder, func(a, b proof.Profile) int { return rank(b) - rank(a) })
	return ladder
}

// rank puts the source above every height, and the audio below.
func rank(rung proof.Profile) int {
	if !rung.Transcoded() && rung.Name == proof.SourceRendition {
		return 1 << 16
	}
	return int(rung.Height)
}
