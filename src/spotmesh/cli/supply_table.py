"""Capacity and cost by source and machine type, for `spotmesh status` and `spotmesh validate`."""

from collections.abc import Sequence

from rich.table import Column, Table

from spotmesh.protocol.status import SupplyStatus


def build_supply_table(supplies: Sequence[SupplyStatus]) -> Table:
    numeric_columns = (Column(title, justify="right") for title in ("machines", "capacity", "cost/h"))
    table = Table("source", "machine type", *numeric_columns, box=None, pad_edge=False)
    for item in supplies:
        numbers = f"{item.machine_count:,}", f"{item.ready_capacity:,.1f}", f"{item.hourly_cost:,.2f}"
        machine_type = "" if item.source == "overflow" else item.machine_type or "(default)"
        table.add_row(item.source, machine_type, *numbers)
    return table
