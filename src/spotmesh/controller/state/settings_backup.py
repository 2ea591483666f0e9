"""The copies of the operator's and the applied settings that agents keep, which outlast the store and every
controller. They are signed with the admin token, so a replica cannot issue a command.
"""

import hmac
import zlib

import msgspec

from spotmesh.protocol.control import SettingsBackup
from spotmesh.protocol.status import OperatorSettings
from spotmesh.store.applied_config import AppliedSettings


class _BackupValue(OperatorSettings, frozen=True):
    applied: bytes = b""
    """AppliedSettings as JSON. It is compressed, because every report of an agent repeats it."""


class SettingsSigner:
    def __init__(self, service_name: str, *admin_tokens: str) -> None:
        """The first token signs, and any one verifies."""
        label = f"settings of {service_name}".encode()
        self._keys = [hmac.digest(token.encode(), label, "sha256") for token in admin_tokens]
        self._settings, self._applied_version = OperatorSettings(), 0
        self._backup: SettingsBackup | None = None

    def sign_settings(self, settings: OperatorSettings, applied: AppliedSettings) -> SettingsBackup | None:
        """Return None until a command has changed the settings."""
        if settings != self._settings or applied.version != self._applied_version:
            compressed = zlib.compress(msgspec.json.encode(applied))
            value = msgspec.json.encode(_BackupValue(**msgspec.structs.asdict(settings), applied=compressed))
            self._settings, self._applied_version = settings, applied.version
            self._backup = SettingsBackup(
                max(settings.version, applied.version), value, self._sign_value(value)
            )
        return self._backup

    def read_backup(self, backup: SettingsBackup | None) -> tuple[OperatorSettings, AppliedSettings] | None:
        """Return None if the backup is the one signed last, or its signature is invalid."""
        if backup is None or backup == self._backup:
            return None
        signatures = (hmac.digest(key, backup.value, "sha256") for key in self._keys)
        if not any(hmac.compare_digest(backup.signature, item) for item in signatures):
            return None
        compressed = msgspec.json.decode(backup.value, type=_BackupValue).applied
        applied = msgspec.json.decode(
            zlib.decompress(compressed) if compressed else b"{}", type=AppliedSettings
        )
        return msgspec.json.decode(backup.value, type=OperatorSettings), applied

    def _sign_value(self, value: bytes) -> bytes:
        return hmac.digest(self._keys[0], value, "sha256")
