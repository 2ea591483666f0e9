# Behind a proxy, Node's SDKs could take a cut answer for a whole one

**Found.** An independent model tester noted it as a lead. It repeated with Node 20 and nginx 1.22: on a connection's last
request, neither SDK raised when the worker was killed. It also repeated behind HAProxy for a client that sends `Connection: close`.

**Cause.** After `Connection: close`, Node's `fetch` ignores a missing last chunk. nginx's HTTP proxy sends that header on the
1,000th request, after an hour, and during a reload. Both proxies repeat a client's own.

**Fix.** The deployment guide sets nginx up as a TCP proxy, which adds no header. HAProxy omits the header in a reload, and gives
`fetch` clients' streams `Connection: upgrade`, the only value that it does not replace with `close`. OpenAI's SDK (4.104, 5.0, 6.0, 7.83) and
Anthropic's (0.39, 0.60, 1.25) then raised behind both proxies, with a reload or the client's header (one run each). Before, the five that use
`fetch` were silent. nginx's HTTP proxy remains unsafe for them.

**Open.** The remaining fault is in the client, and [undici has fixed it](https://github.com/nodejs/undici/pull/5273). Against a response with `Connection: close` and no last chunk,
undici 6.26.0, 7.26.0 and 8.3.0 raise, and 6.25.0, 7.25.0 and 8.2.0 do not. Node 26.10 raises; 20.20, 22.22 and 24.16 do not. A dead router can send nothing, and the
proxy chooses the framing, so only the bytes sent before the failure could help an older client. Those attempts are below.

**Test.** `test_fetch_of_node_sees_the_cut_of_a_stream` in `tests/deploy/test_proxy_endings.py`. The test after it runs nginx's HTTP proxy, and is expected to fail
with an older Node. It passes with Node 26.10.

**Cost.** nginx balances connections instead of requests, and the routers terminate TLS.

**Not kept.**

- Lifting nginx's limits on a connection's requests and age: a reload still added the header.
- A reset, or a truncated gzip, deflate or Brotli body: the source of undici 6.24 treats each as a clean end.
- Ending every write with an unfinished `event: error` and a byte order mark, which the next write discards. The SDKs read it as an
  event at the end of the body. It worked behind nginx's HTTP proxy for Anthropic's SDKs and OpenAI's 6.0. But 7.83 ignores an event without
  data, and by its source 5.0 would misread the next event. A `data` field cannot be discarded, and would break relays that split on blank lines.
- A `Content-Length`, whose shortfall every undici reports: the length is not known when the head is sent.
- TLS termination in nginx's TCP proxy: `close_notify` became a half-close, so a client that had hung up kept its request running.
- HAProxy's `option http-pretend-keepalive`, and setting `Connection: keep-alive`: it still sent `close`.
