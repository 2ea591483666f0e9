# Changing the configuration without a restart

## Problem

In a trial as a new user, adding a region or raising `max_replicas` took a restart of every controller, and an edit alone was ignored without a warning.
SIGHUP, which operators send for a reload, ended the process. The options below were compared by reading the code. Only the chosen ones were built, so there are no timings.

## Where the settings live

| Option | Why not |
|---|---|
| Each process reads its file again | Two controllers can then disagree, and the fleet changes with the leader. |
| In the operator settings, beside cordons | Every agent repeats those in each report as a backup. A configuration has kilobytes, and there can be 5,000 agents. |
| **A key of its own in the control store** | Chosen. Controllers and routers write it back if the store loses it. |

A change names the version from which its difference was computed, and is stored with a compare-and-set. So the command can repeat it at another controller, and a delayed copy undoes nothing.

The cost is a second source of truth: after the first `apply`, an edit and a restart no longer change those keys. The process logs which keys were replaced.

## How a process changes

The reconciler, the retirement gate, the health monitor and the policy each derive tables from the configuration in their constructors. Updating them in place would need code in each,
and in each later one. But a term of leadership already starts from the store alone. So a controller resigns, replaces its markets, and campaigns again.
Restarting the whole controller inside its process would be simpler still, but would drop all agents' links and the demand estimate on every controller at once.

A controller that starts from an old file could win the election before it has read the applied settings, and shrink the fleet. So it plans nothing until its watch of that key is current.

For routers, the first idea was to replace the workers one by one. A router with one worker would refuse connections meanwhile, and draining workers would share cores with new ones.
Workers derive only a few tables from these keys, so they update them in place.

## Certificates

Python can load a new certificate into a context that a listener already uses. A failed load can leave it without a key, so a scratch context tries the files first.
gRPC's credentials are fixed per channel, which the first design missed: connections to etcd would have failed at the old certificate's expiry, while the expiry metric showed the new date.
The store now opens new channels.
