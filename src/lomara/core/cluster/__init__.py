"""Records of the cluster as a whole: access, answered requests and restores."""
