# Faults around a lost file

**Found by** a tester who lost files of 1 s at random, and by one story in 2,000 of the uploaders' simulation.

| What showed | Cause | Fix |
|---|---|---|
| After the gap, the last picture came again for 1 s, with silence | The owner of the upload made a gap, and the segmenter did not know. A hole of up to 1 s in the timestamps is no pause to it, so it filled that time as well. Holes of 2 s never showed it | Making a gap tells the segmenter to leave the time out |
| With reset timestamps, a file that was lost in a stall got no gap | Numbers of 1 s files keep up with a clock, so a step of two counted as a loss only if the next file also came late. After a stall all come at once | A broadcast that began at 0 or 1 counts its files. The rule existed, but this path did not ask it. It lapses once the first of 64 remembered files is forgotten, and by then a count has reached a number that ends in 60 or more, as no clock's does |
| A healthy uploader was refused for good, as if it had been ended | See below | Two changes to what an ended uploader is known by |

## The story

An uploader was ended, and stopped at 92 s of its timestamps. Two minutes later another, with two variants, reached the same timestamps.

1. Its refused variant's files were taken for late files of the ended one, which had been silent for 90 s. That made the ended one seem to be sending again.
2. The file before 92 s was lost. The next began just where the ended one had stopped, and so was taken for that one's.

Now an earlier file is an outsider's only within a minute of its last, once another broadcast has followed it. That alone did not pass the story: the variant's file at 92 s woke the outsider in the same way.
So a file with another kind of name no longer shows that an outsider goes on.

## More seeds

Seeds up to 12,000 showed five more, which had always failed. In four, a replaced uploader took the channel back when the one on air lost a file.

| Cause | Fix |
|---|---|
| Its files were taken for late ones of an ended uploader that was 30 s ahead, so nobody followed it | Of several outsiders, one whose clock the file keeps comes first. Saying that a file with a later date is no late one mended this seed, and broke another |
| Its names were dates. Each second between two counted as a missing file of up to 10 s, so a leap of its timestamps passed | Only a count may be sent faster than real time |

The fifth, seed 9336, was first put down to an ended uploader that got back on air. Tracing it showed none. The uploader on air sent two variants, and lost a long file of both, so it was overdue.
Just then its refused variant retried the file before, which took the channel and showed one second twice. A new file does not do that, since its twin on air comes within the 300 ms that it waits.
A retry of a refused file now gets the same answer until the sender on air has stopped. The story failed only in some orders of its goroutines, so `TestARefusedVariantsRetryTakesTheChannelOnlyOnceTheOtherHasStopped` has the case by itself.

## A count that goes on in a new broadcast

After a slate, or a minute's stall, an uploader begins a broadcast at a number such as 4. With reset timestamps, a step from 4 to 6 then looked like a clock's.
In the burst after the stall, file 6 overtook file 5, which was refused and got no gap. Real ffmpeg lost files so on 3 of 6 channels, and on none of 12 once a broadcast inherits the count of the one before.

**Tests.** `shortfiles_test.go`, and the stories of seeds 1680, 4352 and 7529.

**A first fix** for the second fault remembered in the gateway how the broadcast began. A gateway that took over later would not have known.
