package gatelink

import (
	"cmp"
	"encoding/json"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/ingest"
)

// leaves lists the path and kind of every value in a type's JSON.
func leaves(path string, t reflect.Type) (all []string) {
	switch kind := t.Kind(); {
	case t == reflect.TypeFor[time.Time]():
		return []string{path + " time"}
	case slices.Contains([]reflect.Kind{reflect.Slice, reflect.Array, reflect.Map}, kind):
		return leaves(path+"["+kind.String()+"]", t.Elem())
	case kind == reflect.Pointer:
		return leaves(path, t.Elem())
	case kind != reflect.Struct:
		return []string{path + " " + kind.String()}
	}
	for _, field := range reflect.VisibleFields(t) {
		if name, _, _ := strings.Cut(field.Tag.Get("json"), ","); field.IsExported() && !field.Anonymous && name != "-" {
			all = append(all, leaves(path+"."+cmp.Or(name, field.Name), field.Type)...)
		}
	}
	return all
}

func fieldsOf[Question, Answer any](c call[Question, Answer]) []string {
	return slices.Concat(leaves(string(c)+" body", reflect.TypeFor[envelope[Question]]()), leaves(string(c)+" answer", reflect.TypeFor[Answer]()))
}

// An ingest process may be a release behind its gateways, and some of these types belong to other packages.
func TestNoFieldOfTheLinkIsRenamedOrRetyped(t *testing.T) {
	pinned, err := os.ReadFile("testdata/fields.txt")
	require.NoError(t, err)
	fields := slices.Concat(
		fieldsOf(callAuthorize), fieldsOf(callPassphrase), fieldsOf(callAdmit), fieldsOf(callPreview), fieldsOf(callStart), fieldsOf(callEnd),
		fieldsOf(callReadPlaylist), fieldsOf(callAbort), fieldsOf(callWelcome), fieldsOf(callHealth), fieldsOf(callCheckIn), fieldsOf(callRelay))
	require.Equal(t, string(pinned), strings.Join(fields, "\n")+"\n", "add a line for a new field, and change none that a release has")
}

func TestAStartKeepsItsAgeAndItsFlaw(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, flaw := range []error{nil, ingest.ErrNoKeyframe, ingest.ErrHeavyStart, ingest.ErrNeedsWhole} {
			sent := ingest.Start{Channel: "news", Nonce: [16]byte{7}, Delegated: true, Unread: time.Second, Request: ingest.Request{
				StreamKey: "news.secret", Remote: "192.0.2.1:5", Session: 1<<64 - 1, Flaw: flaw, Came: ingest.Arrival{At: time.Now().Add(-time.Minute)},
			}}
			text, err := json.Marshal(packStart(sent))
			require.NoError(t, err)
			var received start
			require.NoError(t, json.Unmarshal(text, &received))
			require.Equal(t, sent, received.unpack(ingest.Arrival{At: time.Now()}))
		}
	})
}
