"""What a process reads again on SIGHUP."""

import logging

from spotmesh.runtime.certificate_checks import check_replacement
from spotmesh.runtime.loaded_certificate import loaded_certificates, read_certificate_files

logger = logging.getLogger(__name__)


def reload_certificates(trigger: str = "SIGHUP") -> None:
    """Replace each loaded certificate whose files on the disk pass the checks."""
    errors = []
    for loaded in list(loaded_certificates.values()):
        try:
            files = read_certificate_files(loaded.config)
            check_replacement(loaded, files)
        # cryptography raises several exception types without a common base for a malformed certificate.
        except Exception as error:
            errors.append(f"keeping the earlier certificate: {error}")
        else:
            errors += [f"{files.paths[0]} did not reach {error}" for error in loaded.replace_files(files)]
    for message in errors:
        logger.error("%s: %s", trigger, message)
    if not errors:
        logger.info("%s: reloaded all certificates", trigger)
