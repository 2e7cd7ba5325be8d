package web

import (
	"bytes"
	"crypto/ed25519"
	"encoding/hex"
	"encoding/json"
	"math/big"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	voi "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/testutil/prooftest"
	"github.com/tombola-live/tombola/internal/testutil/tier"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

// judge runs the browser's verifier under Node.
func judge[Case any](t *testing.T, cases []Case) (verdicts []string) {
	tier.System(t)
	input, err := json.Marshal(cases)
	require.NoError(t, err)
	cmd := exec.CommandContext(t.Context(), "node", "testdata/judge.js")
	cmd.Stdin = bytes.NewReader(input)
	output, err := cmd.CombinedOutput()
	require.NoError(t, err, "this test needs Node.js, and `npm ci` in web/\n%s", output)
	require.NoError(t, json.Unmarshal(output, &verdicts))
	return verdicts
}

func TestBrowserAndGoAgreeOnProofs(t *testing.T) {
	t.Parallel()
	var cases []map[string]any
	var want []string
	add := func(c prooftest.Case, raw []byte) {
		p, err := proof.Parse(raw)
		if err == nil {
			err = p.Verify(c.Network, c.Segment())
		}
		if want = append(want, ""); err != nil {
			want[len(want)-1] = err.Error()
		}
		cases = append(cases, map[string]any{
			"network": c.Network, "channel": c.Channel, "position": c.Position, "rendition": c.Rendition, "proof": raw, "data": c.Data, "liveAt": c.LiveAt,
		})
	}
	for _, c := range prooftest.Cases() {
		add(c, canon.Marshal(c.Proof))
	}
	for _, good := range prooftest.Cases() {
		if good.Want != "" || good.Proof.Delegation == nil {
			continue
		}
		whole := canon.Marshal(good.Proof)
		add(good, slices.Concat(whole, []byte{0}))
		add(good, slices.Concat([]byte{3 - whole[0]}, whole[1:]))
		for i := 0; i < len(whole); i += 3 {
			flipped := bytes.Clone(whole)
			flipped[i] ^= 1 << (i % 8)
			add(good, flipped)
			add(good, whole[:i])
		}
	}
	require.Equal(t, want, judge(t, cases))
}

func TestBrowserAndGoAgreeOnParts(t *testing.T) {
	t.Parallel()
	cases := prooftest.PartCases()
	for n, good := range prooftest.PartCases()[:3] {
		for i := n; i < len(good.Served); i += 3 {
			flipped := good
			flipped.Served = bytes.Clone(good.Served)
			flipped.Served[i] ^= 1 << (i % 8)
			cases = append(cases, flipped)
		}
	}
	want := make([]string, len(cases))
	for i, c := range cases {
		if err := c.Verify(); err != nil {
			want[i] = err.Error()
		}
	}
	require.Equal(t, want, judge(t, cases))
}

func TestThePlayerHoldsALivePartsCertificateAgainstItsClock(t *testing.T) {
	t.Parallel()
	signers, good := prooftest.NewSigners(), prooftest.PartCases()[0]
	media, p, err := proof.ParsePart(good.Served)
	require.NoError(t, err)
	expiringIn := func(left time.Duration) any {
		p.Gateway.Expires = time.Now().Add(left).Unix()
		signers.Network.Sign(good.Network, &p.Gateway)
		good.Served = slices.Concat(media, p.Packets())
		return struct {
			prooftest.PartCase
			Previous any `json:"previous"`
		}{PartCase: good}
	}
	verdicts := judge(t, []any{expiringIn(time.Hour), expiringIn(-time.Hour)})
	require.Empty(t, verdicts[0])
	require.Contains(t, verdicts[1], "certificate expired")
}

func TestAPartMustBeOfTheSameSourceAsTheOneBeforeIt(t *testing.T) {
	t.Parallel()
	good := prooftest.PartCases()[0]
	_, p, err := proof.ParsePart(good.Served)
	require.NoError(t, err)
	type sequel struct {
		prooftest.PartCase
		Previous map[string]any `json:"previous"`
	}
	after := func(change func(*proof.Source)) sequel {
		source := *p.Part.Input()
		change(&source)
		return sequel{good, map[string]any{"position": source.Position, "broadcast": source.Broadcast, "time": source.Time}}
	}
	const spliced = "the part is of another source than the last"
	require.Equal(t, []string{"", "", spliced, spliced}, judge(t, []sequel{
		after(func(*proof.Source) {}),
		after(func(s *proof.Source) { s.Position--; s.Time++ }),
		after(func(s *proof.Source) { s.Time++ }),
		after(func(s *proof.Source) { s.Broadcast++ }),
	}))
}

// Ed25519 libraries differ on keys and points of small order, and on encodings that are not canonical.
func TestBrowserAndGoAgreeOnOddSignatures(t *testing.T) {
	t.Parallel()
	var points [][]byte
	for _, text := range []string{
		"01" + strings.Repeat("00", 31),        // the identity
		"01" + strings.Repeat("00", 30) + "80", // the identity, with a negative zero
		"ee" + strings.Repeat("ff", 30) + "7f", // the identity, with y = p + 1
		"ec" + strings.Repeat("ff", 30) + "7f", // order 2
		strings.Repeat("00", 32),               // order 4
		"02" + strings.Repeat("00", 31),        // not on the curve
	} {
		point, err := hex.DecodeString(text)
		require.NoError(t, err)
		points = append(points, point)
	}
	var cases []map[string]any
	var want []string
	add := func(key, message, signature []byte) {
		cases = append(cases, map[string]any{"key": key, "message": message, "signature": signature})
		valid := ed25519.Verify(key, message, signature)
		require.Equal(t, valid, voi.VerifyWithOptions(key, message, signature, &voi.Options{Verify: voi.VerifyOptionsStdLib}), "the library under package proof")
		want = append(want, strconv.FormatBool(valid))
	}
	for _, key := range points {
		for _, r := range points {
			for n := range byte(6) {
				add(key, []byte{n}, slices.Concat(r, make([]byte, 32)))
			}
		}
	}
	require.Subset(t, want, []string{"true", "false"})

	signer, message := prooftest.NewSigners().Worker, []byte("a receipt")
	key, signature := signer.Key(), ed25519.Sign(signer.Private(), message)
	add(key[:], message, signature)
	order, _ := new(big.Int).SetString("1000000000000000000000000000000014def9dea2f79cd65812631a5cf5d3ed", 16)
	s := slices.Clone(signature[32:])
	slices.Reverse(s)
	order.Add(order, new(big.Int).SetBytes(s)).FillBytes(s)
	slices.Reverse(s)
	add(key[:], message, slices.Concat(signature[:32], s))

	require.Equal(t, want, judge(t, cases))
}
