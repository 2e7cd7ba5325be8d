# A deletion reports only what happened

## The problem

A deletion answered 204 as soon as its tombstone was stored. If the key could not list or delete versions, the recorder then hid each pack behind a marker, and logged one line. The video stayed for good, since no later sweep could see it.
Three ordinary set-ups did not work at all: Object Lock, a proxy that compresses, and a service that takes only virtual hosts.

## The decision

- A pack is deleted by the version ID that `HEAD` gives, until `HEAD` finds nothing. That needs no right to list versions.
- A pack that the store refuses to delete gets no marker. It stays listed, so each sweep tries again, and it goes when its lock expires. Empty objects are still hidden, so that a locked bucket can drop its marks of live recordings.
- The answer waits up to 5 s for the last pack. It is 204 if that is gone, 202 if erasure goes on, and 409 if the store has refused. A repeat gets 404 only once nothing is left.
- A channel's erasure has no caller to answer, so a refusal shows in `tombola status` and in an alert.

| Option | Why not |
|---|---|
| Refuse such a bucket at the start | AWS answers 403 both for a lock and for a missing right, and either can be added later |
| Add the marker anyway, for a lifecycle rule to expire | Recorders cannot see whether one exists, and without the right to list versions they could never look again |
| Always wait for the last pack | A day's recording takes 26,000 requests in a versioned bucket, and a call has 15 s |

The cost falls on a bucket that relied on markers and a lifecycle rule. Its key now needs `s3:DeleteObjectVersion`, as the manual already said.

## The three set-ups

| Set-up | Cause | Fix |
|---|---|---|
| Object Lock | AWS wants `Content-MD5` on each write | It is sent once the bucket has refused a write without it. Always sending it would add a slow hash of all video on every store |
| A proxy that compresses | The SDK signs `Accept-Encoding`, which the proxy rewrites | The header is not signed, and any compressed answer is unpacked. A whole object in place of a range is cut to size: read as the range, it would have looked like damage |
| Virtual hosts only | Any endpoint forced the bucket into the path | `use_path_style=false`, which the refusal names. Guessing from the endpoint's name would break a bucket `video` at `video.example.com` |

AWS's demand for MD5 is played by a front end in the test. No real AWS bucket was used.

## An MP4's download did not resume

Gateways already served ranges, but gave no `ETag`, so browsers began again. Worse, a client that did resume after a withdrawal would have joined two different files. The tag covers the clip's ID, its withdrawals and its size.
