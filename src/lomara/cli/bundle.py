"""`lomara bundle`."""

import hashlib
import io
import sys
import tokenize
from pathlib import Path
from typing import Annotated

import typer

from lomara.cli.options import JsonOption, ProfileOption, SiteOption
from lomara.cli.output import (
    create_client,
    describe_shapes,
    escape_controls,
    format_size,
    format_wall_time,
    print_json,
    print_result,
    print_table,
)

app = typer.Typer(no_args_is_help=True, help="Distribute, review and approve trainer code.")

DigestArgument = Annotated[str, typer.Argument(help="All 64 digits of the bundle's digest.")]
TenantOption = Annotated[str | None, typer.Option(help="Default: a member's own tenant.")]


@app.command("push")
def push_bundle(
    directory: Annotated[Path, typer.Argument(help="The trainer's files. Sites can read them.")],
    entry: Annotated[
        str | None, typer.Option(help="`module` or `module:name`. Default: from bundle.toml.")
    ] = None,
    tenant: TenantOption = None,
    profile: ProfileOption = None,
    as_json: JsonOption = False,
) -> None:
    """Store a directory as a bundle, and print the digest for a task's `bundle` key."""
    info = create_client(profile).bundles.push_bundle(directory, tenant, entry)
    print_result(as_json, info, info.digest)
    if not as_json:
        summary = f"{info.file_count} files, {format_size(info.size)}, entry {info.entry}"
        print(f"Stored {summary}. Each site runs it once it has approved it.", file=sys.stderr)


@app.command("list")
def list_bundles(profile: ProfileOption = None, as_json: JsonOption = False) -> None:
    """List bundles, with the tasks that name them and the sites that approved them."""
    bundles = create_client(profile).bundles.list_bundles()
    if as_json:
        print_json(bundles)
        return
    print_table(
        ("digest", "tenants", "pushed", "entry", "size", "arrays", "tasks", "approved by"),
        [
            (
                bundle.digest,
                bundle.tenants,
                format_wall_time(bundle.wall_time),
                bundle.entry,
                format_size(bundle.size),
                describe_shapes(bundle.arrays),
                bundle.tasks,
                bundle.approving_sites,
            )
            for bundle in bundles
        ],
    )


def _decode_lines(path: str, content: bytes) -> tuple[str, list[str]]:
    """Return the encoding and the lines. A module's `coding:` can turn a comment into code."""
    content = content.replace(b"\r\n", b"\n").replace(b"\r", b"\n")  # Python does this first.
    encoding = "utf-8-sig"
    if path.endswith(".py"):
        encoding = tokenize.detect_encoding(io.BytesIO(content).readline)[0]
    return encoding, content.decode(encoding).split("\n")


@app.command("show")
def show_bundle(digest: DigestArgument, profile: ProfileOption = None) -> None:
    """Print every file. Control and invisible characters are escaped, so none can hide code."""
    for path, content in create_client(profile).bundles.read_files(digest).items():
        print(f"==> {path} ({format_size(len(content))}) <==")
        try:
            encoding, lines = _decode_lines(path, content)
        except (UnicodeError, SyntaxError, LookupError):
            checksum = hashlib.sha256(content).hexdigest()
            print(f"NOT SHOWN: cannot be decoded, SHA-256 {checksum}; see `lomara bundle pull`\n")
            continue
        if not encoding.startswith("utf-8"):
            print(f"DECODED AS {encoding}, as it declares; an editor may show other code")
        for number, line in enumerate(lines, start=1):
            print(f"{number:5} {escape_controls(line.expandtabs())}".rstrip())


@app.command("pull")
def pull_bundle(
    digest: DigestArgument,
    output_directory: Annotated[Path, typer.Argument(help="A new or empty directory.")],
    profile: ProfileOption = None,
    as_json: JsonOption = False,
) -> None:
    """Write a bundle's files to a directory, to review them or compare them with another's."""
    create_client(profile).bundles.pull_bundle(digest, output_directory)
    result = {"digest": digest, "directory": str(output_directory)}
    print_result(as_json, result, f"Wrote {output_directory}.")


@app.command("approve")
def approve_bundle(
    digest: DigestArgument,
    site: SiteOption = None,
    profile: ProfileOption = None,
    as_json: JsonOption = False,
) -> None:
    """As a site's administrator, let the site's boxes fetch and run a bundle."""
    client = create_client(profile)
    (target := client.get_site(site)).approve_bundle(digest)
    result = {"site": target.name, "digest": digest, "is_approved": True}
    message = f"Approved {digest} for {target.name}."
    for bundle in client.bundles.list_bundles():
        if bundle.digest == digest and bundle.arrays:
            message += f" Its boxes may now send the arrays {describe_shapes(bundle.arrays)}."
    print_result(as_json, result, message)


@app.command("revoke")
def revoke_approval(
    digest: DigestArgument,
    site: SiteOption = None,
    profile: ProfileOption = None,
    as_json: JsonOption = False,
) -> None:
    """Revoke a site's approval, which stops the bundle's leases there."""
    (target := create_client(profile).get_site(site)).revoke_approval(digest)
    result = {"site": target.name, "digest": digest, "is_approved": False}
    print_result(as_json, result, f"Revoked the approval of {digest} for {target.name}.")


@app.command("delete")
def delete_bundle(
    digest: DigestArgument,
    tenant: TenantOption = None,
    profile: ProfileOption = None,
    as_json: JsonOption = False,
) -> None:
    """Delete a bundle that no task names and that has never run."""
    create_client(profile).bundles.delete_bundle(digest, tenant)
    print_result(as_json, {"digest": digest}, f"Deleted {digest}.")
