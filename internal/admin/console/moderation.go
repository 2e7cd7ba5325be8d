package console

import (
	"context"
	"encoding/json"
	"log/slog"
	"net/http"
	"strings"

	tombolav1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/admin/manage"
)

// This file has what only a moderator may do. Each action is logged, whether or not it works.

const maxActionBytes = 4 << 10

func (c *Console) serveModeration(suspended bool) func(http.ResponseWriter, *http.Request, string) {
	return func(w http.ResponseWriter, r *http.Request, moderator string) {
		var action struct{ Reason string }
		if json.NewDecoder(http.MaxBytesReader(w, r.Body, maxActionBytes)).Decode(&action) != nil || strings.TrimSpace(action.Reason) == "" {
			http.Error(w, "give a reason, of up to 500 characters", http.StatusBadRequest)
			return
		}
		channel := r.PathValue("name")
		c.ask(w, r, func(ctx context.Context) (any, error) {
			changed, err := c.ledger.Moderate(ctx, channel, suspended, moderator, action.Reason)
			slog.Info("moderation", "moderator", moderator, "channel", channel, "suspended", suspended, "reason", action.Reason, "error", err)
			return changed.State, err
		})
	}
}

func (c *Console) serveReviewToken(w http.ResponseWriter, r *http.Request, moderator string) {
	channel := r.PathValue("name")
	c.ask(w, r, func(ctx context.Context) (any, error) {
		made, err := c.ledger.CreatePlaybackToken(ctx, &tombolav1.CreatePlaybackTokenRequest{Channel: channel, Seconds: staffTokenSeconds, ForReview: true})
		slog.Info("review of recordings", "moderator", moderator, "channel", channel, "error", err)
		return made.GetToken(), err
	})
}

func (c *Console) serveRecordings(w http.ResponseWriter, r *http.Request, _ string) {
	c.ask(w, r, func(ctx context.Context) (any, error) {
		return c.ledger.Recordings(ctx, "", r.PathValue("name"), manage.Page{After: r.FormValue("after"), Limit: pageRows})
	})
}
