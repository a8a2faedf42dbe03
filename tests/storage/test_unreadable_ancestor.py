"""7.267: `lomara backup /home/olga/monday` where /home has mode 0711."""

import os

from lomara.storage.blob_store import BlobStore


def test_store_opens_below_a_directory_without_read_permission(tmp_path, monkeypatch):
    open_path = os.open

    def refuse_ancestor(path, *arguments, **options):  # Root ignores the directory's mode.
        if path == tmp_path:
            raise PermissionError(path)
        return open_path(path, *arguments, **options)

    monkeypatch.setattr(os, "open", refuse_ancestor)

    assert BlobStore(tmp_path / "olga" / "monday").list_ids() == []
