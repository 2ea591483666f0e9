"""The control plane: reconciles slot records with the markets."""
