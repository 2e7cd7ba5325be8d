# Kept uploads sorted out of order

**Found by** an outside test. After an outage of 36 s, `cat sources/*.ts` scrambled the video of 5 to 7 of 8 uploaders that retry. A source's name begins with its date.

| Cause | Fix |
|---|---|
| A file that waited for the ledger was dated when it was cut. Ten had dates within 0.1 s | Its source is dated by the file's arrival, as one that is never cut already was. Files that came together follow each other |
| A retry came 20 s after its first try. Both were kept, and a recorder stored the cut that had a position, which was the retry's | It stores the first try's. A position decides only between cuts of about one date |

The test's report named only the first cause. Its file names showed the second. A listed segment's date is as it was.

| Option | Why not |
|---|---|
| Date a file by its timestamps, from the playlist group's record | The group's clock stands still in an outage, so the record's ages are short by just that time |
| Date it by later files that the gateway has seen | A gateway that gets only retries has none, and a film that is sent fast would be dated backwards |

**Left.** A retry still sorts late if its first try was not kept, or reaches the recorder after the retry is stored.

**Tests.** `TestUploadsThatAreCutAfterAnOutageAreDatedByWhenTheyCame` and `TestOfTwoCutsOfAnUploadTheFirstTrysIsStoredAndOtherwiseThatWithAPosition`. The outside test now has all nine channels in order.
