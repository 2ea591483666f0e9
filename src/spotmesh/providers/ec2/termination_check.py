"""Whether the credentials may terminate the service's instances. Without that, every launch leaks."""

import contextlib

from spotmesh.providers.base import ProviderError
from spotmesh.providers.checks import CheckResult, create_result
from spotmesh.providers.ec2.api import AwsApi, create_filters, get_error_code
from spotmesh.providers.ec2.options import Ec2Options
from spotmesh.providers.tags import SERVICE_TAG

ACTION = "ec2:TerminateInstances"


async def check_termination(api: AwsApi, service_name: str, options: Ec2Options) -> CheckResult:
    """A policy may require the service's tag, so a dry run needs one of the service's instances."""
    filters = create_filters({f"tag:{SERVICE_TAG}": service_name, "instance-state-name": "running"})
    if reservations := await api.list_items("describe_instances", "Reservations", **filters, MaxResults=500):
        is_allowed = await _try_dry_run(api, reservations[0]["Instances"][0]["InstanceId"])
    else:
        is_allowed = await _simulate_policy(service_name, options)
    detail = "" if is_allowed else f"these credentials lack {ACTION}"
    return create_result(
        is_allowed, detail, f"Allow it on instances whose tag {SERVICE_TAG} is {service_name}."
    )


async def _try_dry_run(api: AwsApi, instance_id: str) -> bool:
    try:
        await api.call("terminate_instances", InstanceIds=[instance_id], DryRun=True)
    except ProviderError as error:
        if get_error_code(error) not in ("DryRunOperation", "UnauthorizedOperation"):
            raise
        return get_error_code(error) == "DryRunOperation"
    return True


async def _simulate_policy(service_name: str, options: Ec2Options) -> bool:
    with (
        contextlib.closing(AwsApi("sts", options.aws_region, None, options.timeout_s)) as sts,
        contextlib.closing(AwsApi("iam", options.aws_region, None, options.timeout_s)) as iam,
    ):
        principal = (await sts.call("get_caller_identity"))["Arn"]
        _, partition, _, _, account, resource = principal.split(":", 5)
        if resource == "root":
            return True
        if resource.startswith("assumed-role/"):
            # A session's ARN lacks the role's path.
            principal = (await iam.call("get_role", RoleName=resource.split("/")[1]))["Role"]["Arn"]
        context = {f"{prefix}:ResourceTag/{SERVICE_TAG}": service_name for prefix in ("aws", "ec2")}
        context |= dict.fromkeys(("aws:RequestedRegion", "ec2:Region"), options.aws_region)
        response = await iam.call(
            "simulate_principal_policy",
            PolicySourceArn=principal,
            ActionNames=[ACTION],
            ResourceArns=[f"arn:{partition}:ec2:{options.aws_region}:{account}:instance/i-00000000000000000"],
            ContextEntries=[
                {"ContextKeyName": name, "ContextKeyValues": [value], "ContextKeyType": "string"}
                for name, value in context.items()
            ],
        )
    return bool(response["EvaluationResults"][0]["EvalDecision"] == "allowed")
