"""The commands that edit the API keys file, which running routers reload."""

import contextlib
import fcntl
import os
import secrets
import shutil
import tempfile
from collections.abc import Iterator
from pathlib import Path
from typing import Annotated

import typer

from spotmesh.cli.options import ConfigOption, read_config
from spotmesh.config.base import ConfigError
from spotmesh.protocol.openai import ApiKey
from spotmesh.router.auth.api_keys import (
    FLEX_OPTION,
    MAX_RATE,
    OPTION_VALUE_RULE,
    RATE_OPTIONS,
    check_geographies,
    check_last_line,
    is_option_value,
    load_api_keys,
    read_keys_file,
    split_line,
)
from spotmesh.router.telemetry.request_log import format_key_id

KEY_SUFFIX_LENGTH = 6
GEOGRAPHY_COMMENT = "# Some keys have geography=, so the last line counts only if it ends with a newline."
"""It tells a router that starts on a truncated copy."""


def generate_api_key() -> str:
    return f"sk-{secrets.token_hex(24)}"


@contextlib.contextmanager
def _edit_lines(keys_file: str) -> Iterator[list[str]]:
    """Yield the file's lines, then replace the file atomically, with the same owner and permissions."""
    path = Path(keys_file).resolve()
    try:
        with contextlib.ExitStack() as stack:
            # The directory is locked, because the file's inode changes.
            directory = os.open(path.parent, os.O_RDONLY)
            stack.callback(os.close, directory)
            fcntl.flock(directory, fcntl.LOCK_EX)
            check_last_line(path)
            lines = path.read_text(encoding="utf-8-sig").splitlines()
            yield lines
            original = path.stat()
            descriptor, temporary_path = tempfile.mkstemp(dir=path.parent, prefix=f".{path.name}.")
            stack.callback(Path(temporary_path).unlink, missing_ok=True)
            with open(descriptor, "w", encoding="utf-8") as file:
                os.fchown(descriptor, original.st_uid, original.st_gid)
                # This also copies the ACL. The write then updates the modification time.
                shutil.copystat(path, temporary_path)
                file.writelines(f"{line}\n" for line in lines)
                file.flush()
                os.fsync(descriptor)
            os.replace(temporary_path, path)
            os.fsync(directory)
    except OSError as error:
        raise ConfigError(f"cannot update {keys_file}: {error.strerror}") from None
    except UnicodeDecodeError:
        raise ConfigError(f"{keys_file}: the file is not UTF-8") from None


def _format_rates(*rates: int | None) -> list[str]:
    return [f"{option}={rate}" for option, rate in zip(RATE_OPTIONS, rates, strict=True) if rate]


def add_key(
    config_file: ConfigOption,
    is_flex: Annotated[bool, typer.Option("--flex", help="Its requests use only spare capacity.")] = False,
    group_name: Annotated[
        str | None, typer.Option("--group", help="It shares cached prompts with this group's other keys.")
    ] = None,
    name: Annotated[str | None, typer.Option("--name", help="Its name in usage records.")] = None,
    geographies: Annotated[
        list[str] | None,
        typer.Option("--geography", help="Its prompts and answers stay here. Repeat it to permit several."),
    ] = None,
    requests_per_minute: Annotated[
        int | None, typer.Option(min=1, max=MAX_RATE, help="Over all routers.")
    ] = None,
    tokens_per_minute: Annotated[
        int | None, typer.Option(min=1, max=MAX_RATE, help="Of prompts and answers.")
    ] = None,
) -> None:
    """Generate a key, append it to the file and print it."""
    options = [FLEX_OPTION] if is_flex else []
    for option, value in (("group", group_name), ("name", name)):
        if value is not None:
            if not is_option_value(value):
                raise ConfigError(f"--{option} must consist of {OPTION_VALUE_RULE}, not {value!r}")
            options.append(f"{option}={value}")
    options += _format_rates(requests_per_minute, tokens_per_minute)
    config = read_config(config_file)
    if geographies:
        check_geographies([ApiKey(geographies=tuple(geographies))], config)
        options.append(f"geography={','.join(geographies)}")
    key = generate_api_key()
    with _edit_lines(config.security.api_keys_file) as lines:
        if geographies and GEOGRAPHY_COMMENT not in lines:
            lines.insert(0, GEOGRAPHY_COMMENT)
        lines.append(" ".join([key, *options]))
    typer.echo(key)


def list_keys(
    config_file: ConfigOption,
    is_verbose: Annotated[bool, typer.Option("--verbose", help="Add key_id and the options.")] = False,
) -> None:
    """Print the last characters of each key, oldest first."""
    for secret, key in load_api_keys(read_config(config_file).security.api_keys_file).items():
        details = f" {format_key_id(key.id)} {FLEX_OPTION if key.is_flex else 'standard'} {key.name}".rstrip()
        if key.geographies is not None:
            details += f" geography={','.join(key.geographies)}"
        details = " ".join([details, *_format_rates(key.requests_per_minute, key.tokens_per_minute)])
        typer.echo(secret[-KEY_SUFFIX_LENGTH:].decode() + (details if is_verbose else ""))


def remove_key(
    suffix: Annotated[str, typer.Argument(help="The key's last characters, as `keys list` prints them.")],
    config_file: ConfigOption,
) -> None:
    """Remove one key. Its open streams finish."""
    if len(suffix) < KEY_SUFFIX_LENGTH:
        raise ConfigError(f"SUFFIX must have at least {KEY_SUFFIX_LENGTH} characters")
    keys_file = read_config(config_file).security.api_keys_file
    with _edit_lines(keys_file) as lines:
        keys = {secret.decode() for secret in read_keys_file(keys_file).keys}
        matches = {key for key in keys if key.endswith(suffix)}
        if len(matches) != 1:
            raise ConfigError(f"{len(matches)} keys in {keys_file} end with that suffix; expected 1")
        if matches == keys:
            raise ConfigError(f"that is the last key in {keys_file}; add another first")
        lines[:] = [line for line in lines if matches.isdisjoint(split_line(line)[:1])]


def register_commands(app: typer.Typer) -> None:
    keys_app = typer.Typer(help="Add, list and remove client API keys on this host.", no_args_is_help=True)
    keys_app.command("add")(add_key)
    keys_app.command("list")(list_keys)
    keys_app.command("remove")(remove_key)
    app.add_typer(keys_app, name="keys")
