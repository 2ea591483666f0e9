"""The SSE comments that make a response resumable. docs/reference/resume-protocol.md specifies them.

Clients import this module, so it uses only the standard library.
"""

RESUME_HEADER = "Spotmesh-Resume"
NEW_RESPONSE = "new"
FAILOVER_SUFFIX = ".failover"
"""The client has another router, so one that cannot keep streams smooth refuses."""
ACKNOWLEDGE_SUFFIX = ".acknowledge"
"""The client may time out before the first byte, so the router commits only after an acknowledgment."""
CANCEL_SUFFIX = ".cancel"
ATTACH_ONLY_SUFFIX = ".attach"
"""A router that cannot reach the cursor's replica refuses, and does not continue from the transcript."""

CURSOR_PREFIX = b": spotmesh-cursor "
RENEWAL_PREFIX = b": spotmesh-renew "
"""Its text replaces the cursor, and the offset stays."""
CHECKPOINT_PREFIX = b":+"
"""Ends a record. Its text is the record's transcript entries, with ENTRY_SEPARATOR for each newline."""
ENTRY_SEPARATOR = b"\t"
"""Compact JSON contains no tab."""
REPLY_PREFIX = b": spotmesh-reply "
REPLY_BODY_PREFIX = b"\n: "
END_COMMENT = b": spotmesh-end"
ERROR_COMMENT = b": spotmesh-error"
REDIRECT_COMMENT = b": spotmesh-redirect"
"""Like ERROR_COMMENT, but another router may be able to continue the answer."""
ACKNOWLEDGE_COMMENT = b": spotmesh-acknowledge"
"""The answer is whole, and is committed only in an exchange that presents its cursor."""
KEEP_ALIVE_COMMENT = b": keep-alive"
BLOCK_END = b"\n\n"

HEARTBEAT_INTERVAL_S = 0.4
"""A response gets an empty comment before it has been silent for two intervals."""
SILENCE_TIMEOUT_S = 1.75
RECONNECT_TIMEOUT_S = 60.0
"""On a congested path, the doubling timeouts alone take half of this before an exchange can succeed."""
