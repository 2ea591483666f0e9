# The router beside other proxies, and in an overload

These figures stood in the manual until the router's scheduling was rebuilt after 0.3.0. They have not been measured again since.
[The manual](../../docs/reference/performance.md#method) has the commands and the method.

## Other proxies

Streams per core, as medians of three runs. The router's are from commit 9699cf4. Figures with † are from a series with 89b1994.

| Proxy | Every token sent by itself | Tokens merged for 100 ms |
|---|---|---|
| **spotmesh** | 2,923 | 3,910† |
| HAProxy 2.6, HTTP/1.1 upstream | 1,509 | 4,113† |
| HAProxy 2.6, HTTP/2 upstream | 2,502 | 6,242† |
| nginx 1.22 | 1,865† | 4,571† |
| sglang-router 0.3.2 | 1,077† | |
| **spotmesh, client TLS** | 1,266† | |
| HAProxy, client TLS | 1,060† | |

The other proxies do not parse the body, keep it for a resume, or call a ledger.

## Overload

These figures are from ce442ee or earlier. The journal has [every run](../decisions/overload-control.md).

When the load steps from nothing to 3 times what fills its core, a worker refuses about three quarters of the requests, within 75 ms. Every admitted answer is complete
and correct. The p99 gap is then 257 to 392 ms. A flood of one-token requests, at 7,000 a second, had refusals of up to 1.1 s.
In a storm of 3,000 TLS connections, the p99 gap was 181 to 308 ms.

`python -m benchmarks.slow_worker D` plays twice the sized load on slow workers. With 0.12 of a core, open streams finish, and nearly every new request is refused, after up to 3 s.
