# fleet-21: a store loss just after launches bought a second fleet

An independent model tester found it on ce442ee. 8 machines ran for 22 s with `max_replicas` 5.

**Cause.** The launches had no record, no agent and no listing yet.

**Fix.** A term counts the launches that its process saw in the store, until a listing from 20 s later.

**Test.** `test_loss_of_the_store_just_after_launches_buys_no_second_fleet` in tests/controller/test_retirements.py.

**Cost.** A lost launch that had failed is repeated up to 30 s later. The new leader must have been running before the loss.

**Open.** A controller that starts on an empty store cannot tell the loss from a first start. Waiting 20 s for a listing would delay every new
service's first launch, and was not tried. That variant of the test is expected to fail.
