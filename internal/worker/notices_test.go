package worker

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/protocol/work"
	"github.com/tombola-live/tombola/proof"
)

func TestOnlyAnAuthenticNoticeOfABanIsPassedToTheOtherGateways(t *testing.T) {
	w := newWorker(t)
	first, second := w.gateway("gateway-1"), w.gateway("gateway-2")
	w.start()
	stranded, other := first.welcome(), second.welcome()
	run := identity.Issue(w.root.Signer, proof.RoleRun, "gateway-1")
	notice := work.BanNotice{Gateway: *run.Certificate}
	stranded.send(work.KindBanNotice, &notice)

	run.Sign(w.network.Key, &notice)
	first.welcome().send(work.KindBanNotice, &notice)
	var passed work.BanNotice
	other.expect(work.KindBanNotice, &passed)
	require.Equal(t, notice, passed)
}
