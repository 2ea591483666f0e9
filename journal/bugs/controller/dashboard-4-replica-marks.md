# dashboard-4: a region's marks contradicted its numbers

An independent model tester found it on ce442ee. Five marks and none ready stood beside "Ready 1".

**Cause.** The page took every record under notice for a ready replica.

**Fix.** Status counts the ready replicas under notice, and the page uses that count.

**Test.** tests/controller/test_history.py, and tests/dashboard/test_dashboard.py in Chromium.

**Cost.** One more status field.
