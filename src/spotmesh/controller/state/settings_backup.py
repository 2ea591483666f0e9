"""The copies of the operator settings that agents keep, which outlast the store and every controller.

They are signed with the admin token, so a replica cannot issue a command.
"""

import hmac

import msgspec

from spotmesh.protocol.control import SettingsBackup
from spotmesh.protocol.status import OperatorSettings


class SettingsSigner:
    def __init__(self, service_name: str, admin_token: str) -> None:
        self._key = hmac.digest(admin_token.encode(), f"settings of {service_name}".encode(), "sha256")
        self._settings = OperatorSettings()
        self._backup: SettingsBackup | None = None

    def sign_settings(self, settings: OperatorSettings) -> SettingsBackup | None:
        """Return None until a command has changed the settings."""
        if settings != self._settings:
            value = msgspec.json.encode(settings)
            self._settings, self._backup = (
                settings,
                SettingsBackup(settings.version, value, self._sign_value(value)),
            )
        return self._backup

    def read_backup(self, backup: SettingsBackup | None) -> OperatorSettings | None:
        """Return None if the backup is the one signed last, or its signature is invalid."""
        if backup is None or backup == self._backup:
            return None
        if not hmac.compare_digest(backup.signature, self._sign_value(backup.value)):
            return None
        return msgspec.json.decode(backup.value, type=OperatorSettings)

    def _sign_value(self, value: bytes) -> bytes:
        return hmac.digest(self._key, value, "sha256")
