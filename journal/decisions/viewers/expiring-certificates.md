# A gateway's certificate expires, and no verifier breaks

**The problem.** A proof is checked against the network's key alone, so a thief with a gateway's key and the CDN could forge live video for ever. [The first attempt](../../bugs/staff/revoked-gateways-proofs.md) gave viewers a list of revocations, and no rule over such a list was right. An expiry needs no list: a revoked gateway just gets no new certificate.

## Where the expiry goes

| Option | Released players and outside verifiers | Released workers | A thief |
|---|---|---|---|
| A new version of the certificate and the proof | Refuse all video from `finalize` on, also in pages that are open | Refuse the gateway's welcome | Bounded |
| The same, and a certificate of the old kind for workers | The same | Work | **Unbounded:** it puts the workers' certificate in its proofs, and verifiers must take that kind for networks that are not finalized |
| A second statement beside the certificate | Refuse the trailing bytes | Work | **Unbounded:** it leaves the statement out |
| **After the name, in the same string** | Work, and show the longer name | Work: they never read the name | Bounded, for verifiers that look |

The plan was the first row. The second and third were my own wrong guesses, dropped on paper. The last is less tidy, since one string holds two things, but it is the only one in which the network never issues a certificate without an expiry. Names cannot have spaces, so it is unambiguous. It adds 27 bytes to a proof, and no signature.

## What it is held against

| Rule | A thief | A wrong clock |
|---|---|---|
| The source's signed time | Signs an earlier date. The player says "not live", and plays | A signer that is a week ahead makes recordings that never verify |
| Both that and the viewer's clock must be past it | The same | No single wrong clock does harm |
| **The viewer's clock, for live video only** | Refused | A viewer who is a week ahead sees an error that names the clock |

Only the last stops the thief, and its harm ends when the clock is set. Recordings are not held to it: their manifest has each proof's hash.

## Life and renewal

A week is longer than any outage that a gateway serves through, and is also all the leeway that a viewer's clock gets. The ledger dates a certificate by the date that it and the gateways agree on. A gateway renews after an hour, tries every 10 s if that fails, and never takes a shorter one, so a ledger whose date is behind cannot take video off the air.

Renewal is a read. Repeating `StartRun` would have needed no new call, but it would enter an old run in a ledger that has just been restored.

## What is left

- A week is a long time for a thief. A shorter life trades against viewers' clocks, and nobody has measured those.
- Recorders' certificates do not expire. A thief with a recorder's key and a gateway's can forge a recording.

The marked test asked that `Verify` refuse a source dated a year on, which a thief would simply not sign. Its replacement lets the thief choose the date, with the first certificate and with a renewed one.

## Version 9

A certificate from before version 8's `finalize` had no expiry, so a thief who held one could forge live video for ever. The ledger now issues no such certificate, and a gateway replaces one within 10 s.
So verifiers refuse live video whose certificate has none. Recordings are as before. The case "a certificate with no expiry" shows it, for Go and for the player.
The price: this release's `verify` and player refuse the live video of a network that is still at version 7.

The other three parts were worked through on paper, and not built.

| Part | Idea | Why not |
|---|---|---|
| The week | A life of an hour, renewed every few minutes | The life is also the leeway for a viewer's clock. One that is set to the wrong time zone is up to a day out, and would see no live video |
| The week | A short life, held against a time that the player gets from elsewhere | Its only other source is the CDN, which this thief has. The site that embeds the player could give one, but that is a new interface for every site |
| Recorders' certificates | An expiry, held against the manifest's date | The thief signs the date. Held against the viewer's clock, every recording would need signing again each week |
| Delegations | An expiry | A delegation names no key. It lets any certified gateway sign, so the gateway's expiry bounds it already. One of its own would need the owner's key each week |
