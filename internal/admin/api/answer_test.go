package api

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/adapters/humago"
	"github.com/stretchr/testify/require"
)

func TestAnAnswerThatJSONCannotHoldEndsOnlyItsCall(t *testing.T) {
	never := time.Date(10000, 1, 1, 0, 0, 0, 0, time.UTC)
	var refusal huma.StatusError
	require.ErrorAs(t, checkAnswer(call{}, Token{Expires: never}), &refusal)
	require.Equal(t, http.StatusInternalServerError, refusal.GetStatus())

	s := &Server{metrics: newMetrics()}
	s.handler()
	ctx := humago.NewContext(&huma.Operation{}, httptest.NewRequest(http.MethodGet, "/", nil), httptest.NewRecorder())
	require.NoError(t, huma.WriteErr(s.api, ctx, http.StatusUnprocessableEntity, "no", &huma.ErrorDetail{Value: never}))
}
