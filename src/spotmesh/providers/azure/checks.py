"""`spotmesh validate --cloud` for one Azure region. Azure has no dry run, so every call is a read."""

from collections.abc import Awaitable, Mapping, Sequence
from typing import Any

from spotmesh.protocol.slots import Offering
from spotmesh.providers.agent_files import REQUIRED_SECRETS
from spotmesh.providers.azure import permissions
from spotmesh.providers.azure.api import AzureApi
from spotmesh.providers.azure.bootstrap import format_secret_name
from spotmesh.providers.azure.options import REGIONAL_ZONE, AzureOptions
from spotmesh.providers.base import ProviderError
from spotmesh.providers.checks import CheckResult, create_result, run_check

Document = dict[str, Any]
READER_ROLE = "the role Reader on the subscription"


async def check_region(
    api: AzureApi, options_by_type: Mapping[str, AzureOptions], offerings: Sequence[Offering]
) -> list[CheckResult]:
    options = next(iter(options_by_type.values()))
    try:
        await api.get_page(f"{options.group_id}/providers/Microsoft.Compute/virtualMachines", Document)
    except ProviderError as error:
        remedy = (
            "Provide credentials that DefaultAzureCredential finds, "
            f"and assign them the controller role of docs/how-to/azure.md on {options.group_id}."
        )
        return [CheckResult("failed", "credentials", str(error), remedy)]
    results = [CheckResult("ok", "credentials")]

    async def add_result(subject: str, check: Awaitable[CheckResult]) -> None:
        results.append(await run_check(subject, READER_ROLE, check))

    for scope, actions in _list_required_actions(options_by_type, offerings).items():
        subject = f"permissions on {_get_name(scope)}"
        await add_result(subject, permissions.check_own_permissions(api, scope, actions))
    await add_result("replica identity", permissions.check_replica_identity(api, options))
    await add_result("subnet", _check_subnet(api, options))
    await add_result("secrets", _check_secrets(api, options))
    catalog = _Catalog(api, options)
    for machine_type, options in options_by_type.items():
        size = options.vm_size
        own_offerings = [item for item in offerings if item.machine_type == machine_type]
        await add_result(f"image of {size}", _check_image(api, options))
        await add_result(f"zones of {size}", catalog.check_zones(options, own_offerings))
        for capacity_type in sorted(
            {item.capacity_type for item in own_offerings if not item.reservation_id}
        ):
            await add_result(f"{capacity_type} quota of {size}", catalog.check_quota(size, capacity_type))
        for offering in own_offerings:
            if offering.reservation_id:
                subject = f"reservation {_get_name(offering.reservation_id)} in zone {offering.zone}"
                await add_result(subject, _check_reservation(api, size, offering))
    return results


def _get_name(resource_id: str) -> str:
    return resource_id.rpartition("/")[2]


def _normalize_location(location: str) -> str:
    return location.replace(" ", "").lower()


def _list_required_actions(
    options_by_type: Mapping[str, AzureOptions], offerings: Sequence[Offering]
) -> dict[str, Sequence[str]]:
    options = next(iter(options_by_type.values()))
    actions: dict[str, Sequence[str]] = {
        options.group_id: permissions.GROUP_ACTIONS,
        options.subnet_id: [permissions.SUBNET_ACTION],
        options.identity_id: [permissions.IDENTITY_ACTION],
    }
    for item in options_by_type.values():
        resource_type = "galleries/images/versions" if "/galleries/" in item.image_id.lower() else "images"
        actions[item.image_id] = [f"Microsoft.Compute/{resource_type}/read"]
    return actions | {
        x.reservation_id: [permissions.RESERVATION_ACTION] for x in offerings if x.reservation_id
    }


async def _check_subnet(api: AzureApi, options: AzureOptions) -> CheckResult:
    network = await api.get_item(options.subnet_id.rsplit("/", 2)[0], Document)
    is_ok = (
        network is not None
        and _normalize_location(network["location"]) == options.location
        and any(item["id"].lower() == options.subnet_id.lower() for item in network["properties"]["subnets"])
    )
    detail = "" if is_ok else f"it does not exist in {options.location}"
    return create_result(is_ok, detail, "Create it there, or correct subnet_id.")


async def _check_secrets(api: AzureApi, options: AzureOptions) -> CheckResult:
    """Resource Manager lists the names of secrets, and never their values."""
    if await api.get_item(options.vault_id, Document) is None:
        return create_result(False, "the vault does not exist", "Create it, or correct vault_id.")
    names = {item["name"] for item in await api.list_items(f"{options.vault_id}/secrets", Document)}
    missing_names = sorted(set(map(format_secret_name, REQUIRED_SECRETS)) - names)
    detail = f"{_get_name(options.vault_id)} lacks {', '.join(missing_names)}" if missing_names else ""
    return create_result(not missing_names, detail, "Store them as docs/how-to/azure.md shows under Secrets.")


