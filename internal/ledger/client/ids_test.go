package client

import (
	"context"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
)

// A list of invoices that was saved on Windows gives such ids, and each would fund its invoice again.
func TestAnIDThatOnlyLooksLikeAnotherIsNotSent(t *testing.T) {
	const id = "facture é 17"
	var sent []string
	fund := func(id string) error {
		_, err := fillRequestID(func(context.Context, connect.AnyRequest) (connect.AnyResponse, error) {
			sent = append(sent, id)
			return connect.NewResponse(&pb.Account{}), nil
		})(t.Context(), connect.NewRequest(&pb.FundAccountRequest{RequestId: id}))
		return err
	}
	require.NoError(t, fund(id))
	for _, alike := range []string{id + "\r", "\ufeff" + id, id + " ", "facture é\u00a017"} {
		require.True(t, Refused(fund(alike)), "%q", alike)
	}
	require.Equal(t, []string{id}, sent)
}
