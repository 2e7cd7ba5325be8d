# The camera page said "On air." when it was not, and five smaller faults

**Found by** an outside test.

| How it showed | Cause | Fix |
|---|---|---|
| "On air." while nothing reached the network | It showed the connection's state, which stays "connected" long after that | It reads the connection's statistics four times a second. It is on air only while pictures leave and the endpoint's reports come. After 6 s without those it connects again |
| "On air." with the camera gone | Nothing watched the tracks | A track that ends stops the broadcast, by name. One that gives no picture is said to |
| Stop failed if the key's field was empty, and Enter there ended the broadcast | Stop submits the form | The field is disabled meanwhile |
| A `#KEY` link in the same tab was ignored | Such a link loads nothing | `hashchange` |
| A key with curly quotes was tried for ever | `fetch` throws on such a header, as it does when the network is down | The key is checked first |
| "Permission denied" | The browser's own words | Its three usual errors name the camera and the microphone |

The endpoint's library sent a receiver report each second, whether or not anything had come. So a dead uplink showed only after 7.2 s, when the session had been given up. Reports now go only while the sender is heard.

In Chromium, with packets dropped by the firewall, the page stops saying "On air." after 2.2 s of a blackout, and 3.2 s of a dead uplink.

**Cost.** "On air." comes about 1 s later, with the first report.

**Test.** `TestABrowserGoesLiveFromItsCamera` has the link, the quotes, the empty field, a frozen endpoint and a lost camera. Enter, the permission and the dead uplink were tried by hand.
