# A ledger that had restarted slowly was cut just as it kept up

`TestABusyLedgerIsWholeSoonAfterAnOutage` failed once in CI: segments were lost 13.5 s after the outage. Its seed 3 does not replay, and showed it in 2 of 240 runs, against none of 240 before gaps stopped counting as listed.

Ten seconds after a stall, a leader cuts if its last 6 s listed under two thirds of its channels. In those runs it had listed next to nothing for 7 s, and was by then listing over 1.3 times its load. The mean was still 108 of 200, so it refused half of the channels for 3 to 4 s.

It now also counts as keeping up if its last 2 s did. In 640 runs the last loss was at 8.4 s, and that rule spared three of them a cut.

It costs a node that really is short, and lists in waves, a cut that waits for the next trough.

Test: `TestANodeThatRestartedSlowlyIsNotCutOnceItKeepsUp`.
