"""Alternatives to the product's admission, and a negative control. See journal/decisions/admission.md.

Each variant is a module whose `patch_worker` and `patch_agent` replace product classes in that process.
"""

VARIANTS = ("product", "credit_only", "unbounded")


def get_entry_points(variant):
    return {role: f"{__name__}.{variant}:serve_{role}_role" for role in ("router", "replica")}
