"""The API version of each resource type, fixed so that an upgrade of the SDK changes no request."""

_VERSIONS = {
    "microsoft.authorization": "2022-04-01",
    "microsoft.compute": "2026-04-01",
    "microsoft.compute/disks": "2026-03-02",
    "microsoft.compute/galleries": "2026-03-03",
    "microsoft.compute/skus": "2021-07-01",
    "microsoft.keyvault": "2026-05-15",
    "microsoft.managedidentity": "2024-11-30",
    "microsoft.network": "2026-07-01",
}


def get_api_version(path: str) -> str:
    namespace, resource_type, *_ = path.lower().rpartition("/providers/")[2].split("/")
    return _VERSIONS.get(f"{namespace}/{resource_type}") or _VERSIONS[namespace]
