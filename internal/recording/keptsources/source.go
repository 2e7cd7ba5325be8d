// Package keptsources keeps the sources of a recorded channel's segments that were never listed.
//
// A gateway's Client gives each to two recorders, which needs no ledger. Each one's Keeper has it on its disk until the
// ledger and the recording show where it belongs, and then moves it to the store, or discards it.
package keptsources

import (
	"bytes"
	"errors"
	"fmt"
	"io"

	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/recording"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

// maxHeaderBytes is more than the longest names need.
const maxHeaderBytes = 2 << 10

// ErrNoRoom says that a source was dropped, and that the recording's export will say so.
var ErrNoRoom = errors.New("the account has used up its share of the recorders' disks for kept sources")

// A Header describes a source. On a link and on a disk, the source's bytes follow it.
type Header struct {
	Channel recording.Channel
	// Terms are zero from version 9 on. Before, they are the channel's money.SenderTerms as its sender knew them, and there are no Dates or Upload.
	Terms proof.Hash
	Dates Dates
	// Upload is the same for every source that is cut from one part of an uploaded file. It is 0 for a stream's.
	Upload uint64
	// Statement has the broadcast 0 if the source never had a position.
	Statement proof.KeptSource
	Bytes     uint32
}

// Dates are in Unix ms on the ledger's calendar. A gateway works them out from ages, so no signer's clock takes part.
type Dates struct {
	// Allowed is when the source's sender was last known to have the right to broadcast.
	Allowed uint64
	// Its last byte came between Earliest and Latest.
	Earliest, Latest uint64
}

func (h *Header) isDated() bool { return h.Terms == proof.Hash{} }

// Fields implements canon.Value.
func (h *Header) Fields(c *canon.Codec) {
	c.String(&h.Channel.Account)
	c.String(&h.Channel.Name)
	canon.U64(c, &h.Channel.CreationID)
	if h.Terms.Fields(c); h.isDated() {
		for _, number := range []*uint64{&h.Dates.Allowed, &h.Dates.Earliest, &h.Dates.Latest, &h.Upload} {
			canon.U64(c, number)
		}
	}
	h.Statement.Fields(c)
	canon.U32(c, &h.Bytes)
}

func (h *Header) entry() proof.KeptEntry { return h.Statement.Entry(int(h.Bytes)) }

// fileName is the same however often the source is sent, and through whichever gateway.
func (h *Header) fileName() string {
	return fmt.Sprintf("%s.%s.%x.%s", h.Channel.Account, h.Channel.Name, h.Channel.CreationID, recording.SourceName(h.entry()))
}

// readHeader returns a reader of the bytes that follow.
func readHeader(r io.Reader) (h Header, rest io.Reader, _ error) {
	start, err := io.ReadAll(io.LimitReader(r, maxHeaderBytes))
	if err != nil {
		return h, nil, err
	}
	if canon.UnmarshalPrefix(start, &h) != nil || h.Bytes > proof.MaxSourceBytes ||
		money.CheckName("account", h.Channel.Account) != nil || money.CheckName("channel", h.Channel.Name) != nil {
		return h, nil, errDamaged
	}
	return h, io.MultiReader(bytes.NewReader(start[len(canon.Marshal(&h)):]), r), nil
}

var errDamaged = errors.New("the source is damaged")

// readData reads the bytes that follow a header, and checks them against its statement.
func (h *Header) readData(r io.Reader, network proof.Key) ([]byte, error) {
	data := make([]byte, h.Bytes)
	_, err := io.ReadFull(r, data)
	if err == nil {
		err = h.Statement.Verify(network, h.Channel.Name, h.entry(), data)
	} else if !errors.Is(err, io.EOF) && !errors.Is(err, io.ErrUnexpectedEOF) {
		return nil, err
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errDamaged, err)
	}
	return data, nil
}
