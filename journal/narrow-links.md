# The quorum on narrow links
