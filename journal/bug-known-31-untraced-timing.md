# known-31, known-32 and known-50: untraced timeouts and late refusals, and the soak's scaled bounds (open)

It came from the project's own journal and documents. Some runs that lacked CPU time had client timeouts (known-31), and a
few refusals took up to 254 ms in valid runs (known-32). The soak divides the prefix index's bound by 20 and writes filler to
etcd, so that both reach their plateau during its warm-up (known-50).

## Status

None has been reproduced or attempted, so none has a test. They need long runs on an idle machine.
