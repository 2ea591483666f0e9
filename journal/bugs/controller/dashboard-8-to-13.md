# The dashboard hid events, and was hard to read

| Fault | Cause | Fix |
|---|---|---|
| A wave while no controller ran left no row | A loss counted only if its agent had reported to this controller | A ready slot whose machine has ended gets a `preempted` row. The policy is not told, since the times are unknown. |
| Replacements said only `forecast demand` | One reason for every launch | The risk policy adds "after preemptions", or that it replaces outdated replicas. Launches after a wave that no controller saw have no such suffix. |
| Lines crossed an outage of all controllers | One line per series | Lines break at gaps of over 10 s. |
| A stockout that returned stayed far down | A merged entry kept its index | It moves to the end. |
| A redraw cleared selections, focus and the scroll position | Every element was replaced each second | Unchanged children stay, and an element with selected text is held. |
| Local times without a zone | | All times are in UTC, and say so. |
| Broken figures at 360 px, a page widened by a revision's name, two banners for a pause, `Rolling out` during one, a TTFT with false precision, contrast under 4.5:1 | | Fixed, and checked in Chromium in both color schemes. |
