# browsers-1, -6, -8: clients stayed on a draining router, and a replacement gave 503

**Found by** an independent model tester, with Chromium and HAProxy.

| ID | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| browsers-1 | A page held a draining TLS router for 600 s, and then lost a stream. Behind a reloaded HAProxy, all its requests failed once the old router stopped. | Any request with `sec-fetch-mode` was taken for Node's, and got `Keep-Alive: timeout=1` instead of `Connection: close`. Browsers ignore that. | A request with `sec-fetch-site` is a browser's. The proxy strips `sec-fetch-mode`. Any client that ignores the timeout gets `Connection: close` next. |
| browsers-8 | 10 of 16 replacements in place gave 503 `no_routers`. | The new copy binds the weight port up to 0.4 s after the client port. The old copy found it free, and answered `drain` for both. | A draining copy answers `ready` while another process listens on the client port. |
| browsers-6 | A page got `TypeError: Failed to fetch` instead of HAProxy's 503. | HAProxy's errors had no CORS headers, and the preflight failed. | The errors have the headers. HAProxy and the proxy answer a preflight while no router can. |

**Rejected for browsers-8.**

- Binding the weight port before the workers start. The new copy would report a weight of 1% for a healthy router throughout its start.
- Waiting before the first `drain`. No delay is long enough on a loaded host.
- Probing the client port with a connection. The draining copy's own workers still listen then. So it reads the kernel's table of listening sockets, as `ss` does.

**Cost.** During a drain, each agent-check reads the start of `/proc/net/tcp`. A request with `sec-fetch-mode` has one more dictionary lookup.

**Tests.** `tests/router/dispatch/test_api.py`, `tests/router/http/test_connection.py`, `tests/router/process/test_supervisor.py`, `tests/deploy/test_proxy_endings.py` and `tests/client/test_proxy.py`.
