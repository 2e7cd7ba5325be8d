package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAnEmptyAddressIsNotEveryAddress(t *testing.T) {
	c := Defaults()
	c.HTTP, c.URL = "", "https://gateway.example.net"
	require.ErrorContains(t, c.complete(), "gateway.http is empty")
	c = Defaults()
	c.Link, c.AdvertiseLink = "", "gateway.example.net:7200"
	require.ErrorContains(t, c.complete(), "gateway.link is empty")
}
