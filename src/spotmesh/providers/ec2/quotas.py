"""Whether an account's vCPU quota allows an instance of a type."""

import contextlib

from spotmesh.providers.base import ProviderError
from spotmesh.providers.checks import CheckResult, create_result
from spotmesh.providers.ec2.api import AwsApi, get_error_code
from spotmesh.providers.ec2.options import Ec2Options

QUOTA_CODES: dict[tuple[str, ...], dict[str, tuple[str, ...]]] = {
    ("dl",): {"on-demand": ("L-6E869C2A",), "spot": ("L-85EED4F7",)},
    ("f",): {"on-demand": ("L-74FC7D96",), "spot": ("L-88CF9481",)},
    ("g", "vt"): {"on-demand": ("L-DB2E81BA",), "spot": ("L-3819A6DF",)},
    ("hpc",): {"on-demand": ("L-F7808C92",)},
    ("inf",): {"on-demand": ("L-1945791B",), "spot": ("L-B5D1601B",)},
    ("mac",): {},
    # AWS has listed P5 both with a spot quota of its own and under that of all P types.
    ("p5",): {"on-demand": ("L-417A185B",), "spot": ("L-C4BD4855", "L-7212CCBC")},
    ("p",): {"on-demand": ("L-417A185B",), "spot": ("L-7212CCBC",)},
    ("trn",): {"on-demand": ("L-2C3B7624",), "spot": ("L-6B0D517C",)},
    ("u",): {"on-demand": ("L-43DA4232",)},
    ("x",): {"on-demand": ("L-7295265B",), "spot": ("L-E3A00192",)},
    tuple("acdhimrtz"): {"on-demand": ("L-1216C47A",), "spot": ("L-34B43A08",)},
}
"""By the prefixes of instance types, of which the first match applies. The first code that exists applies."""


async def check_quota(api: AwsApi, options: Ec2Options, capacity_type: str) -> CheckResult:
    matches = (codes for prefixes, codes in QUOTA_CODES.items() if options.instance_type.startswith(prefixes))
    for code in next(matches, {}).get(capacity_type, ()):
        if (quota := await _fetch_quota(options, code)) is not None:
            response = await api.call("describe_instance_types", InstanceTypes=[options.instance_type])
            instance_count = int(quota // response["InstanceTypes"][0]["VCpuInfo"]["DefaultVCpus"])
            detail = f"{quota:.0f} vCPUs allow {instance_count} instances"
            return create_result(instance_count > 0, detail, f"Request an increase of the quota {code}.")
    return CheckResult(
        "skipped", "", "no vCPU quota of this type is known", "See the Service Quotas console."
    )


async def _fetch_quota(options: Ec2Options, code: str) -> float | None:
    """GetServiceQuota may omit a quota that still has its default value."""
    with contextlib.closing(AwsApi("service-quotas", options.aws_region, None, options.timeout_s)) as api:
        for operation in ("get_service_quota", "get_aws_default_service_quota"):
            try:
                return float((await api.call(operation, ServiceCode="ec2", QuotaCode=code))["Quota"]["Value"])
            except ProviderError as error:
                if get_error_code(error) != "NoSuchResourceException":
                    raise
    return None
