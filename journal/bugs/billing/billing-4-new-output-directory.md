# A new `output_directory` lost the buffered records

**Found.** An independent model tester filled the disk, named another directory and restarted the router. 1 of 51 records was billed, without a warning.

**Cause.** The buffers' directory is named after a hash of `output_directory`, so that services on one host stay apart.

**Fix.** The collector marks its directory with the service's name and the path of its keys file. It also collects the buffers without a writer from other directories with that mark. Unmarked ones, which 0.4.0 left, are logged with the directory to move them to.

**Not chosen.** Without the hash, two services with a router of the same name would write each other's records.

**Cost.** A listing of `buffer_directory` twice a second, in the collector's thread.

**Tests.** `test_new_output_directory_gets_the_ended_buffers_of_its_own_service` and `test_buffer_of_the_previous_release_is_collected_or_reported` in `tests/router/telemetry/test_usage_files.py`. They use a new parameter, so only the tester's script shows the old behaviour.
