# clouds-9: a look-up of an EC2 instance without visible tags was applied to the wrong slot

**Found by** an independent model tester.

**How it showed.** EC2 shows no tags for a terminated instance, and perhaps none for a new one. Seven records of terminated instances stayed `loading`, and nothing was launched for 90 s. New instances were adopted a second time, and terminated.

**Cause.** The look-up built the identity from the tags, and used the instance ID where the slot's tag was missing.

**Fix.** A call that already knows the slot keeps it: the look-up, the listing of one zone by instance IDs, and the search by client token. It costs nothing.

**Failed attempt.** Taking the whole identity from the request in the search by token. The contract test failed, because a replay may have other parameters than the launch. Only the slot ID comes from the request there.

**Test.** `test_instance_without_visible_tags_keeps_its_slot`, which fails on 0.4.0. The original scripts and their controls pass on real processes.
