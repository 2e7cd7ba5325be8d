# One account's hard sources cost other accounts renditions

**Found by** the lab's scenario `fund-drain`, whose cheat sends sources that take a referee 100 times as long as usual. With 100 other channels, those lost 13 renditions in 72 s.

**Cause.** A gateway gives no work to a worker that lags on two channels, since one channel's source may be at fault but two seldom are. The cheat had three. So the only referee had no room for anybody's spot checks, and those jobs were left out at 4 s, with the referee mostly idle.

**Fix.** A job that only a referee can pass now goes to such a referee, if no other has room, it has the credit, and it lags on nothing of that job's own account. The same run then lost none.

| Option | Why not |
|---|---|
| Count accounts in place of channels | Two accounts would do it again |
| Let another operator stand in for a late spot check | Colluders with an account could then switch spot checks off |

**Test.** `TestSourcesThatAreTooHardForARefereeCostNoOtherAccountARendition`.

**Cost.** A referee that really is slow gets such jobs up to its credit. They had nowhere else to go.
