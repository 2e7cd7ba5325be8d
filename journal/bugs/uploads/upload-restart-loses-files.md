# A restarted uploader's files got 200 or 410, and were not listed

**Found by** a model-run test of the clients, with unchanged programs. Four scripts showed it.

**How it showed.** Files 1 to 4 were lost while 0 waited for the old run's long last file to be overdue. A short film was not listed again after an end that its gateway had not seen. And a restart was refused after 65 to 67 files, or if the last run had begun with file 1 to 3.

**Cause.** The first two were answered as retries from the gateway's history, which had yet to learn of the restart or the end. In the others, a number just below the oldest on record was taken for one that had been overtaken.

**Fix.** A file that looks like a retry waits for any lower number that is being served. The history takes the end from the playlist. A number below a full record is a restart, and so are 0 and 1 below a run of more than eight.

**Test.** `TestFilesBehindARestartedEncodersFirstAreNoRetries`, `TestAFilmIsListedAgainAfterAnEndThatItsGatewayDidNotSee`, `TestAnUploaderMayRestartAfterAnyNumberOfFiles` and `TestAnUploaderMayRestartJustBelowWhereTheLastBegan`.

**Cost.** The answer to a retry can wait for a lower upload.
