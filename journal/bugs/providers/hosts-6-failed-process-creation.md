# hosts-6: one static host that could not create a process blocked all launches

**Found by** an independent model tester.

**How it showed.** A host at its descriptor limit still answered. The floor was missed for 150 s beside an idle working host, and `validate --cloud` called the broken one `ok`.

**Cause.** The `OSError` closed the link without a reply. To the controller that is an unknown outcome, after which it may try no other host. The host's state did not change, so every later launch chose it first again.

**Fix.** The error becomes the host's state, and is logged. The launch goes on to the next host, later launches try this one last, and the refusal and `validate --cloud` name the error. The message has no new field, so a controller of 0.4.0 also goes on. It costs nothing.

**Rejected.** Trying the next host after a missing reply, which could start a slot twice.

**Test.** `test_host_that_cannot_create_a_process_is_named_and_blocks_no_other`, which fails without the fix.
