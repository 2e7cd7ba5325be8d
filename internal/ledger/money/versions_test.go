package money_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/version"
)

func TestEveryNewCommandIsRefusedByNameUntilItsVersionIsActive(t *testing.T) {
	w := &world{TestingT: t, m: money.New(), version: version.Oldest}
	w.must(nil, shortRules())
	changes, refused := (&moneyv1.Command{}).ProtoReflect().Descriptor().Oneofs().ByName("change").Fields(), 0
	for i := range changes.Len() {
		if field := changes.Get(i); version.Since(field) > version.Oldest {
			cmd := &moneyv1.Command{Caller: admin}
			cmd.ProtoReflect().Mutable(field)
			require.ErrorContains(t, w.m.Permit(cmd), fmt.Sprint(field.Name(), " needs version ", version.Newest))
			refused++
		}
	}
	require.NotZero(t, refused)
}
