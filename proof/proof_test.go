package proof_test

import (
	"bytes"
	"crypto/ed25519"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/testutil/prooftest"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

var (
	signers = prooftest.NewSigners()
	network = signers.Network.Key()
	output  = []byte("output")
	segment = proof.Segment{Channel: "news", Position: 7, Rendition: "720p", Hash: proof.Sum(output)}
)

func TestVerifyNamesTheBrokenLink(t *testing.T) {
	for _, c := range prooftest.Cases() {
		t.Run(c.Name, func(t *testing.T) {
			p, err := proof.Parse(canon.Marshal(c.Proof))
			require.NoError(t, err)
			err = p.Verify(c.Network, c.Segment())
			if c.Want == "" {
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, c.Want)
			}
		})
	}
}

func TestEveryByteOfAProofMatters(t *testing.T) {
	whole := canon.Marshal(signers.Prove("news", 7, true, output))
	for i := range whole {
		_, err := proof.Parse(whole[:i])
		require.ErrorIs(t, err, canon.ErrMalformed, "cut at %d", i)

		flipped := bytes.Clone(whole)
		flipped[i] ^= 1 << (i % 8)
		if p, err := proof.Parse(flipped); err == nil {
			require.Error(t, p.Verify(network, segment), "flipped at %d", i)
		}
	}
}

// Players in other languages depend on these bytes. A change here needs a new version.
func TestFormatIsFrozen(t *testing.T) {
	s := signers
	s.Expires = 0
	for version, want := range map[uint8]string{
		1: "775909001ddf0a3546aec6a0fbef0673ee25fcb6e72444059bbd5a991fadaa83",
		2: "5c3343a404218614160c1e19fd072ee25f45b3fc3c0e136419dd6e4c597f0fa6",
	} {
		s.Version = version
		whole := canon.Marshal(s.Prove("news", 7, true, output))
		require.Equal(t, version, whole[0])
		require.Equal(t, want, proof.Sum(whole).String())
	}
}

func TestASourceHasOneEncoding(t *testing.T) {
	timed := proof.Source{Channel: "news", Time: 1, FrameRate: 30_000, Discontinuity: true}
	var got proof.Source
	for _, want := range []proof.Source{timed, {Channel: "news"}} {
		require.NoError(t, canon.Unmarshal(canon.Marshal(&want), &got))
		require.Equal(t, want, got, "nothing is left of the source before")
	}
	noTime := canon.Marshal(&timed)
	noTime[len(noTime)-ed25519.SignatureSize-6] = 0
	require.ErrorIs(t, canon.Unmarshal(noTime, &got), canon.ErrMalformed)
}

func TestAProofHasTheVersionOfItsSource(t *testing.T) {
	for _, c := range prooftest.Cases() {
		other := canon.Marshal(c.Proof)
		other[0] = 3 - other[0]
		_, err := proof.Parse(other)
		require.ErrorIs(t, err, canon.ErrMalformed)
	}
}

func TestSignatureCoversTagNetworkAndFields(t *testing.T) {
	d := &proof.Delegation{Channel: "news"}
	signers.Broadcaster.Sign(network, d)
	key := signers.Broadcaster.Key()
	message := slices.Concat([]byte("tombola/delegation/1\x00"), network[:], []byte("\x00\x04news"))
	require.True(t, ed25519.Verify(key[:], message, d.Signature[:]))
	require.Equal(t, proof.Sum(message), proof.Digest(network, d))
}

func TestKeyText(t *testing.T) {
	var key proof.Key
	require.NoError(t, key.UnmarshalText([]byte(network.String())))
	require.Equal(t, network, key)
	require.Error(t, key.UnmarshalText([]byte(network.String()[2:])))
	require.Error(t, key.UnmarshalText(bytes.Repeat([]byte("z"), 64)))
}

func FuzzProof(f *testing.F) {
	for _, c := range prooftest.Cases() {
		f.Add(canon.Marshal(c.Proof))
	}
	// No seed has a signature over this hash, so nothing made from the seeds may pass for it.
	unsigned := segment
	unsigned.Hash = proof.Sum([]byte("never signed"))
	f.Fuzz(func(t *testing.T, data []byte) {
		p, err := proof.Parse(data)
		if err != nil {
			return
		}
		require.Equal(t, data, canon.Marshal(p), "a proof has one encoding")
		require.Error(t, p.Verify(network, unsigned))
	})
}

func BenchmarkVerify(b *testing.B) {
	p := signers.Prove("news", 7, true, output)
	for b.Loop() {
		require.NoError(b, p.Verify(network, segment))
	}
}
