# A gateway that was cut off held an upload until it was too late to send elsewhere

**Found by** a model-run test of the clients, as a lead. It was then shown on real processes.

**How it showed.** The gateway sent its encoders away 3 s after it had lost the ledger. An upload in flight got the same words only after 5.3 s, or after 6.0 s if it was the money group that was lost, when it had become a gap.

**Cause.** Its answer waited for its segments, and for the record of the upload, which each kept trying the ledger.

**Fix.** The request is answered as soon as the gateway sends encoders away. Its segments go on trying, for a sender that does not retry.

**Test.** `TestAnUploadIsAnsweredAsSoonAsItsGatewaySendsEncodersAway`, in `internal/ingest`.

**Cost.** Such an upload can get 503 and still be listed. Its retry then gets 200.
