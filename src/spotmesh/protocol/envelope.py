"""The SSE comments that make a response resumable. docs/reference/resume-protocol.md specifies them.

Clients import this module, so it uses only the standard library.
"""

RESUME_HEADER = "Spotmesh-Resume"
NEW_RESPONSE = "new"
FAILOVER_SUFFIX = ".failover"
"""The client has another router, so one that cannot keep streams smooth refuses."""
CANCEL_SUFFIX = ".cancel"
ATTACH_ONLY_SUFFIX = ".attach"
"""A router that cannot reach the cursor's replica refuses, and does not continue from the transcript."""
COMMIT_REQUEST = "commit"
"""The body is a receipt."""
RETRY_SUFFIX = ".retry"
"""An earlier exchange has presented the receipt, and may have committed it."""
REPLACEABLE_SUFFIX = ".replaceable"
"""The transport has created the request ID, and replaces it if it is taken. So it needs no receipt."""
LOST_SUFFIX = ".lost"
"""Followed by the response's last number from LOST_PREFIX."""
MAX_LOST_REPLICAS = 4
"""The request may be what kills them, so a response ends after this many, at whichever routers."""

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
RECEIPT_PREFIX = b": spotmesh-receipt "
"""The answer is whole. Its text is the encrypted end, which any router commits and returns."""
RECEIPT_SEPARATOR = b" "
"""An end that does not fit into one request has several receipts, which the client presents in turn."""
PART_PREFIX = b": spotmesh-part "
"""The reply to each of those receipts but the last. Its text is the next part of the end, in base64."""
LOST_PREFIX = b": spotmesh-lost "
"""Its text is the number of replicas that have failed while they had this response."""
KEEP_ALIVE_COMMENT = b": keep-alive"
BLOCK_END = b"\n\n"

HEARTBEAT_INTERVAL_S = 0.4
"""A response gets an empty comment before it has been silent for two intervals."""
SILENCE_TIMEOUT_S = 1.75
MAX_REPLY_DELAY_S = 10.0
"""A request that cannot resume gets no heartbeats, and a router replies to it within this time."""
RECONNECT_TIMEOUT_S = 60.0
"""On a congested path, the doubling timeouts alone take half of this before an exchange can succeed."""
