"""The data directories of store members, as `kill` events leave them."""

import shutil
from pathlib import Path
from typing import Literal

Disk = Literal["keep", "old", "empty"]
DISKS_BY_SEVERITY: tuple[Disk, ...] = ("keep", "old", "empty")


def _get_copy_directory(data_directory: Path) -> Path:
    return data_directory.with_name(f"{data_directory.name}.time-zero")


def save_disk(data_directory: Path) -> None:
    """The member must be paused, so that the copy is what a crash would leave."""
    shutil.copytree(data_directory, _get_copy_directory(data_directory), dirs_exist_ok=True)


def replace_disk(data_directory: Path, disk: Disk) -> None:
    """Do nothing for `keep`, or for a role without a data directory."""
    if disk != "keep" and data_directory.exists():
        shutil.rmtree(data_directory)
        # A host that was down at time 0 has no copy; its disk is then even older.
        if disk == "old" and _get_copy_directory(data_directory).exists():
            shutil.copytree(_get_copy_directory(data_directory), data_directory)
