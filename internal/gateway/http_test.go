package gateway

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"math/big"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/transport/certfile"
)

func writeCertificate(t *testing.T, path string, serial int64) {
	public, private, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	template := &x509.Certificate{SerialNumber: big.NewInt(serial)}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, public, private)
	require.NoError(t, err)
	key, err := x509.MarshalPKCS8PrivateKey(private)
	require.NoError(t, err)
	both := append(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})...)
	require.NoError(t, os.WriteFile(path, both, 0o600))
}

func TestARenewedCertificateIsTakenUpAndABrokenOneIsNot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path := filepath.Join(t.TempDir(), "tls.pem")
		_, err := loadTLS(Config{TLSCert: path})
		require.ErrorContains(t, err, "set gateway.tls_cert and gateway.tls_key")
		_, err = loadTLS(Config{TLSCert: path, TLSKey: path})
		require.ErrorContains(t, err, path)

		writeCertificate(t, path, 1)
		config, err := loadTLS(Config{TLSCert: path, TLSKey: path})
		require.NoError(t, err)
		served := func() int64 {
			time.Sleep(certfile.CheckEvery)
			certificate, err := config.GetCertificate(nil)
			require.NoError(t, err)
			return certificate.Leaf.SerialNumber.Int64()
		}
		require.EqualValues(t, 1, served())
		require.NoError(t, os.WriteFile(path, []byte("half written"), 0o600))
		require.EqualValues(t, 1, served())
		writeCertificate(t, path, 2)
		require.EqualValues(t, 2, served())
	})
}

func TestConnectionsLeaveSomeOpenFiles(t *testing.T) {
	require.Equal(t, 26_922, connectionLimit(4096, 1<<20))
	require.Equal(t, 15_000, connectionLimit(4096, 20_000))
}
