# The console's false sentences

**Found by** a model-run test of the console, in a browser.

| How it showed | Cause | Fix |
|---|---|---|
| "Has run dry", for ten minutes after a funding | A refusal of any age raised the bar to a minute's spending | Only one of the last 15 s does |
| "There is no such channel", with the ledger down | The page did not ask whether the list was known | It says that it is unknown |
| "One failure from stopping", with no node serving | The case had no alert if the read had succeeded | It names the outage |
| An outage's gaps were put down to workers, and then to the uplink | The scheduler gave the cause, and knows nothing of the wait before it. A gap with no current trouble was the input's | A wait of over 3 s for the position is the cause. Gaps that a trouble within the playlist's span explains show as `had gaps` |
| A gateway that had restarted was blamed for another's channel | Gaps that the ledger decided alone looked like a move to a lost gateway | A gateway that still reports its trouble has it |
| A click on an operator named `active` found every active worker | Links searched all columns | A link names its column |
| An old link locked a page that was signed in | The refused token stayed in the address | It is dropped |
| "Lasts" was half of the truth for a small account | The escrow was left out | Its [unspent part](lasts-counts-spent-escrow.md) counts |

**Tests.** `TestConsoleFollowsLinksToTheRightRowsAndDoesNotGuess`, in Chromium, `TestAGapIsPutDownToWhatTookItsTime`, `TestEachTroubleHasOneAlert`, `TestAChannelsPageBlamesWhoeverFailed` and `TestDepositLastsByLiveChannelsAndAffordableWorkers`.
`TestConsoleWorksBehindAnHTTPSProxy` covers a set-up that had no test, and found nothing.

**Cost.** None.
