# Slot credentials: each replica proves its own slot

**Problem** (known-4). All replicas hold one certificate and the cluster token. In 0.3.0, a replica that knew another's slot ID could report
as it: drain it, or put its own address into the record and receive its prompts. Slot IDs are in tags and logs. A replica could also invent
replicas while a controller lacked records or listings, which hides a missed floor. And one that got a dead replica's address could claim
that slot towards routers.

## Decision

The launch passes `HMAC(key, ID prefix)` to the agent. The key derives from the admin token, which replicas lack. The slot ID ends with 80
bits of a SHA-256 of that credential.

- Controllers and routers check the credential against the slot ID alone. They need no secret, record or listing for that.
- A report also needs a witness for its slot: the key, a record or a listing. Without one it is ignored, where 0.3.0 accepted it.
- A slot has one machine. A report for a second one, or for a machine that another record names, needs a listing.

| Option | Why not |
| --- | --- |
| The HMAC alone, with a new secret | Existing configurations lack the secret. A change of it silences the whole fleet, and routers need it too. |
| A random credential, with its digest in the record | A replayed launch needs the same user data, so the credential itself would have to be stored. A store loss would remove the protection. |
| The digest in the ID, without the HMAC | Anyone can make such a pair, so after a store loss every replica would wait for a listing, and buy a second fleet meanwhile (fleet-22). |
| A certificate per replica | Controllers would need the authority's key. Signatures are not deterministic, so replays would differ. |

## Upgrades

An agent of 0.3.0 sends no credential, and controllers are upgraded before the image.

| Option | Why not |
| --- | --- |
| A setting that enforces credentials | The default would be unsafe, or would break the upgrade. |
| Trust a slot's first report | Open during each boot, and after each restart of a controller unless it is stored. |
| Upgrade the image first | The opposite order of every earlier upgrade, and a mistake stops all replacements. |

Chosen: a revision that has slots with IDs of 0.3.0 keeps getting such IDs, and every other revision gets credentials. So the rollout that
brings the new image also enforces them. The ID says whether a credential is required, so a report cannot choose. Status warns until then.

`python -m tests.upgrade` from 0.3.0 passed with this, on etcd with TLS: each of 4,141 IDs completed once, and no attempt lacked a replica.

**Cost.** Slot IDs have 52 digits instead of 32. A rollout with the image of 0.3.0 fails, with a warning that says why. So do replacements
with that image once their revision has had no machine for 10 minutes, or since the controller's start. After a change of the admin token,
a machine without a record counts only once a listing shows it.

## What no credential can prevent

A compromised replica can falsify its own load and its own answers: only its engine could confirm them. Its machine ID is also only its claim
while both the record and the listing are missing, since the cloud assigns that ID after the credential is fixed.

**Tests.** `test_slot_credentials.py` in tests/controller/state and tests/router/replicas. They replace an expected failure which required that one certificate cannot report
for two machines. That described a design with a certificate per replica, and honest replicas violate it.
