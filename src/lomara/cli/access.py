"""`lomara token`, `lomara user`, `lomara revocation` and `lomara audit`."""

import sys
from pathlib import Path
from typing import Annotated

import typer

from lomara.cli.options import JsonOption, ProfileOption, TokenFileOption, select_token
from lomara.cli.output import create_client, format_wall_time, print_json, print_result, print_table
from lomara.protocol.api import MAX_PAGE_SIZE, IssuedCertificate, RevocationKind, UserRole
from lomara.protocol.enrolment import decode_user_token
from lomara.protocol.errors import LomaraError

token_app = typer.Typer(no_args_is_help=True, help="Manage the tokens with which boxes enrol.")
user_app = typer.Typer(no_args_is_help=True, help="Create and renew user profiles.")
revocation_app = typer.Typer(no_args_is_help=True, help="Revoke and reinstate access.")

KindArgument = Annotated[RevocationKind, typer.Argument(metavar="box|site|user|serial")]


@token_app.command("create")
def create_token(
    site: str,
    hours: Annotated[float, typer.Option(help="How long the token is valid.")] = 24,
    profile: ProfileOption = None,
    as_json: JsonOption = False,
) -> None:
    """Print a token with which any number of the site's boxes can enrol until it expires."""
    response = create_client(profile).admin.create_site_token(site, hours * 3600)
    print_result(as_json, response, response.token)
    if not as_json:
        print(f"Valid until {format_wall_time(response.expiry_wall_time)}.", file=sys.stderr)


@token_app.command("delete")
def delete_tokens(site: str, profile: ProfileOption = None, as_json: JsonOption = False) -> None:
    """Invalidate every token of a site. Enrolled boxes are unaffected."""
    create_client(profile).admin.delete_site_tokens(site)
    print_result(as_json, {"site": site}, f"Deleted the tokens of {site}.")


@user_app.command("create")
def create_user(
    name: str,
    role: Annotated[UserRole, typer.Option()] = "member",
    tenant: Annotated[str | None, typer.Option(help="The tenant of a member.")] = None,
    site: Annotated[str | None, typer.Option(help="The site of a site_admin.")] = None,
    output: Annotated[
        Path | None, typer.Option("--output", "-o", help="The new profile. Default: ./NAME.")
    ] = None,
    profile: ProfileOption = None,
    as_json: JsonOption = False,
) -> None:
    """Write a profile directory for a user. It contains a private key, unlike an invitation."""
    scope, directory = _select_scope(role, tenant, site), output or Path(name)
    issued = create_client(profile).admin.create_user(name, role, directory, scope)
    _print_profile(directory, issued, as_json)


@user_app.command("invite")
def invite_user(
    name: str,
    role: Annotated[UserRole, typer.Option()] = "member",
    tenant: Annotated[str | None, typer.Option(help="The tenant of a member.")] = None,
    site: Annotated[str | None, typer.Option(help="The site of a site_admin.")] = None,
    hours: Annotated[float, typer.Option(help="How long the token is valid.")] = 24,
    profile: ProfileOption = None,
    as_json: JsonOption = False,
) -> None:
    """Print a token with which the user runs `lomara user enrol` once."""
    scope = _select_scope(role, tenant, site)
    response = create_client(profile).admin.create_user_token(name, role, scope, hours * 3600)
    print_result(as_json, response, response.token)
    if not as_json:
        print(f"Valid until {format_wall_time(response.expiry_wall_time)}.", file=sys.stderr)


@user_app.command("enrol")
def enrol_user(
    token: Annotated[
        str | None, typer.Option(envvar="LOMARA_TOKEN", help="From `lomara user invite`.")
    ] = None,
    token_file: TokenFileOption = None,
    output: Annotated[
        Path | None, typer.Option("--output", "-o", help="The new profile. Default: ./NAME.")
    ] = None,
    as_json: JsonOption = False,
) -> None:
    """Create your key and profile from an operator's token."""
    from lomara.client import enrolment

    if (text := select_token(token, token_file)) is None:
        raise LomaraError("invalid", "expected a token in --token, --token-file or LOMARA_TOKEN")
    directory = output or Path(decode_user_token(text).name)
    _print_profile(directory, enrolment.enrol_user(text, directory), as_json)


def _select_scope(role: UserRole, tenant: str | None, site: str | None) -> str | None:
    for option, value, scoped_role in (
        ("--tenant", tenant, "member"),
        ("--site", site, "site_admin"),
    ):
        if (role == scoped_role) != (value is not None):
            rule = "requires" if value is None else "does not take"
            raise LomaraError("invalid", f"--role {role} {rule} {option}")
    return tenant or site


def _print_profile(directory: Path, issued: IssuedCertificate, as_json: bool) -> None:
    result = {
        "profile": str(directory),
        "serial": issued.serial,
        "expiry_wall_time": issued.expiry_wall_time,
    }
    expiry = format_wall_time(issued.expiry_wall_time)
    print_result(as_json, result, f"Wrote the profile {directory}, valid until {expiry}.")


@user_app.command("renew")
def renew_certificate(profile: ProfileOption = None, as_json: JsonOption = False) -> None:
    """Replace your profile's certificate before it expires."""
    issued = create_client(profile).admin.renew_certificate()
    print_result(as_json, issued, f"Valid until {format_wall_time(issued.expiry_wall_time)}.")


@revocation_app.command("add")
def add_revocation(
    kind: KindArgument,
    name: str,
    force: Annotated[
        bool, typer.Option("--force", help="Revoke a name that the cluster does not know.")
    ] = False,
    profile: ProfileOption = None,
    as_json: JsonOption = False,
) -> None:
    """Revoke a box, a whole site, a user or one certificate, with immediate effect."""
    create_client(profile).admin.set_revocation(kind, name, force=force)
    print_result(as_json, {"kind": kind, "name": name, "revoked": True}, f"Revoked {kind} {name}.")


@revocation_app.command("remove")
def remove_revocation(
    kind: KindArgument, name: str, profile: ProfileOption = None, as_json: JsonOption = False
) -> None:
    """Reinstate what was revoked."""
    create_client(profile).admin.set_revocation(kind, name, revoked=False)
    result = {"kind": kind, "name": name, "revoked": False}
    print_result(as_json, result, f"Reinstated {kind} {name}.")


@revocation_app.command("list")
def list_revocations(profile: ProfileOption = None, as_json: JsonOption = False) -> None:
    """List what is revoked."""
    revoked = create_client(profile).admin.list_revocations()
    if as_json:
        print_json(revoked)
    else:
        print_table(("kind", "name"), [(kind, name) for kind in revoked for name in revoked[kind]])


def show_audit_log(
    limit: Annotated[int, typer.Option(min=1, max=MAX_PAGE_SIZE)] = 100,
    skip: Annotated[int, typer.Option(min=0, help="Skip this many of the newest entries.")] = 0,
    profile: ProfileOption = None,
    as_json: JsonOption = False,
) -> None:
    """List the latest administrative actions, oldest first."""
    entries = create_client(profile).admin.get_audit_log(limit, skip)
    if as_json:
        print_json(entries)
        return
    print_table(
        ("time", "actor", "action", "target", "detail"),
        [(item.wall_time, item.actor, item.action, item.target, item.detail) for item in entries],
    )
