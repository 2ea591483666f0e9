# dashboard-1: recent decisions had the wrong time

An independent model tester found it on ce442ee. A wave's replacements were added to the start-up rows, a second reclaim had no
row, and launch counts included refusals.

**Cause.** Equal decisions merged for 60 s, only the first time was shown, and a launch was recorded before its call.

**Fix.** Decisions merge only within 5 s of the previous one. The page and the command show the first and last time. A launch is
recorded when it succeeds.

**Test.** tests/controller/test_history.py, and tests/dashboard/test_dashboard.py in Chromium.

**Cost.** A long wave takes more of the 200 rows.
