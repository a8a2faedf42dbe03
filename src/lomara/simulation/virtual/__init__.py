"""The production controller in virtual time, without sockets or tensors."""
