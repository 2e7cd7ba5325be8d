# A new channel's token opened a deleted channel's private video

**Seen.** An account deleted a private channel and made another of its name. The new one's token got the old one's last segments from every gateway, and its cached answers from nginx.

**Cause.** A token was bound to the channel's playback ID, but a playlist and a cache key only to its name.

**Fix.** The playlist group notes the position at which a new channel of the name begins, and gateways leave out the private entries before it. The shipped cache adds the playback ID to its key.
`TestPrivateVideoNeedsAValidTokenAtEveryGatewayAndCache` has the case.

**Found beside it.** A token with `"recording": ""` opened the whole channel, so a backend's unset variable failed open. An empty or null claim is now refused.
