package playlist

import (
	"maps"
	"reflect"
	"slices"
	"strings"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// Every field of a channel is in one of these lists. A struct is listed whole, or field by field.
var (
	carriedFields = strings.Fields(`
		name creation nonces broadcast ladder phase lifetime announced resumes announcesGaps usage startedUnixMs returnedUnixMs beganUnderControl
		sessions placement undelivered checkpoints rescuedUnixMs wrongOutputs partsEnd
		control.Ends control.Suspended control.Counted control.Fresh control.Recording control.Access control.recordingLog
		shown.Header.Revision shown.Header.First shown.Header.Discontinuities shown.Header.Ladder shown.Header.Ended
		shown.Header.Broadcast shown.Header.Access shown.Header.Undated shown.Header.Holes shown.Header.Tracks
		arbiter.ends arbiter.newest
		uploadLog.epoch uploadLog.broadcast uploadLog.ordered uploadLog.ended
		reconnect.announcedAs
	`)
	localFields = strings.Fields(`
		control.CellOrders control.Settled heard placeHeldUntil due place controlIsStale pending debuts unseen listers rightParts cues old oldSenders
		shown.Header.Withdrawals shown.Header.Reconnecting shown.Header.SinceMs shown.Header.CutBreak
		shown.infos shown.removed shown.encoded shown.start shown.frozen shown.nextDate shown.parts shown.reconnectWindow shown.sendingUntil shown.forgotten
		arbiter.connected arbiter.since arbiter.takenOver
		uploadLog.owner uploadLog.clock uploadLog.handedOver uploadLog.heard uploadLog.records uploadLog.waived
		reconnect.ReconnectSettings reconnect.finished reconnect.heldUntil reconnect.sendingUntil reconnect.paused reconnect.slates
	`)
)

// fieldsOf returns a struct's fields by their paths. It goes into those that are listed field by field.
func fieldsOf(v reflect.Value, prefix string) map[string]reflect.Value {
	all := map[string]reflect.Value{}
	for i := range v.NumField() {
		path := prefix + v.Type().Field(i).Name
		if slices.ContainsFunc(slices.Concat(carriedFields, localFields), func(listed string) bool { return strings.HasPrefix(listed, path+".") }) {
			maps.Copy(all, fieldsOf(v.Field(i), path+"."))
		} else {
			all[path] = v.Field(i)
		}
	}
	return all
}

// fill gives all of a value something other than zero.
func fill(v reflect.Value) {
	v = reflect.NewAt(v.Type(), unsafe.Pointer(v.UnsafeAddr())).Elem()
	switch {
	case v.CanInt():
		v.SetInt(1)
	case v.CanUint():
		v.SetUint(1)
	case v.Kind() == reflect.Bool:
		v.SetBool(true)
	case v.Kind() == reflect.String:
		v.SetString("x")
	case v.Kind() == reflect.Pointer:
		v.Set(reflect.New(v.Type().Elem()))
		fill(v.Elem())
	case v.Kind() == reflect.Slice:
		v.Set(reflect.MakeSlice(v.Type(), 1, 1))
		fill(v.Index(0))
	case v.Kind() == reflect.Array:
		fill(v.Index(0))
	case v.Kind() == reflect.Struct:
		_, isMessage := v.Type().FieldByName("unknownFields")
		for i := range v.NumField() {
			if !isMessage || v.Type().Field(i).IsExported() {
				fill(v.Field(i))
			}
		}
	}
}

func TestEveryFieldOfAChannelIsCarriedOrDeclaredLocal(t *testing.T) {
	full := new(channel)
	fill(reflect.ValueOf(full).Elem())
	handed, err := decodeHandover(full.lasting(nil).encode())
	require.NoError(t, err)
	fields := fieldsOf(reflect.ValueOf(handed).Elem(), "")
	require.ElementsMatch(t, slices.Concat(carriedFields, localFields), slices.Collect(maps.Keys(fields)),
		"list each new field here; clear a local one in lasting, and put a carried one in the snapshot")
	for path, value := range fields {
		isEmpty := value.IsZero() || value.Kind() == reflect.Slice && value.Len() == 0
		assert.Equal(t, slices.Contains(localFields, path), isEmpty, path)
	}
}
