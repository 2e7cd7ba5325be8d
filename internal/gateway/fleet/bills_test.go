package fleet

import (
	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/protocol/work"
)

func (freePayer) PutInArrears(work.Debt, v1.Book_Charge) bool { return false }
func (freePayer) Charge([]*work.Pay, v1.Book_Charge)          {}
func (freePayer) Keep(work.Debt, v1.Book_Charge)              {}
