# A film that was replaced early is taken for retries when it is sent again

Replaced by [one owner and one cursor](../../decisions/ingest/upload-owner.md).

**Found by** a model-run test of the clients.

**How it shows.** A film is replaced by another encoder within its first eight files. Within 10 minutes it is started again from 0, with the same bytes. Its first files are answered as retries, and the rest get 409 for as long as the other encoder sends.
`21d8135` also lost those first files, but let the film in after 10 s.

**Cause.** A first file begins its film again only if its sender had stopped when it was replaced, or eight more have followed. Otherwise it is a retry, and the first new file then continues the replaced uploader's trail.

**Why it stays.** The cure is to take a first file for a new start once its uploader has been silent for longer than any retry. That is a rule of `Attribute` and `Start`, which are in the log, so it needs a new version of it.
A gateway could give such a file another checksum, but it does not know how long its sender has been silent elsewhere, and would list true retries twice.

**Test.** `TestAFilmThatWasReplacedEarlyIsListedWhenItIsSentAgain`, in `internal/ingest`, passes now.
