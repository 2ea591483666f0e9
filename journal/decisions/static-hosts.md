# Replicas on machines that the user owns

## The problem

A user with GPUs of their own wants them filled first, and the cloud to take only the rest. A slot assumes that a controller can start and end its machine.

## Options

| Option | Cost |
| --- | --- |
| The user starts agents, which join with a slot ID of their own | Such a slot has no credential, so any replica could claim to be one. Rollouts, cordons, teardown and the replacement of a hung engine would each need a second path for replicas that cannot be ended. |
| Controllers start agents over SSH | Controllers would hold a shell on every host. |
| A small process on each host starts and stops its agent on request | One more command, and one more port. Chosen. |

With the third, a host is a cloud with room for one machine, and the machine is a process. The controller and the policy are unchanged, except that
a region may now have only reservations. The provider passes the same contract test as the clouds.

The host runs a fixed command and obeys only a node's certificate. Its agent dies with it, so it stores nothing. It has no idempotency token, and
[a replay only looks](launch-fencing.md).

## A wrong guess

One unreachable host makes every listing of its region incomplete, and an uncertain launch closed only on a complete listing. The first fix stopped
counting such a launch and reopened its offering. That would let open slots accumulate up to `max_replicas` while creates keep failing, so it was
dropped before it was committed. A replay that finds no machine now closes the slot as a complete listing does.

## What was run

`tests/end_to_end/test_static_hosts.py`: three hosts with real agents and TLS, under four streaming clients, through a SIGKILL of one host's process,
a rollout and a teardown. No stream failed. The rollout of two replicas over three hosts took 26 s with a load time of 10 s.
