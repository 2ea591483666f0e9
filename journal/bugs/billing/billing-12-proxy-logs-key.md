# `spotmesh proxy` logged an API key

**Found.** An independent model tester sent a key that ended in a carriage return, as a CRLF file gives.

**Cause.** aiohttp's exception quotes the invalid line. Only the admin server had a filter, so the proxy, the store's members and the market lacked it.

**Fix.** Every role's process filters aiohttp's server logger. The log has an exception's type and stack, and never its message.

**Cost.** A bug in an admin handler is logged without its message too.

**Test.** `tests/runtime/test_server_log.py` sends five malformed requests to a real proxy, and failed before. It also checks that no server has a logger of its own.
