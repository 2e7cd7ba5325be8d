package recorder_test

import (
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/api/tombola/recording/v1/recordingv1connect"
	"github.com/tombola-live/tombola/internal/recorder"
	"github.com/tombola-live/tombola/internal/recording"
	"github.com/tombola-live/tombola/internal/recording/library"
	"github.com/tombola-live/tombola/proof"
)

func TestEachCallAtTheLinkPortIsOnlyForItsRoles(t *testing.T) {
	r, err := recorder.New(recorder.Parts{Store: new(recording.Store), Spool: t.TempDir(), Index: t.TempDir()})
	require.NoError(t, err)
	callers := map[string][]proof.Role{
		recordingv1connect.CopyServiceGetTipProcedure:     {proof.RoleRecorder},
		recordingv1connect.CopyServiceGetPageProcedure:    {proof.RoleRecorder},
		recordingv1connect.CopyServiceGetSegmentProcedure: {proof.RoleRecorder},
	}
	for _, call := range []string{"file", "current", "thumbnail", "live-thumbnail"} {
		callers[library.PathPrefix+call] = []proof.Role{proof.RoleAdmin, proof.RoleGateway}
	}
	for _, call := range []string{"list", "describe", "delete", "storage", "claim-clip", "fill-clip"} {
		callers[library.PathPrefix+call] = []proof.Role{proof.RoleAdmin}
	}
	for path, roles := range callers {
		for role := range proof.RoleRecorder + 2 {
			// Only a caller that is let in hears that its request is malformed.
			request, response := httptest.NewRequest(http.MethodPost, path, strings.NewReader("{")), httptest.NewRecorder()
			request.Header.Set("Content-Type", "application/json")
			r.Handler(func(*http.Request) proof.Role { return role })(response, request)
			want := []int{http.StatusForbidden, http.StatusNotFound}
			if slices.Contains(roles, role) {
				want = []int{http.StatusBadRequest}
			}
			require.Contains(t, want, response.Code, "%s by a %v", path, role)
		}
	}
}
