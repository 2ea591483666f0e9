# How `spotmesh profile` rates an engine

## Problem

In a trial as a new user, three runs of a load tester gave three of the five `replica` figures. `rated_streams` and `load_time_s` were guesses.

## Choices

Only the chosen method was built.

- **Clients in a closed loop, and not a window of pure decoding.** A window is quicker, but omits the pauses for other streams' prompts, which a replica at its rated load has all the time.
- **A separate test of the slots.** An agent starts up to 1.5 times `rated_streams`. A server with too few slots queues the excess, and its running streams still look fast.
- **Random prompts of short words.** Each word is one token, and also one token by the router's estimate of four bytes, so the prefill rate is in the unit that admission uses.
- **Status warns only of a slower fleet.** Every engine is faster than rated below its rated load, and an adopted machine's record begins after its load.

## On llama.cpp

`examples/real_engine/check_profile.py` configures two replicas of SmolLM2-135M from the command's output, and has aiperf send their rated concurrency.

On cores with a load average of six each, it twice refused to rate the server, at 4.6 and 3.9 tokens/s for one stream. With targets of 1 token/s and 5 s it rated 2 streams.
That service, whose own target was 1.5 s, gave 17 answers with a TTFT p99 of 1.2 s, and 240 refusals, which aiperf repeats at once. So figures from a crowded machine are useless.

On six reserved cores without steal time, with prompts of 100 tokens and answers of 32, it measured 20.1, 14.0, 7.7 and 7.1 tokens/s at 1 to 4 streams, and rated 2.
At the rated 4 streams on two replicas, aiperf got 31 answers in 25 s at 12.9 tokens/s, with a TTFT of 337 ms at p50 and 421 ms at p99, against a target of 1.5 s.

That run failed, because 223 attempts got 429 just after an answer's end. [Routers learned late that a stream had ended](../bugs/routing/refusals-at-rated-load.md).
With that fixed, the check passes: on ten reserved cores with 0.1% steal time it rated 2 streams again, and aiperf got 30 answers and no error, with a TTFT of 351 ms at p50 and 404 ms at p99. That is one run.
