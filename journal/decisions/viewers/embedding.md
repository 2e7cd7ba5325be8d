# One element for the watch page, the frame and a platform's own pages

## The problem

The verifying player came only as our branded page. A platform would have shipped stock hls.js, and no viewer would have checked a proof. Our page also comes through the cache that it is meant to check, with its key.

## Options

| Option | For | Against |
|---|---|---|
| Only a frame | No build step | The cache serves the player and the key |
| **An element, with the frame and the watch page built on it** | The key is in the platform's page, and the logic is written once | The controls had to become objects, so that a page can hold several |
| A package that fetches the key | One setting fewer | Whoever can alter the video can send a key to match |
| Styles in CSS files | The linter reads them | Each bundler needs its own set-up, so they are strings in modules |
| A shadow root in our own pages too | One mode | The watch page puts the status under the picture, and takes every key. So our two pages set `owns-page` |

Only the second was built. The others were ruled out by reading.

## The loader

It wraps the page's own hls.js loader, and calls the same `Channel.verify` and `Recording.verify` as the player.

- A segment is checked against its place in the playlist, and the channel that the page named. Its URL gives only the rendition.
- A playlist is not signed, and could have hls.js use bytes with no proof. So an init segment or an encrypted one is refused, and progressive loading, parts and interstitials are turned off.
- A proof is fetched after its segment, which costs a round trip. hls.js stays three segments back, so that was left.
- It cannot tell that a playlist leaves segments out, and shows no warning of a replay. The element reads a recording by its manifest, and warns.

## `started_at` and `meta`

`started_at` is the ledger's date at a start that found the channel off air, so a switch to a backup keeps it. The first version took a channel with no broadcast for one on air during a group's first 12 s, and gave it no date. Both of its tests found that.

`meta` has only strings, since a number over 2^53 would not come back as it was sent. It is one of the channel's settings, so gateways hold it too: at most 100 MB for 100,000 channels, by arithmetic.

## A run with a finding

With three browser tests on four cores, `TestPlayerMovesSoonAfterAnyTrouble` once saw the picture stand still 3.7 s after segments had stopped failing, against a limit of 3 s. That was [the test's own fault](../../bugs/tests-and-docs/motion-probe-sees-a-false-stop.md).

## What a newcomer met

A model that had not read the code followed the guide, in Chromium and Firefox. It also built a page with Vite 7, React and hls.js 1.5, let tokens expire, and had a proxy alter the video. Nothing altered was played, and no new token caused a stall.

| Find | Change |
|---|---|
| The guide's own page threw two errors, because its script names the channel only after a fetch | An element with nothing to play waits |
| With its first gateway frozen, a player waited for the index's whole 8 s before it asked a spare | A held request that is overdue sends a probe, and asks the next gateway if that is silent too. It plays after 0.9 s |
| The guide gave the element only one gateway | It gives all |
| Importing the package on a server threw, as it would in a page that is rendered there | It defines the element only in a browser |
| The loader's types refused hls.js 1.5, though it worked | They name no release |
| `gateway="HOST:PORT"` said that the network was unavailable | An error names the attribute |

Left as they are: React's JSX has no type for the element, and a page that has both the element and another hls.js bundles two copies.
