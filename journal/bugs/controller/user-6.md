# SIGHUP ended a controller or router

Only SIGTERM and SIGINT had handlers, so SIGHUP took its default action, without a log line. Every role now handles it by
[reloading its certificates](../../decisions/live-configuration.md#certificates). `test_sighup_reloads_certificates_and_ends_no_process` covers it.
