package ingest

import (
	"errors"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// These have the forms of other services' keys.
var importedKeys = []string{
	"live_123456789_AbCdEfGhIjKlMnOpQrStUvWxYz0123", "sk_us-west-2_abcdABCDefgh_567890abcdef", "0a1b2c3d-4e5f-6071-8293-a4b5c6d7e8f9",
	"abcd-efgh-ijkl-mnop", "alice.Secret~of.her_own", "news.abcdefghijklmnopqrstuvwxyz",
}

func TestAnImportedKeyIsFoundInEveryAddress(t *testing.T) {
	for _, key := range importedKeys {
		require.NoError(t, CheckImportedKey("news", key))
		for _, form := range []string{"live/KEY", "app/KEY?bandwidthtest=1.0", "backup/KEY", "live/KEY/stream", "?KEY", "?publish:KEY", "live/KEY?u=a-rather-long-user-name,r=live/KEY", "srt.example.com/live/KEY"} {
			require.Equal(t, key, KeyIn(strings.ReplaceAll(form, "KEY", key)), form)
		}
	}
}

func TestAnImportedKeyTravelsAsOneThatLogsHide(t *testing.T) {
	for _, key := range importedKeys {
		hash, standIn := ImportedKeyHash(key), AsIssued("news", key)
		require.Equal(t, "news", ChannelOf(standIn))
		require.Equal(t, standIn, AsIssued("news", standIn))
		require.Equal(t, "news.[secret]", withoutKeys(errors.New(standIn)))
		require.True(t, OpensImported(key, hash[:]))
		require.True(t, OpensImported(standIn, hash[:]))
		for _, wrong := range []string{"", key[1:], key + "0", strings.ToUpper(key), "news." + hash.String()} {
			require.False(t, OpensImported(wrong, hash[:]), wrong)
		}
		require.False(t, OpensImported(key, nil))
	}
}

func TestAKeyThatCouldNotWorkIsRefusedAndNotQuoted(t *testing.T) {
	for key, cause := range map[string]string{
		"fifteen-letters":                        "under 16 characters",
		"rtmp://host/live/0123456789abcdef":      "the key alone",
		"0123456789abcdef\r":                     "the key alone",
		strings.Repeat("k", 257):                 "at most 256",
		"sport.abcdefghijklmnopqrstuvwxyz":       "names another channel",
		"news.abcdefghijklmnopqrstuvwxyz-backup": "names another channel",
	} {
		err := CheckImportedKey("news", key)
		require.ErrorContains(t, err, cause)
		require.NotContains(t, err.Error(), key)
	}
}
