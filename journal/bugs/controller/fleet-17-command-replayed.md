# fleet-17: a delayed command undid a later one

An independent model tester found it on ce442ee. A controller was paused with `rollout 2` in its socket. The command succeeded
through another, `rollout 1` followed, and the resumed controller replaced the fleet with revision 2.

**Cause.** The change was unconditional, and the client sent it to several controllers.

**Fix.** The client reads the version once and sends it with every copy. A controller refuses a change whose field was set after
that version. A command that repeats the current value gets a new version too; otherwise `resume` could not supersede a delayed
`teardown`. A request without a version is dropped if its sender has closed the connection.

**Test.** tests/controller/test_settings.py: the four tests that use the `service` fixture.

**Cost.** One more request per command, and one store write for a repeated command.
