package config

import (
	"reflect"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTheVariablesOfKubernetesAreIgnoredAndTyposAreNot(t *testing.T) {
	for _, service := range []string{"GATEWAY", "LEDGER_0", "WORKER", "GATEWAY_HTTP"} {
		f := Defaults()
		variables := strings.Fields(strings.ReplaceAll(`@SERVICE_HOST=10.0.0.1 @SERVICE_PORT=8080 @SERVICE_PORT_RTMP_IN=1935 @PORT=tcp://10.0.0.1:8080
			@PORT_8890_UDP=udp://10.0.0.1:8890 @PORT_8080_TCP_PROTO=tcp @PORT_8080_TCP_PORT=8080 @PORT_8080_TCP_ADDR=10.0.0.1`, "@", "TOMBOLA_"+service+"_"))
		require.NoError(t, override(reflect.ValueOf(f).Elem(), variables))
		require.Equal(t, Defaults(), f)
	}
	for _, typo := range []string{"TOMBOLA_GATEWAY_PORT=8080", "TOMBOLA_GATEWAY_HOST=a", "TOMBOLA_GATEWAY_SERVICE=a", "TOMBOLA_GATEWAY_WINDWO=A_SERVICE_HOST=1"} {
		require.ErrorContains(t, override(reflect.ValueOf(Defaults()).Elem(), []string{typo}), "names no key", typo)
	}
}
