"""Round trips and partitions between processes, emulated without privileges on the dialing side."""
