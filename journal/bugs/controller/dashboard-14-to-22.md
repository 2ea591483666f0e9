# dashboard-14 to -22: the page showed 0 for what it could not know

An independent model tester found these in 0.4.0, in a browser beside `spotmesh status`.

## Unknown figures (14, 16, 19)

In a region's partition the page showed "Refused 0.0%" while 53% were. A controller that was cut off showed 0 ready replicas, and stored that as history.
Figures from a router had a cost of 0.00.

**Cause.** The status had no way to say that a sum lacks terms.

**Fix.** `unknown_figures` names the incomplete groups, in the status and in each sample of the history. The page and the command print "unknown",
the charts break, and the controller omits those gauges. Reasons that rest on such a figure are reworded. The health stays `degraded`.

| Group | Unknown while |
| --- | --- |
| `traffic` | A router is neither reporting, answering nor stopped, or replicas serve requests that no router reports. |
| `replicas` | Most agents are silent, and no router confirms the low count. |
| `slots` | The figures are a router's, or the controller has no records and no store. |

**Rejected.** Null instead of a number would break programs, and commands of 0.4.0, that read the status. Rewording in each controller's own
view would leave a stale reason in a merge with 0.4.0, which removes reasons by their text. Drawing nothing would hide the refusals of
all routers while one is silent, so a known part above 0 is dotted.

## A selection froze its table (15)

**Cause.** To keep a selection, the page did not redraw the element that had it.

**Fix.** Nodes are updated in place, down to the text. A selection survives unless the selected text itself changes. The earlier test required a selected
cell to outlast its router, which was the bug. It now changes the other cells.

## The rest

| ID | Fix |
| --- | --- |
| 17 | The shade breaks at gaps, through the function that breaks the lines. |
| 18 | The page has the table of revisions and the cost limit. A canary without a ready replica gets its share "once it is ready". |
| 20 | A tile's font shrinks to fit. |
| 21 | A cordon has a banner. |
| 22 | The TTFT target is not rounded. Decisions are ordered and dated by their last time. Reserved machines have their own column. Links do not break. The shade's mark is pale. |

**Cost.** None measured. **Tests.** tests/dashboard/test_dashboard.py, in headless Chromium, and tests/controller/status/test_merged_status.py.
