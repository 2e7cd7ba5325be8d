package fleet

import (
	"github.com/tombola-live/tombola/internal/protocol/ticket"
	"github.com/tombola-live/tombola/internal/protocol/work"
)

func (freePayer) SetAside([]work.Debt) {}

func (freePayer) MayVoid(work.Debt, ticket.Round) bool { return true }

func (freePayer) Repay(work.Debt) *work.Pay { return nil }
