"""Wire formats and stored records. No I/O."""
