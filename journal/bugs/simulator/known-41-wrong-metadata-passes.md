# known-41: wrong usage or labels violate no promise

It came from the project's own journal and documents.

## Cause

`one_completion` checked only the text of complete responses, and `explicit_error` only responses with status 200. A pause of
one worker excused all streams of its router.

## Fix

Wrong usage, role, finish reason or tool call, and wrong text before an error, violate `one_completion`. A connection that a
running router closes without any response, as in history-1, violates `explicit_error`. A pause does not excuse a stream that
began and broke within it, since a running worker had that stream.

## Limits

A stream that was open before a worker's pause is still excused, because a client cannot tell which worker it has.
`smooth_streams` allows 1% of streams any gap, since that is the promise; a stream that ends late is scored as bad.

## Test

Four tests in tests/check/test_stream_promises.py.

## Cost

None.
