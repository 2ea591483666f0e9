# dashboard-2: flex refusals read as no traffic

An independent model tester found it on ce442ee. With 200 of 360 flex requests refused, the page said 0.0% of 0 attempts/s.

**Cause.** The figure omitted the flex fields.

**Fix.** Its detail gives the flex rate and its refused share.

**Test.** `test_page_shows_flex_refusals` in tests/dashboard/test_dashboard.py.

**Cost.** None.
