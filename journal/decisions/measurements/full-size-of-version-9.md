# Version 9 at full size

## The questions

One machine cannot move the 200 Gbit/s that `kestrel-peak` needs, and its nodes all starve together. On 155 machines `1dcd928f` left 9,738 of 360,000 segments incomplete, with a median wait of 700 ms against a limit of 55.

1. What waits can these machines give at all? A bare relay of the same bytes, with no TLS, signature or ledger, answers that.
2. At a tenth of the size, on 20 machines: which stages do the streamed copy, the budget for extra work, the new admission and the cheaper handling of cheats shorten?
3. Once the tenth is whole: is the full size, and how far is it from the relay?
4. The ledger's cut-off came after that run. Does it refuse channels when a leader thaws, and do the rules for first delays stop the needless moves?
