package console

import (
	"context"
	"io"
	"net/http"
	"net/url"
	"slices"

	"github.com/tombola-live/tombola/internal/admin/status"
	"github.com/tombola-live/tombola/internal/thumbnail"
)

const maxThumbnailBytes = 1 << 20

// watchBase returns the URL of a gateway that serves, if one does.
func watchBase(s *status.Summary) string {
	if i := slices.IndexFunc(s.Gateways, func(g status.Gateway) bool { return g.Problem == "" }); i >= 0 {
		return s.Gateways[i].URL
	}
	return ""
}

// serveThumbnail passes on a public channel's JPEG in base64, or null. So the page loads nothing from another origin.
func (c *Console) serveThumbnail(w http.ResponseWriter, r *http.Request) {
	if s := c.latest(w); s != nil {
		reply(w, fetchPicture(r.Context(), watchBase(s)+"/hls/"+url.PathEscape(r.PathValue("name"))+"/"+thumbnail.File))
	}
}

func fetchPicture(ctx context.Context, address string) []byte {
	ctx, cancel := context.WithTimeout(ctx, period)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, address, nil)
	if err != nil {
		return nil
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil
	}
	defer response.Body.Close()
	picture, err := io.ReadAll(io.LimitReader(response.Body, maxThumbnailBytes))
	if err != nil || response.StatusCode != http.StatusOK {
		return nil
	}
	return picture
}
