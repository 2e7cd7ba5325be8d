package money_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/proof"
)

func withPicture(name, picture string) *pb.Channel {
	return &pb.Channel{Name: name, Account: "acme", StreamKeyHash: key(name), Delegation: []byte{1}, Settings: &pb.ChannelSettings{SlatePicture: []byte(picture)}}
}

func TestAnAccountKeepsASlatePictureOnceAndWhileAChannelHasIt(t *testing.T) {
	w := newWorld(t, shortRules())
	kept := func(picture string) bool {
		restored := emptyWorld(t, shortRules()).m
		require.NoError(t, restored.Restore(w.m.Snapshot()))
		got, _ := restored.SlatePicture(&pb.GetSlatePictureRequest{Account: "acme", Hash: key(picture)})
		return string(got.GetKeyframe()) == picture
	}
	w.must(as("acme"), withPicture("sport", "logo"))
	record := w.must(as("acme"), withPicture("news", "logo")).(*pb.Channel)
	require.Equal(t, proof.Sum([]byte("logo")), proof.Hash(record.Settings.SlatePicture))
	record = w.must(as("acme"), w.settingsUpdate(&pb.ChannelSettings{Slate: new(true)})).(*pb.Channel)
	require.Equal(t, key("logo"), record.Settings.SlatePicture)

	w.must(as("acme"), w.settingsUpdate(&pb.ChannelSettings{SlatePicture: []byte("photo")}))
	require.True(t, kept("logo") && kept("photo"))
	w.must(as("acme"), &pb.UpdateChannelRequest{RequestId: w.id(), Name: "sport", Delete: true})
	w.must(as("acme"), w.settingsUpdate(&pb.ChannelSettings{SlatePicture: []byte{}}))
	require.False(t, kept("logo") || kept("photo"))
}

func TestSlatesHaveLimits(t *testing.T) {
	w := newWorld(t, shortRules())
	w.refused(money.Invalid, as("acme"), withPicture("large", string(make([]byte, money.MaxSlatePictureBytes+1))))
	w.refused(money.Unmet, as("acme"), &pb.Channel{Name: "own", Account: "acme", StreamKeyHash: key("k"), Settings: &pb.ChannelSettings{Slate: new(true)}})
	for i := range 1000 {
		w.must(as("acme"), withPicture(fmt.Sprint("c", i), fmt.Sprint(i)))
	}
	w.refused(money.Full, as("acme"), withPicture("news", "another"))
	w.must(as("acme"), withPicture("news", "7"))
}
