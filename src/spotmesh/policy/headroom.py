"""How many spare replicas keep the expected unserved demand within a budget.

A replica launched now serves one load time later. So the spare replicas must cover whatever is lost
within one load time, less the warning that notices give. This is a base-stock inventory policy.
"""

from collections.abc import Iterable, Sequence

import numpy as np
import numpy.typing as npt

LossSource = Sequence[tuple[float, int]]
"""Mutually exclusive outcomes as (probability, replicas lost). Sources are independent of each other."""


def compute_loss_distribution(sources: Iterable[LossSource], max_loss: int) -> npt.NDArray[np.float64]:
    """Return P(loss = k) for k from 0 to max_loss, where the last entry includes all larger losses."""
    distribution = np.zeros(max_loss + 1)
    distribution[0] = 1.0
    for source in sources:
        previous = distribution
        distribution = previous * (1 - sum(probability for probability, _ in source))
        for probability, loss in source:
            if loss <= max_loss:
                distribution[loss:] += probability * previous[: max_loss + 1 - loss]
    distribution[-1] += max(1 - distribution.sum(), 0.0)
    return distribution


def compute_expected_shortfalls(
    loss_distribution: npt.NDArray[np.float64], demand_deviation: float
) -> npt.NDArray[np.float64]:
    """Return, for each headroom h, the expectation of max(0, loss + demand noise - h)."""
    radius = round(4 * demand_deviation)
    if radius:
        noise = np.exp(-0.5 * (np.arange(-radius, radius + 1) / demand_deviation) ** 2)
        loss_distribution = np.convolve(loss_distribution, noise / noise.sum())[radius:]
    at_least = np.cumsum(loss_distribution[::-1])
    return np.append(np.cumsum(at_least)[::-1][1:], 0.0)


def find_headroom(risks: npt.NDArray[np.float64], budget: float) -> int:
    """Return the smallest headroom whose entry in `risks`, a falling sequence, is at most `budget`."""
    return int(np.count_nonzero(risks > budget))
