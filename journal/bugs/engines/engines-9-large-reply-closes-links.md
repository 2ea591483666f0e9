# A reply of over 64 MiB closed the link, on one replica after another (engines-9)

**Found by.** An independent model tester.

**How it showed.** 24 tokens with `logprobs: 45000` closed the links to both replicas, and ended the streams of other clients.

**Cause.** The agent accepted 256 MiB from the engine and sent it as one frame. The router closes a link on a frame of over 64
MiB. A smaller frame still delays all tokens and heartbeats behind it for as long as it takes to transmit.

**Fix.** A frame carries at most 1 MiB of output. A stream that does not fit gets a frame of its own, which is sent as fragments
of 256 KiB while the link's write buffer has room. The router handles the frame when it is whole, so a lost link cannot leave half
an event with the client. A reply, an event or a backlog of over 128 MiB ends its request with 400 `reply_too_large`.

**Test.** `tests/agent/test_stream_isolation.py`. In the original script, the large request now gets 200 and both other streams
complete.

**Other options.** Not built: refusing every reply over 64 MiB would fail requests within the documented limits (clients-10).

**Cost.** A new message, which agents send only to workers that announce it in `Start`. Until a router is upgraded, it still has
the bug.