async def _check_image(api: AzureApi, options: AzureOptions) -> CheckResult:
    image = await api.get_item(options.image_id, Document)
    if image is None:
        return create_result(False, f"{options.image_id} does not exist", "Correct image_id.")
    if options.security_type == "TrustedLaunch" and "/galleries/" not in options.image_id.lower():
        remedy = "Set security_type: Standard, or use a gallery image."
        return create_result(False, "a managed image does not support TrustedLaunch", remedy)
    properties = image["properties"]
    if "storageProfile" not in properties:
        return create_result(False, "it is an image definition", "Append /versions/VERSION to image_id.")
    targets = properties.get("publishingProfile", {}).get("targetRegions", [{"name": image["location"]}])
    if options.location not in {_normalize_location(target["name"]) for target in targets}:
        remedy = f"Add {options.location} to the target regions of a gallery image's version."
        return create_result(False, f"it is not replicated to {options.location}", remedy)
    storage = properties["storageProfile"]
    if storage.get("dataDisks") or storage.get("dataDiskImages"):
        detail = "it has data disks, which are not deleted together with a machine"
        return create_result(False, detail, "Capture the image with its OS disk alone.")
    state = properties["provisioningState"]
    return create_result(state == "Succeeded", f"its state is {state}", "Wait, or create the image again.")


async def _check_reservation(api: AzureApi, size: str, offering: Offering) -> CheckResult:
    remedy = "Name a capacity reservation group that reserves this size in this zone."
    if await api.get_item(offering.reservation_id, Document) is None:
        return create_result(False, "it does not exist", remedy)
    count = sum(
        item["sku"]["capacity"]
        for item in await api.list_items(f"{offering.reservation_id}/capacityReservations", Document)
        if item["sku"]["name"].lower() == size.lower()
        and offering.zone in (item.get("zones") or [REGIONAL_ZONE])
    )
    return create_result(count > 0, f"it reserves {count} {size}", remedy)


class _Catalog:
    """The sizes and quotas of a location."""

    def __init__(self, api: AzureApi, options: AzureOptions) -> None:
        self._api = api
        self._location = options.location
        self._path = f"/subscriptions/{options.subscription_id}/providers/Microsoft.Compute"
        self._skus: list[Document] | None = None

    async def check_zones(self, options: AzureOptions, offerings: Sequence[Offering]) -> CheckResult:
        sku = await self._find_sku(options.vm_size)
        if sku is None:
            return create_result(False, f"it is not offered in {self._location}", "Correct vm_size.")
        if (
            options.security_type == "TrustedLaunch"
            and _get_capability(sku, "TrustedLaunchDisabled") == "True"
        ):
            return create_result(False, "it does not support TrustedLaunch", "Set security_type: Standard.")
        zones = {REGIONAL_ZONE, *(zone for item in sku["locationInfo"] for zone in item.get("zones", []))}
        for restriction in sku["restrictions"]:
            zones -= set(restriction["restrictionInfo"]["zones"] if restriction["type"] == "Zone" else zones)
        if missing_zones := sorted({item.zone for item in offerings} - zones):
            remedy = "Remove those zones from the region or the machine type, or ask Azure for access."
            detail = f"this subscription cannot use it in the zones {', '.join(missing_zones)}"
            return create_result(False, detail, remedy)
        is_spot_needed = any(item.capacity_type == "spot" for item in offerings)
        is_ok = not is_spot_needed or _get_capability(sku, "LowPriorityCapable") == "True"
        return create_result(is_ok, "" if is_ok else "it is not sold as spot", "Choose another vm_size.")

    async def check_quota(self, size: str, capacity_type: str) -> CheckResult:
        sku = await self._find_sku(size)
        if sku is None:
            return CheckResult("skipped", "", f"{self._location} has no such size", "Correct vm_size.")
        names = {"lowprioritycores"} if capacity_type == "spot" else {"cores", sku["family"].lower()}
        usages = await self._api.list_items(f"{self._path}/locations/{self._location}/usages", Document)
        limits = [
            (int(item["limit"]), item["name"]["localizedValue"])
            for item in usages
            if item["name"]["value"].lower() in names
        ]
        limit, name = min(limits, default=(0, " and ".join(sorted(names))))
        machine_count = limit // int(_get_capability(sku, "vCPUs"))
        detail = f"{limit} vCPUs allow {machine_count} machines"
        return create_result(machine_count > 0, detail, f"Request an increase of the quota {name!r}.")

    async def _find_sku(self, size: str) -> Document | None:
        if self._skus is None:
            query = {"$filter": f"location eq '{self._location}'"}
            self._skus = await self._api.list_items(f"{self._path}/skus", Document, query)
        skus = (item for item in self._skus if item["resourceType"] == "virtualMachines")
        return next((item for item in skus if item["name"].lower() == size.lower()), None)


def _get_capability(sku: Document, name: str) -> str:
    return next((item["value"] for item in sku["capabilities"] if item["name"] == name), "")
