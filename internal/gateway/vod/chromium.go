package vod

import (
	"context"
	"strings"
	"time"

	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/internal/recording/library"
)

const growthLimit, growthPoll = 4 * time.Second, 250 * time.Millisecond

func isChromiumRendition(file string) bool {
	return strings.HasSuffix(file, ".chromium.m3u8") && !strings.HasPrefix(file, "index.")
}

// awaitGrowth returns once a recording has gained an entry, is ready, or is late.
// Chromium's own player reloads a live playlist as soon as it has started, and fails for good unless that lists another segment.
func (route *Route) awaitGrowth(ctx context.Context, request library.FileRequest) {
	ctx, cancel := context.WithTimeout(ctx, growthLimit)
	defer cancel()
	request.Name = library.ManifestFile
	first, err := route.library.File(ctx, request, library.AnySize)
	for now := first; err == nil && !now.Ready && now.Entries <= first.Entries && pace.Sleep(ctx, growthPoll); {
		now, err = route.library.File(ctx, request, library.AnySize)
	}
}
