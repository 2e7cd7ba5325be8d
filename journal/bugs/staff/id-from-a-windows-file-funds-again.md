# An id from a Windows file funded an invoice again

**Found by** a tester, in 3 of 3 runs. A script that read its ids from a file with CRLF or a byte order mark repeated fundings that had been typed by hand.

**Cause.** Ids are compared as bytes, and any were allowed.

**Fix.** A ledger node refuses a new id with a character that does not print, or a space at either end, and shows it quoted.
To trim it would fund again what such a script had funded under the last release. The first try was a rule of the ledger, but a restore would then have refused to carry over an old withdrawal with such an id. So it is checked only before the log.
The second try was in the client, and a tester broke it. It also refused the repeat of a funding that the last release had taken under such an id, and whoever cleaned the id, as told, funded it again. Only the ledger knows which ids are new.

**Tests.** `TestANewIDThatOnlyLooksLikeAnotherIsRefused` and `TestATransferThatWasMadeUnderSuchAnIDCanBeRepeated`.

**Cost.** Such a script's new lines fail until they are cleaned. Its old ones must keep their ids, of which the ledger has only hashes.
