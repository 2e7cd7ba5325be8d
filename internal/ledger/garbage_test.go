package ledger_test

import (
	"context"
	"math"
	"math/rand/v2"
	"reflect"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

// A panic ends a ledger node, and here the test, so no caller's request may reach one.
func TestNoRequestReachesAPanic(t *testing.T) {
	n := newNetwork(t)
	blobs := [][]byte{
		nil, {1}, make([]byte, 16), make([]byte, 32), make([]byte, 33), make([]byte, 64), canon.Marshal(n.winner(100)),
		bytesOf(n.worker.Key()), bytesOf(n.owner.Key()), bytesOf(n.incarnation.Key()),
	}
	methods := pb.File_tombola_v1_ledger_proto.Services().Get(0).Methods()
	var callers sync.WaitGroup
	for i, p := range []party{n.party(proof.RoleNone), n.owner, n.operator, n.worker, n.gateway, n.referee} {
		callers.Go(func() {
			g := garbage{rand.New(rand.NewPCG(uint64(i), 0)), blobs}
			for m := range methods.Len() * 100 {
				call := reflect.ValueOf(p.Client).MethodByName(string(methods.Get(m % methods.Len()).Name()))
				request := reflect.New(call.Type().In(1).Elem())
				g.fill(request.Interface().(proto.Message).ProtoReflect())
				ctx, cancel := context.WithTimeout(n.ctx, 200*time.Millisecond)
				call.Call([]reflect.Value{reflect.ValueOf(ctx), request})
				cancel()
			}
		})
	}
	callers.Wait()
	assert.Zero(t, code(n.admin.GetAccount(n.ctx, &pb.GetAccountRequest{Account: "acme"})))
}

// garbage fills messages with a mix of what the ledger knows and what is absent, misshapen or extreme.
type garbage struct {
	*rand.Rand
	blobs [][]byte
}

func oneOf[T any](g garbage, values ...T) T { return values[g.IntN(len(values))] }

func (g garbage) fill(m protoreflect.Message) {
	for fields, i := m.Descriptor().Fields(), 0; i < fields.Len(); i++ {
		switch f := fields.Get(i); {
		case g.IntN(5) == 0 || f.IsMap():
		case f.IsList():
			for list := m.Mutable(f).List(); g.IntN(3) > 0; {
				list.Append(g.value(f, list.NewElement()))
			}
		default:
			m.Set(f, g.value(f, m.NewField(f)))
		}
	}
}

func (g garbage) value(f protoreflect.FieldDescriptor, zero protoreflect.Value) protoreflect.Value {
	if f.Message() != nil {
		g.fill(zero.Message())
		return zero
	}
	switch v := reflect.ValueOf(zero.Interface()); v.Interface().(type) {
	case string:
		return protoreflect.ValueOf(oneOf(g, "", "acme", "acme", "op", "op", "show", "gateway", "../é\x00"))
	case []byte:
		return protoreflect.ValueOf(oneOf(g, g.blobs...))
	case bool:
		return protoreflect.ValueOf(g.IntN(2) == 0)
	default:
		number := oneOf[uint64](g, 0, 1, 2, 360, 1000, math.MaxUint32, math.MaxInt64, math.MaxUint64)
		return protoreflect.ValueOf(reflect.ValueOf(number).Convert(v.Type()).Interface())
	}
}
