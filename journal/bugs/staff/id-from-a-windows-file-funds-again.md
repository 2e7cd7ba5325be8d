# An id from a Windows file funded an invoice again

**Found by** a tester, in 3 of 3 runs. A script that read its ids from a file with CRLF or a byte order mark repeated fundings that had been typed by hand.

**Cause.** Ids are compared as bytes, and any were allowed.

**Fix.** The ledger's client, which the commands and the API use, refuses an id with a character that does not print, or a space at either end, and shows it quoted.
To trim it would fund again what such a script had funded under the last release. The first try was a rule of the ledger, but a restore would then have refused to carry over an old withdrawal with such an id.

**Test.** `TestAnIDThatOnlyLooksLikeAnotherIsNotSent`.

**Cost.** Such a script now fails until its file is cleaned.
