// Package thumbnail names the still pictures of channels and recordings, and makes them from listed video.
package thumbnail

import (
	"cmp"
	"errors"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/tombola-live/tombola/internal/ledger/playview"
)

// File is the usual thumbnail, beside an index.m3u8. Others have their width and moment in the name, since caches drop queries.
const File = "thumbnail.jpg"

const usualWidth = 320

// There are few widths, so that viewers share pictures.
var widths = []int{160, usualWidth, 640, 1280}

var (
	errName  = errors.New("a thumbnail is thumbnail.jpg or thumbnail-WIDTH.jpg, and a recording's may end in -at-SECONDS.jpg, with whole seconds from its start")
	errWidth = errors.New("a thumbnail's width must be 160, 320, 640 or 1280")
)

var fileName = regexp.MustCompile(`^thumbnail(?:-(0|[1-9]\d*))?(?:-at-(0|[1-9]\d{0,8}))?\.jpg$`)

// Options are what a file's name asks for.
type Options struct {
	Width int `json:"width"`
	// Second counts from a recording's start.
	Second *int `json:"second"`
}

// IsFile reports whether a name is meant for a thumbnail, though Parse may refuse it.
func IsFile(name string) bool {
	return strings.HasPrefix(name, "thumbnail") && strings.HasSuffix(name, ".jpg")
}

// Parse reads a file's name. Its errors are for viewers.
func Parse(name string) (Options, error) {
	parts, options := fileName.FindStringSubmatch(name), Options{Width: usualWidth}
	if parts == nil {
		return options, errName
	}
	if parts[1] != "" {
		options.Width, _ = strconv.Atoi(parts[1]) // One that overflows is refused below.
	}
	if second, err := strconv.Atoi(parts[2]); err == nil {
		options.Second = &second
	}
	if !slices.Contains(widths, options.Width) {
		return options, errWidth
	}
	return options, nil
}

// Rendition returns the one that is cheapest to make a picture from: the narrowest that is wide enough, or else the widest.
// It is false if none begins with a keyframe.
func Rendition(renditions []playview.Rendition, width int) (playview.Rendition, bool) {
	usable := slices.DeleteFunc(slices.Clone(renditions), func(r playview.Rendition) bool { return r.Width == 0 || r.Flags&playview.Dependent != 0 })
	if own := slices.DeleteFunc(slices.Clone(usable), func(r playview.Rendition) bool { return r.StandsIn() }); len(own) > 0 {
		usable = own // The others are narrower than they say.
	}
	slices.SortStableFunc(usable, func(a, b playview.Rendition) int { return cmp.Compare(a.Width, b.Width) })
	for i, r := range usable {
		if int(r.Width) >= width || i == len(usable)-1 {
			return r, true
		}
	}
	return playview.Rendition{}, false
}
