"""Changes of recorded copies that keep ClusterState.blob_index current."""


def set_copies(state, blob_id, nodes):
    blob = state.blobs[blob_id]
    state.blob_index.remove_blob(blob)
    blob.copies = dict.fromkeys(nodes, 0.0)
    state.blob_index.add_blob(blob)
